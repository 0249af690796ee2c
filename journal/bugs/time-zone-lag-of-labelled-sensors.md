# Alarms of labelled sensors were called current before a new time zone applied

**Found by** an independent test of the clients, by reading. It was reproduced only in one process, with a delayed derivation.

**Symptom.** After `configure --time-zone`, `alarms` was marked as current while the labelled sensors still had the old zone's nights.

**Cause.** A labelled sensor's `settings_id` is one checksum of the zone and the deployed release. [The check for lagging alarms](reads-lag-commands.md) skipped those sensors, since a release must not count.

**Options.** A separate field or another checksum changes the stored summaries. Counting a release as well would mark the alarms as not current after each one.

**Fix.** A sensor lags unless its ID is that of the current zone with one of the log's releases, or with none.

**Cost.** One checksum per release for each comparison. A labelled sensor that was derived under a release which a restore has discarded is awaited too.

**Tests.** `test_alarms_of_a_labelled_sensor_are_not_current_until_another_time_zone_is_derived`, and `..._stay_current_after_a_release`.
