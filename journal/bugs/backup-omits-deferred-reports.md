# A backup omits reports that only the peers have deferred

**Found by** an independent test of the fixes to backups.

**Symptom.** A cloud node was down while 900 sensors with large records reported, and one of their gateways then failed. Its backup had 600 of the reports, and its peers' backups had all.

**Cause.** The barrier compared the replicated rows, and each node's [deferred reports](../report-shares.md) are local. A deferred row that the export found damaged was omitted too.

**Fix.** Such damage fails the backup. A barrier's request makes each peer merge what it has deferred at that moment before it answers. That is one merge per sensor, without the derivation, and later reports do not count,
so tampered sensors can delay a backup but not prevent it. The peer reports its progress, which restarts the client's timeout. A node that is catching up does not ask for this, and repeats the pass once it is current.

Sending the deferred rows was rejected: they can have 8,192 batches per sensor, and the receiver would have to recognize those that it has.

A report whose merge raises needed [another fix](backup-omits-unmergeable-report.md).

**Tests.** `test_a_backup_has_reports_that_only_peers_have_deferred`, `test_a_backup_sees_its_peers_progress_and_awaits_no_later_deferred_report` and `test_a_backup_fails_if_it_meets_a_damaged_deferred_row`.
