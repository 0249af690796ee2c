# A restart of all cloud nodes raises silent alarms that had ended

**Found by** an independent test of the reports. The bug was never released.

**Symptom.** 20 silent sensors reported at their standby gateway, and their alarms ended. All nodes were then stopped, and that gateway came back last. The 20 sensors were silent again, under new IDs.

**Cause.** [Contacts are written in batches](../contact-write-back.md), but the end of a silence is synced at once. After a start, a node awaits only each district's first gateway, so the standby repeated its contacts too late.

**Fix.** A contact is written at once if the one that it replaces is over a day old. A silence needs two days, so a lost contact leaves a whole sleep for the next one. A requested stop also writes all contacts.

**Tests.** `test_crash_without_the_standby_that_heard_a_sensor_raises_no_silent_alarm` and `test_requested_stop_stores_the_contacts`.
