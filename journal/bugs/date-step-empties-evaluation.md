# After a step of the clips' dates, `evaluate` dropped the earlier clips

## Found

An independent test of sensors over many nights stepped a recorder's date by a year after five labelled nights. `evaluate` counted
0 clips in place of 15.

## Cause

The evaluation got only the clips that make up the current nights, and compared their times with the sensor's clock.

## Fix

It gets all clips, and its 90 days are on the cloud's clock.

## Test

`test_a_step_of_the_dates_removes_no_earlier_clip_from_the_evaluation` in `tests/field/test_separate_clocks.py`.
