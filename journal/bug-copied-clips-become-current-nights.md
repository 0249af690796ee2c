# After a recorder stopped, copies of its old clips were judged as the current nights

## Found

An independent test of the sensors stopped a recorder and then copied one old night per day into a subdirectory. Copies of quiet
nights ended an open leak alarm, copies of a repaired leak started a false one, and the sensor did not become `silent`.

## Cause

A copy was a new, late clip. Two nights of late clips without another recording are what a recorder writes after a backward step
of its date, so they started an epoch that was shifted to the present.

## Fix

`sensor/clip_history.py` already let a moved file keep its record. Now every new file with the time and the features of a known
clip takes that clip's position in the series, so a copy is no evidence of a step.

Old clips that the sensor has never scanned, or has forgotten, still start an epoch if they arrive in order on two days without a
recording. No rule can tell them from a recorder whose date has stepped back: the names, the modification times, the order and the
times of arrival can all be equal, and a copy sets the modification time or keeps it, as its tool chooses. So the sensor now picks the
safer error in each direction. A series whose dates lag behind both clocks reports its true age, which lists the sensor as `silent`. It ends
an earlier alarm only after a loud night of its own, or after 14 nights.

Such a series can still start an alarm. Refusing that would hide every leak behind a recorder whose date was reset, which is
the worse and the more common fault.

## Cost

One dictionary of the known clips in each scan that finds a new file. A recorder with a lagging date is `silent` until the date is
corrected, as with 0.2.0; imported labels miss its clips for as long. If its date is reset at a repair, the alarm ends 12 nights late.

## Test

`tests/field/test_copied_clips.py`. The open case is `test_unknown_old_leak_clips_start_no_alarm_after_the_recorder_stops`, which is
expected to fail.
