# After a backward step of the clock, leak clips joined old quiet nights

## Found

A reading of the code suggested it. In a test, three leak nights after a step of 4 or 10 days raised no alarm.

## Cause

A night was all clips with that date, whenever they had been recorded.

## Fix

`field/clip_order.py` follows the order in which clips are first scanned. A clip that does not continue the series is late or
early. Once such clips have replaced the series on two nights, they start an epoch: older clips of those nights no longer count,
and dates far from the sensor's clock are shifted to it by whole days. The alarm's state is unchanged.

The first version started an epoch at one clip of the present beside earlier ones in the future. An independent test of it found
three ways to leave the last judged night in the future, so that no alarm ever came: a step between two clips of one scan, a step
of a recorder's own clock, and a future night in an upgraded state. The last judged night is now also never later than the series.

Nights on the cloud's clock were rejected. That time comes unsigned from a gateway, which could then fold all clips into one night
and hide a leak.

## Cost

A leak that began just before a step needs 3 nights after it. A step back of up to 2 days goes unnoticed, and mixes that many nights.
[A later fix](clock-step-breaks-run-of-nights.md) removes both costs where the samples measure the step.

## Test

`test_leak_clips_after_a_backward_step_of_the_clock_do_not_join_old_nights` in `tests/field/test_sensor_nights.py`.
Also there: `test_a_leak_after_a_step_of_the_clips_dates_starts_and_ends_one_alarm` and
`test_a_stored_night_in_the_future_does_not_hide_a_leak`.
