# Two days without contact removed recent clips from the field accuracy

**Found by** an independent test of the fix in [dead-sensor-stays-in-evaluation.md](dead-sensor-stays-in-evaluation.md), which caused it.

**Symptom.** After 54 hours without contact, `evaluate` counted 0 of 12 labelled clips of the last week, and showed no accuracy.

**Cause.** It left out every unreachable sensor, whether or not its counts were outdated.

**Fix.** Such a sensor is left out only if its last contact or its latest night precedes the window of 90 days, or if it has undelivered labels.

**Cost.** One more pass over the labels per evaluation. **Open:** until those 90 days have passed, all clips of its last status count, also those that have left the window
(`test_each_clip_of_a_dead_sensor_expires_after_90_days`). A status has counts without dates, so any cutoff either keeps old clips or drops recent ones.
Its 16 nights do not say which have labelled clips, or how many, so counts that are scaled by them would be estimates. An exact fix needs counts by date in
the status, the backhaul's row and two stored tables, and was not built.

**Test.** `test_the_recent_clips_of_a_sensor_without_contact_count_until_its_labels_change`, `test_the_clips_of_a_dead_sensor_expire_with_its_latest_night`.
