# A recorder with another clock than its sensor got late alarms, and a wrong `silent`

## Found

An independent test of sensors over many nights found that a recorder six days ahead delayed every alarm by five. `silent` never
ended if the recorder was four days behind or the sensor five ahead, and never began after the sensor's clock was reset.

## Cause

Three things compared the clips' dates with the sensor's wall clock: which nights count, whether the last has ended, and its age.
Only a step between two scans was compensated. By the same cause, a lagging recorder's first clip decided its night, and its
alarms were backdated.

## Fix

`field/recorder_clock.py` estimates the recorder's present at each new night: the sensor's time if the date fits it, else the
cloud's, else the lag with which two nights have arrived. One late night is no evidence, since the scan may have been late. The
end of a night and an alarm's start follow the sensor's clock plus that lead, so a gateway's time cannot end a night of a healthy
sensor. The age follows the cloud's clock, by the more cautious of the last two samples. Two nights in the future now count; a
single one is still taken for a wrong name.

An independent test of this fix found two regressions. An upgraded sensor stored its estimate before its first sample, and so missed `silent` by
its clock's error; only a current sample now settles it. And the lead outlived a correction of the sensor's clock, which ended a night early and
backdated its alarm by 20 years. The present is now the earlier of the times with and without the lead, unless that precedes the latest night.

## Cost

Four integers in the stored alarm state. With `--once`, the first status after a step of the sensor's clock precedes the next
sample, so `silent` can be wrong until the next wake.

## Test

`test_a_recorders_constant_error_delays_no_alarm_and_ends_no_night_early`, `test_silent_follows_the_arrival_of_clips` and the
property test `test_steps_of_either_clock_neither_hide_nor_repeat_an_alarm` in `tests/field/test_separate_clocks.py`.
