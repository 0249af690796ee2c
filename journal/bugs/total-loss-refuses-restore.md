# No restore was possible after the loss of the gateways' disks too

## Found

An independent test of the upgrade wiped the cloud disks and most gateways'. The nodes served the genesis, and `restore --after-disk-loss` said
that nothing was lost. A plain `restore` reused version numbers, so that no sensor voted. An independent test of the recovery
then found that an override ignored the retained backup in that state.

## Cause

Nodes with empty disks cannot tell such a cluster from a new one, and a restore was refused whenever any node served.

## Fix

A restore compares the log with the backup, and runs if the log is behind it, or contradicts it within one incarnation. A plain restore
refuses a backup of a later version.

- A sensor's alarm can make the new log commit at once, so the restore must replace committed entries. They stay until it commits, since a refusal
  changes nothing. The leader then writes the backup's entries in the same transaction, and the peers repair theirs from it.
- That log has admitted the wiped gateways, so the restore counts all as blank, waits for every one, and skips 2²⁰ indexes.
- Its revocation lists know nothing of the backup, and would reinstate sensors. They are ignored, and its own revocations are added.
- Ballots start again from 1, so the restore takes one above the backup's incarnation.
- A second such restore would skip to the same number. The gap therefore grows with the time since the genesis and since each restore in the backup. The model refuted two
  attempts: adding the age to the witnessed index, and using it only if no witness has seen the backup. An independent test of this fix refuted
  the backup's own age, with which a newer backup gave a lower number (`test_older_and_newer_backups_start_their_gap_at_the_same_index`).
- A backup that had compacted entry 1 hid a short fork, whose gateways then counted. A log that is behind the backup, and shares only the genesis with it,
  now counts as a fork. An old disk from before the first command or release does too, and costs a partial restore
  (`test_restore_trusts_the_witnesses_only_if_the_log_shares_an_entry_with_its_compacted_backup`).
- That test also had a healthy, restored log discarded for a backup with a higher incarnation. Two restores from empty disks have no order, so
  such a log refuses the restore (`test_restored_log_refuses_the_backup_of_a_lost_branch_with_a_higher_incarnation`).

## Cost

A working node decodes a backup that it has compacted before it refuses it. After two skips without a new backup, a third can still repeat numbers.
No disk and no backup knows how many skips the lost log had, so only the clock could bound them. Taking the index from the clock alone, as the age plus 2²⁰, would make
all skips comparable, but a clock that is behind would then repeat numbers after a single one. A rate that covers one skip per day would exhaust the 32-bit numbers in 11 years.
Neither was built; [incarnations](../incarnations.md#an-outdated-authority) add the age to a count.

## Test

`test_restore_replaces_a_log_that_started_again_from_the_genesis` and the three after it, `test_backup_replaces_a_log_that_started_again_from_the_genesis` on real
processes, and the `WIPES` cases of `spec/restore.pml`.
