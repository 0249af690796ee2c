# The 90 days of `evaluate` ended at the latest clip

## Found

An independent test of labels and alarms. One clip with a future date removed all others, and a stopped recorder's clips counted
after 200 days.

## Cause

The window ended at the highest clip time.

## Fix

It ends at the present.

## Cost

None.

## Test

`test_the_evaluation_covers_the_90_days_before_the_present` in `tests/field/test_alarm_lists.py`.
