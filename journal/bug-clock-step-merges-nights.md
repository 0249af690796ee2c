# After a backward step of the clock, leak clips joined old quiet nights

## Found

A reading of the code suggested it. In a test, three leak nights after a step of 4 or 10 days raised no alarm.

## Cause

A night was all clips with that date, whenever they had been recorded.

## Fix

A clip of the present beside earlier ones in the future starts a clock epoch. A night uses only its latest epoch's clips, and the
run of nights starts over, with the alarm's state unchanged. If the clock jumps forward again, judging continues where it was.

Nights on the cloud's clock were rejected. That time comes unsigned from a gateway, which could then fold all clips into one night
and hide a leak.

## Cost

A leak that began just before a step needs 3 nights after it.

## Test

`test_leak_clips_after_a_backward_step_of_the_clock_do_not_join_old_nights` in `tests/field/test_sensor_nights.py`.
