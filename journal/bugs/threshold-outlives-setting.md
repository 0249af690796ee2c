# A small fleet kept the threshold of an earlier setting

## Found

An independent test of labels and alarms set 100 false alarms per 1,000 and returned to 0.1. The threshold stayed at -2, and clips
below 0 raised an alarm. `evaluate` also called a derived or shifted threshold the default rule.

## Cause

With too small a sample, the stored rule, estimate and note stayed.

## Fix

A fleet that cannot resolve the setting derives its rule from the default each time. A new setting clears the estimate. The note
now says only that too few nights are reported.

## Cost

A small fleet's raised threshold falls again once its false alarms have left the last 16 nights.
`benchmarks.field.operating_point` (`builtin`, seed 911) gave the same figures before and after.

## Test

`test_a_small_fleet_returns_to_the_default_threshold_with_the_setting` in `tests/field/test_alarm_lists.py`.
