# A resumed download could skip earlier labels

## Found

A reading of the code.

## Cause

Replacing a gateway drops the labels and the cursor. A partial download from the other gateway survived, although it held only the
rows after the old cursor, and then advanced the new one past the rest.

## Fix

The partial download is dropped with the labels.

## Cost

One repeated download.

## Test

`test_a_partial_download_ends_with_the_labels_that_it_continues` in `tests/field/test_sensor_labels.py`.
