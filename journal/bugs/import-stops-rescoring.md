# After a large import, a release did not score the last nights again

**Found by** an independent test of sensors and the radio.

**Symptom.** A sensor imported 300 old nights. The next release scored those again, but not its recorded ones, so a rollback could not correct their alarms.

**Cause.** Only the journal's last 256 batches were scored again, whatever they held. A sensor that boots for each clip lost most of its 16 nights in the same way.
Imports also counted toward the limit on kept deleted clips, and hid suspect batches from the test for urgency.

**Fix.** All batches of the last 16 days are scored again, and at least the last 16 recorded ones. The limit of 256 applies only to older labelled batches, separately to recorded and imported ones.
The limit on deleted clips counts only deleted ones, and drops imports first.

**Cost.** A sensor with over 16 batches a day sends more after a release, about 7 bytes per batch and gateway.

**Tests.** `test_a_release_rescores_the_last_nights_after_hundreds_of_old_ones_arrive`, `test_a_release_rescores_recorded_nights_whose_clips_were_imported_later` and `test_an_import_does_not_displace_the_deleted_clips_of_the_last_nights`.
