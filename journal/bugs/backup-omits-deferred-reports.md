# A backup omits reports that only the peers have deferred (open)

**Found by** an independent test of the fixes to backups.

**Symptom.** A cloud node was down while 900 sensors with large records reported, and one of their gateways then failed. Its backup had 600 of the reports, and its peers' backups had all.

**Cause.** The barrier compares the replicated rows, and each node's [deferred reports](../report-shares.md) are local. A deferred row that the export found damaged was omitted too.

**Fix, in part.** Such damage now fails the backup. The peers' deferred reports are still missing until they are merged. Waiting for that would let tampered sensors prevent backups, so the peers would have to send them.

**Tests.** `test_a_backup_fails_if_it_meets_a_damaged_deferred_row`, and `test_a_backup_has_reports_that_only_peers_have_deferred`, an expected failure.
