# The upgrade from 0.3.0 counted afternoon and evening clips twice

**Found by** an independent test of upgrades.

**Symptom.** After the upgrade, an open leak alarm ended after one quiet night, and two loud nights started one.

**Cause.** 0.3.0 numbered a night by its UTC day, and later releases by the morning of a night from noon to noon. `build_nights` united the migrated nights
with those of the upgraded sensor's reports by number, so a clip after 12:00 UTC was in two nights.

**Fix.** A migrated night is dropped once a reported batch begins or ends on its UTC day, by the file time or by the estimated time.
Migrated nights of other days stay, since the sensor may no longer have their clips.

**Test.** `test_clips_of_migrated_nights_count_once_when_the_sensor_reports_them_again`.
