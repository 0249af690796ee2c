# A restore that overrode a cloud node crashed if that node's key was newer than the backup

## Found

An independent test of the recovery replaced a cloud node after the backup, lost it with all disks, and overrode it. The node that ran the restore exited with a `KeyError`.

## Cause

The restore read each newer key's generation from that node's session, and an overridden node has none.

## Fix

The override uses the operator's record of the cloud nodes that came with the retained backup. If that is old too, the generation follows from the key set's,
which is the sum of the three.

## Test

`test_restore_overrides_a_lost_cloud_node_whose_key_is_newer_than_the_backup`.
