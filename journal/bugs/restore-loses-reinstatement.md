# A restore revoked a reinstated sensor again

## Found

Independent tests of the restore found two cases: the backup had the sensor at another index than the list; and the list followed two partial restores.

## Cause

The list named only revoked sensors, so a backup's revocation stood wherever the indexes differed. The unknown indexes of two partial restores were merged into one range,
which also covered the backups between them.

## Fix

The list has hashes of the last 1,024 reinstated sensors that `init` did not enroll, and one range per partial restore. Taking a missing hash of a revoked sensor for a
reinstatement was rejected: that list is truncated, and a log of 0.2.0 may have lost the revocation.

## Cost

Up to 5 kB more per list.

## Test

`test_reinstatement_survives_although_the_backup_has_the_sensor_at_another_index` and `test_reinstatement_survives_two_partial_restores`.
