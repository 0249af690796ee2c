# Review rounds teach a persistent noise as a leak

**Found by** the family `persistent`, whose hum, pumps and valves sound on consecutive nights.

**Symptom.** With 2% of a million sensors labelled, the releases of seeds 6001 to 6003 have a recall at 1% false positives of 45, 53 and 65, against 68 on `field`. The gate passes them.

**Cause.** A site's prior takes a run of alarms for a leak. Version 0 mistakes a quarter of the pump clips, so many pump sites have such a run, and their votes raise the pump's score further.

**Fix.** Open for the recipe `teacher`, whose vote deployed sensors compute. The recipe `self_training` lowers the first rounds' margins, and gives the steady view half of each ([design](../self-training.md#false-alarms-that-confirm-themselves)).
The same formula should suit `teacher`, but needs a new rule version.

**Test.** `test_a_run_of_alarms_that_the_steady_view_contradicts_is_no_leak`, which is an expected failure for `teacher`.
