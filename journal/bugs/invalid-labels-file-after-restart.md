# An invalid `labels.csv` dropped all labels at a restart

## Found

Three independent tests mistyped one row. With `--once`, the sensor logged that it kept the previous labels, and abstained.

## Cause

Those labels were only in memory.

## Fix

The last valid rows are stored.

## Cost

One stored row.

## Test

`test_an_invalid_labels_file_keeps_the_previous_labels_across_a_restart` in `tests/sensor/test_local_clips.py`.
