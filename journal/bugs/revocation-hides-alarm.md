# Revoking a sensor hid its open alarm

## Found

An independent test of labels and alarms, by reading.

## Cause

`alarms` lists only active sensors, and the history shows no end.

## Fix

`sensors revoke` names each revoked sensor's open alarm on standard error. Listing it for good was rejected: a revoked sensor can
never end it, and revoking is how an operator removes a tampered sensor's false alarm.

## Cost

One more read after the command.

## Test

`test_labels_go_in_and_alarms_come_out` in `tests/field/test_commands.py`.
