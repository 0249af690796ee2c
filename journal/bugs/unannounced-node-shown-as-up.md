# `status` showed a cloud node as up before it had announced its copy's state

**Found by** an unrecorded check; this entry was written from the commit, cdec8928. No release has the bug.

**Cause.** The list of the peers' states omitted a connected peer that had announced none, and `status` took an omitted one for current.

**Fix.** Such a peer counts as incomplete, so it is shown as `catching_up`.

**Test.** `test_a_node_that_has_announced_no_state_is_shown_as_catching_up`, which a later review added. It fails without the fix.
