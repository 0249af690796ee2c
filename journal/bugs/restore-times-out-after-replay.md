# A large restore timed out on every attempt

**Found by** an independent test of the system's limits.

**Symptom.** From 50,000 sensors on, `restore --after-disk-loss` exited with 3 each time once the gateways had replayed their queues, and each attempt left a merge
running. With a longer timeout, 50,000 sensors took 557 s.

**Cause.** Empty nodes stored the replay, so each of the backup's records needed a merge of 1.5 ms inside one request, whose timeout allowed only for the bytes. A retry
started again. The command and the node each held the whole file.

**Fix.** Empty nodes leave the queues with the gateways until they have the rows, and the backup has the cursors (format 4). The upload, the merge and the copy each keep
and show their progress, and only a lack of progress is a timeout. Both commands stream the file. [The design](../restoring-reports.md) has the times.

**Tests.** `test_restore_continues_its_upload_joins_its_merge_and_refuses_without_changes`, `test_a_merge_continues_after_a_power_cut`,
`test_the_backups_cursors_skip_the_reports_that_it_has`, `test_reading_a_backup_holds_only_a_few_pages`.
