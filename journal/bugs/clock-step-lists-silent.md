# A forward step of a sensor's clock listed it as silent

## Found

An independent test of clocks corrected a `--once` sensor's clock, which had been 5 days behind. The sensor recorded every night,
but was `silent` until its next wake. One wake that was 5 days ahead did the same.

## Cause

The status is in a wake's first request, and the sample of the cloud's time in its reply. The age of the latest night therefore
had the offset from before the step.

## Fix

The sensor repeats the fetch in that wake if the sample has lowered the age. It does not repeat for a higher age, since a single
sample must not make it silent.

## Cost

One more fetch after such a step. As before, one wrong sample can hide a true `silent` until two more have replaced it.

## Test

`test_a_forward_step_of_the_clock_does_not_change_silent` in `tests/field/test_clock_excursions.py`.
