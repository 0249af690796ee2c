# A reset of the clock to 1970 discarded the earlier nights

## Found

An independent test of sensors over many nights reset the clock of a sensor and its recorder to 1970 during a leak of three nights. None of eight real
sensors raised the alarm, with or without `--once`. After a reset to 2020, all did.

## Cause

The earlier nights would have moved to negative indexes. Those stood for "no night" in the clips' times and in the stored alarm state, so the step was not applied.

## Fix

`NO_NIGHT` is far below any index, and a reset to 1970 is a step like any other. All eight sensors now raise the alarm, with the right start.

## Test

`reset_to_1970` in `tests/field/test_clock_resets.py`.
