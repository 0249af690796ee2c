# Flooding sensors delayed a new leak

**Found by** an unrecorded check; this entry was written from the commit, 31057561. No release has the bug.

**Symptom.** 500 sensors with reports of 64 batches each delayed the first new leak by 42 s.

**Cause.** [Priority in a backlog](backlog-delays-leaks-and-labels.md) was limited by a count per sensor, whatever a report's size. The floods went first until they had used up their counts.

**Fix.** Priority is given by weight, in the gateway's uploads and in the cloud's derivation.

**Tests.** `test_a_new_leak_is_derived_first_unless_its_sensor_floods` and `test_a_new_leak_precedes_the_urgent_reports_of_a_sensor_that_floods`.
