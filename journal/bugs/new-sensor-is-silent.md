# A new sensor was `silent` at once

## Found

An independent test of labels and alarms started a sensor before its first clip.

## Cause

A status without nights had night 0, which counted as long ago.

## Fix

Without a night, the 3 nights count from the first status. Such a status no longer replaces one with nights from the other
gateway.

## Cost

None.

## Test

`test_a_sensor_without_a_clip_is_silent_only_after_three_nights` in `tests/field/test_alarm_lists.py`.
