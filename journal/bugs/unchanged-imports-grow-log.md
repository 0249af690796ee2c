# Unchanged imports grew the log until backups failed

## Found

An independent test at size and age repeated one import until the backup exceeded 2 GiB.

## Cause

The permanent audit record had the sensor ID of each of the first 10,000 rows.

## Fix

It has the numbers of rows and sensors, the first 10 distinct IDs, and as before the command's digest.

## Cost

`audit` no longer names every sensor of an import. Records that are already in a log keep their size.

## Test

`test_the_audit_record_of_an_import_does_not_grow_with_its_rows` in `tests/field/test_label_limits.py`.
