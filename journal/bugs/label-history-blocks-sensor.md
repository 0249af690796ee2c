# A long label history blocked all fetches of a sensor

## Found

An independent test at size and age imported two contradicting exports in turn while a sensor was off. Its reply then exceeded 1
MiB, and it got no release or label again.

## Cause

Gateways only appended rows, and sent every one after the cursor.

## Fix

A gateway compacts a sensor's rows each time that they double, from 64 on. It sends a reset with the ranges in force if that is
shorter, or if the sensor's cursor is lower than its own and unknown.

## Cost

A sensor that missed a compaction gets all of its ranges again.

## Test

`test_a_sensor_that_was_off_gets_the_ranges_in_force_and_not_their_history` in `tests/field/test_label_limits.py`.
