# `nodes list` answered from an old log

**Found by** an independent test of the operator's tools.

**Symptom.** Without a quorum it exited with 0, and showed a revoked gateway as up.

**Cause.** Its rows come from the status, the one read that needs no quorum, and it ignored `is_current`.

**Fix.** It first reads the registry, which waits for a quorum, and then requires a current status. Without a quorum, `status --json` still has the rows.

**Test.** `test_node_list_needs_a_quorum`.
