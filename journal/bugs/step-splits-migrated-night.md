# A forward step at an upgrade splits a night

**Found by** an independent test of [the rule against merging a migrated night](gap-after-upgrade-merges-nights.md), on real processes.

**Symptom.** The recorder deletes scanned clips. Between two clips of one night, the sensor is upgraded from 0.2.0 and its clock steps forward by one or two days.
A leak of two nights then starts an alarm, dated too early by the step. Without the step it starts none. 6b3b753 has the same bug; 894cf39 has it only with one day.

**Cause.** `_continue_series` merges no migrated night with a later date, so that night counts twice. The cause in 894cf39 was not traced.

**Fix.** Open. Merging such nights hid a leak of three nights, which is worse.

**Test.** `test_a_step_within_a_migrated_night_does_not_count_it_twice` is expected to fail.
