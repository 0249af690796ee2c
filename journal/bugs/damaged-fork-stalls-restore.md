# A restore stalls if the backup and the fork lack adjacent entries

**Found by** an independent test of restores with damaged entries, on real processes.

**Symptom.** The backup lacks entry 2. All disks are lost, and entry 3 of the new log is damaged on every cloud node. The restore times out with "no second cloud node has stored entry".
It commits once the cloud nodes' state directories are emptied.

**Cause.** Without entry 3, a follower does not know the hash of its entry 2, so `fetch_snapshot` does not take that for a fork's entry. It requests the entry forever, and the proposer sends the fork's.

**Fix.** `fetch_snapshot` also skips each index at which the node retains another entry.

**Test.** `test_backup_without_an_entry_replaces_a_damaged_fork`.
