# A second rollback released a poisoned version of 0.4.0

**Found by** an independent test of the fixes to learning.

**Symptom.** On state that 0.4.0 had trained under attack, `rollback 10` and then `rollback 25` deployed 84.5%, against 87.3% after `rollback 25` alone.

**Cause.** Such a version stores no risk, so it was estimated from the current optimizer, whose step the first rollback had lowered. Step 25 then counted as reviewed.

**Fix.** Every step up to the schedule's last labelled round counts as unreviewed. If no such round has run since the last start, the risk is 1.

**Cost.** After `rollback 0`, an attack-free version of 0.4.0 is retracted too: 91.7 against 92.9, and 91.5 against 91.7 on another seed.

**Test.** `test_a_second_rollback_to_a_version_of_0_4_0_is_retracted`.
