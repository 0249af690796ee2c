# A restore said that the log had lost nothing, although it had

## Found

Independent tests of the restore got that refusal in three cases: the backup had only the genesis, and all disks were lost; all disks had returned to copies from between two
restores; and the cloud nodes' logs had forked, but none served.

## Cause

The log held the backup's last entry in the first and the third. In the second, any restored log refused a backup of another incarnation.

## Fix

A log without entries accepts any backup. The manifest has the index of the last restore, and a backup that retains that entry under another incarnation is later.
Every such refusal first checks for a fork, and names it.

## Cost

A backup of the genesis still cannot replace a new log that has entries, since nothing tells that log from its continuation.

## Test

`test_backup_of_the_genesis_restores_after_the_loss_of_all_disks` and the three after it; the first of those is expected to fail.
