# A report whose merge raises was missing from a backup, or made it unusable

**Found by** a review of the [fix for deferred reports](backup-omits-deferred-reports.md). No report is known to make a merge raise, so the tests inject the error.

**Symptom.** There were three. A peer answered a backup's barrier without such a report. A node's own was omitted if the sensor had no record yet. Otherwise the backup had it, and the restore's validation raised the same error and refused the file.

**Fix.** The peer sends those sensors' rows before its marker. The export includes sensors without a record. The restore only decodes deferred reports when it validates, and keeps one deferred if its merge fails again.

Failing the backup was rejected: one sensor that found such a report could prevent all backups.

**Test.** `test_a_report_that_only_a_peer_has_and_cannot_merge_is_backed_up_and_restored`.
