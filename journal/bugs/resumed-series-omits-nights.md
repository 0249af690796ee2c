# Nights with future dates were omitted from a run

## Found

An independent test of [a fix](future-clip-discards-nights.md) set a sensor's clock 30 days ahead for two quiet nights between two
loud nights and a third. That raised a false `leak`. In the simulator, one quiet night also ended an alarm whose loud nights had future dates.

## Cause

`_resume_series` marked all future clips as early. The alarm rule skips missing nights, so those on both sides of the step were consecutive.

## Fix

The future nights move into the gap, in order. If there are too many, because the clock stepped within a night, those with the most clips move.

## Cost

If the recorder also missed nights during the step, a moved night can have an earlier date than its true one.

## Test

`test_nights_with_future_dates_interrupt_a_run` in `tests/field/test_clock_excursions.py`.
