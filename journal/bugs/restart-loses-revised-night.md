# A power cut during a wake lost the correction of a night

## Found

A review of `sensor/field_state.py` suspected it, and an independent test of sensors over many nights showed it with a real `--once` sensor. Late leak clips arrived
for the night that had ended an alarm, 48 hours after the last wake. The sensor was killed between that scan and the end of its wake, and the alarm stayed cleared.
Without the kill it was restored.

## Cause

After 36 hours without a sample, nights are judged once the wake has ended. The scan stored the changed night, but only memory recorded that it had changed.

## Fix

`is_revised` is part of the stored alarm row.

## Test

`revise_their_night` in `tests/field/test_clock_resets.py`.
