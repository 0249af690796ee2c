# A rollback kept the attackers' threshold

**Found by** an independent test of learning.

**Symptom.** A rollback to a version from before an attack released its mask with the later threshold, and lost up to 2.5 points.

**Cause.** The offset was only in the current learning state.

**Fix.** Each version's entry, and the archive, store its offset. A version of 0.4.0 has none, and gets the offset 0, which can miss faint leaks until the next schedule ends. So has a first schedule's version before step 20: without attackers, such a rollback lost 0.6 and 1.5 points against the later offset.

**Test.** `test_rollback_restores_the_threshold_offset_of_its_version`.
