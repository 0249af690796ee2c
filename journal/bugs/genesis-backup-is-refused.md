# After the loss of all disks, a backup of the genesis was refused as needless

**Found by** an independent test of the operator's tools.

**Symptom.** The only backup preceded the first entry. All disks were lost, and the new log committed an entry. `restore --after-disk-loss` said that the log had lost nothing,
while the sensors held later versions and did not vote.

**Cause.** Every log continues the genesis, so no node can tell the new log from a healthy one.

**Attempts.** Letting such a backup replace any log would destroy a healthy cluster after one mistaken command. Committing a skip on top of the running log would lose nothing, but
would let a restore depose a working leader, and commit although a node holds the last entry. Neither was built.

**Partial fix.** The refusal says that it cannot decide, and names a remedy: back up the new log, empty the cloud disks, and restore that backup. It keeps the new log's entries,
and [continues at version 524,288](full-quorum-reuses-fork-versions.md), above those of a lost log that was never restored itself.

**Tests.** `test_refusal_of_a_backup_of_the_genesis_names_a_remedy_that_skips_the_lost_versions` on real processes. `test_backup_of_the_genesis_replaces_a_new_log_with_entries` is expected to fail.
