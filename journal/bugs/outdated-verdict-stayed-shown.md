# A follower kept showing a verdict that no leader would commit

**Found by** a review of the code.

**Symptom.** A node that had derived `repair_failed` with an outdated rule listed the alarm as reopened until its next action.

**Cause.** A pending verdict was never derived again.

**Fix.** It is derived again whenever its sensor or the rule changes, and withdrawn if it no longer follows.

**Test.** `test_a_node_withdraws_a_verdict_that_it_has_derived_with_an_outdated_rule`.
