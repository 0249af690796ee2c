# A restore keeps a fork's entry before one that the backup lacks

**Found by** an independent test of restores with damaged entries, on real processes.

**Symptom.** The backup lacks an irreparable entry. All disks are lost, the new log commits commands, and the backup is restored. At the index before the missing entry, `audit` lists the fork's command,
and the backup's intact entry is gone. That does not happen if the cloud nodes' state directories are emptied first.

**Cause.** An entry's hash comes from its successor, so the restore's manifest lists `UNKNOWN_HASH` for that index, which the fork's entry matches.

**Fix.** The manifest lists the hashes of the entries that the backup has. A backup which lacks two adjacent entries stays open, and that case of the test is expected to fail.

**Test.** `test_restored_log_has_no_entry_of_the_fork`.
