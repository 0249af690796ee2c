# A stage counted labelled leaks as suspect clips

**Found by** an independent test of daily operation.

**Symptom.** `releases show` called half of the clips that are not labelled leak a leak. They were the leaks of `labels.csv`.

**Cause.** The cloud knows a sensor's own labels only from a batch's outcomes, which omit the clips that a vote has used.

**Fix.** A batch says whether it has such a leak, in one more byte, and the stage omits it from the suspect clips. A sensor of 0.4.0 does not, so its leaks still count until it is upgraded.

**Test.** `test_leak_clips_that_a_vote_has_used_do_not_count_as_suspect`.
