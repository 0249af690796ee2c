# A clip that was scanned while it was being written stayed uncertain

**Found by** an independent test of the clients.

**Symptom.** A recorder wrote each WAV file in place, and a scan saw 70% of it. Five leak nights raised only `uncertain`, and quiet nights never ended an alarm, although `scores.csv` was right.

**Cause.** The incomplete file was suspect, so its batch closed at once. The completed file replaced its features, but only a release or a label made the sensor score a batch again.

**Fix.** The record of a completed file says that its batch needs new scores, until it has them. Changed scores raise the batch's revision, by which the cloud prefers them.
A receipt for a report that was in flight meanwhile no longer advances the cursor past that batch.

A test of this fix found that a `--once` sensor took a recording of an hour for two clips, since its two scans were over 10 minutes apart. A checksum of the earlier file's last bytes now shows that it was only appended to.

**Cost.** One more report for such a night, with 6 more bytes.

**Tests.** `test_a_file_that_is_completed_after_its_batch_was_reported_corrects_that_night` and `test_a_batch_that_is_revised_while_its_report_is_in_flight_is_sent_again`.
