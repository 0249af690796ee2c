# After the first release, alarms waited for one sensor

## Found

An independent test of labels and alarms woke 1 of 10 sensors, and the wait ended.

## Cause

The 80% were of the sensors with a recent status, and none has one before a release.

## Fix

For 3 days, sensors in contact without any status count too. The limit keeps firmware that sends none from deferring alarms
forever.

## Cost

The first alarms wait for the rollout, as documented.

## Test

`test_the_alarms_of_the_first_release_wait_for_most_sensors` in `tests/field/test_alarm_lists.py`.
