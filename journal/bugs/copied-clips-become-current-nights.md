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
safer error. A series whose dates lag behind both clocks ends an earlier alarm only after a loud night of its own, or after 14 nights.

Such a series can still start an alarm, and suppresses `silent` while it lasts. Refusing the first would hide every leak behind a recorder whose
date was reset, which is the worse and the more common fault. Listing the sensor as `silent` was tried, but an independent test rightly
reported a working recorder that stayed `silent` for good.

## Cost

One dictionary of the known clips in each scan that finds a new file. If a recorder's date is reset at a repair, the alarm ends 12 nights late.

## Test

`tests/field/test_copied_clips.py`. The open case is `test_unknown_old_leak_clips_start_no_alarm_after_the_recorder_stops`, which is
expected to fail.
