# Daily copies of old clips replaced the recorder, so its leak clips never counted

## Found

An independent test of the sensors copied each day the clips of two weeks earlier into the recordings directory. The recorder
missed two nights and then resumed. Five leak nights raised no alarm, and no `silent` alarm either.

## Cause

On the two missed nights the copies looked like a recorder whose date had stepped back, so `field/clip_order.py` started an epoch
with them and shifted it by 14 days. The recorder's later clips were early in that epoch. They could have started another only
if the series had stopped, and the copies continued it every day.

## Fix

While an epoch is shifted, clips whose own dates match the sensor's or the cloud's clock start an unshifted one once they have
two nights, whether or not the shifted series continues.

## Cost

None measured. Both nights count, so the alarm is not delayed.

## Test

`test_a_resumed_recorder_replaces_a_series_of_old_clips` in `tests/field/test_copied_clips.py`.
