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

## Cost

One dictionary of the known clips in each scan that finds a new file. Old clips that the sensor has never scanned, or has
forgotten, still start an epoch if they arrive in order on two days without a recording. Their names, times and order equal those
of a recorder whose date has stepped, and ignoring them would hide that recorder's leaks.

## Test

`test_copies_of_scanned_clips_change_no_alarm_after_the_recorder_stops` in `tests/field/test_copied_clips.py`. The open case is
`test_unknown_old_clips_change_no_alarm_after_the_recorder_stops`, which is expected to fail.
