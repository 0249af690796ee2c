# A revocation list undid the revocations of a newer backup

## Found

An independent test of the restore lost all disks, restored an older backup, emptied the cloud disks, and restored a newer one. A sensor that this backup had revoked was
active, and a rotated key worked again. The command said that revocations were kept.

## Cause

A list with a higher index counted as the backup's successor. This one descended from the older backup, across a restore that had lost the entries in between.

## Fix

A restore without a full quorum records in the list which indexes it could not know. For a backup that ends among them, the list only adds revocations and
later keys, and the restore counts as partial.

## Cost

Such a restore keeps no reinstatement, and refuses the other operators.

## Test

`test_list_that_descends_from_an_older_backup_undoes_no_revocation_of_a_newer_one`.
