# A restore trusted the headers and lists of a log that had started again

## Found

An independent test of the restore lost the cloud's and the gateways' disks, and gave the new log more entries than the backup had.

- With the cloud disks emptied again, version 7 was followed by 3, and a revocation in the backup was undone.
- The new log's list replaced the true one on a gateway, also after the operator had discarded that log. A true list was dropped if its index was that of a new command.
- The new log's header chose the witnesses, so the restore did not wait for two gateways with their disks.
- Once the new log had compacted every index of the backup, the restore was refused.

## Cause

Only the entries on the cloud's disks could show the fork. Headers and lists were compared by index alone.

## Fix

The first entry puts a hash of its record, the *lineage*, into the manifest. Headers and lists carry it under their signatures. Logs of different lineages contradict each
other. A witness with another lineage's header counts as blank, and that header chooses neither the witnesses nor the index. A gateway keeps a list for each of four
lineages, and a partial restore takes only revocations and later keys from another lineage's.

## Cost

Each header grows by 11 bytes. A fork's header still replaces a lower true one on a gateway, so that restore is partial.

## Test

`test_restore_trusts_no_witness_of_a_fork_whose_cloud_disks_are_lost_too` and the tests around it, `test_list_of_a_longer_fork_only_adds_revocations`, and
`FORKED_HEADER` in `spec/restore.pml`.
