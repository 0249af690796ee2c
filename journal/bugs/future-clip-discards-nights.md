# One clip with a future date discarded a leak's earlier nights

## Found

An independent test of clocks set a sensor's clock 30 days ahead for the second of a night's three clips. A leak of three nights
raised no alarm, where 0.2.0 raised one. A clock that was 30 days off for two nights hid a leak of five.

## Cause

The clip matched the sensor's clock, so it joined the series and ended its night. The clips after it looked like a
[backward step](clock-step-merges-nights.md), and their epoch discarded all earlier nights.

## Fix

`_resume_series` continues the series in place of a new epoch if the clock has its earlier offset again, and the new nights follow
the last one before the step. The future clips then count as early. The offset is required because a clock that was always ahead
also reaches old dates when it is corrected, and those nights must not join.

160 random schedules of clock errors were run with and without the function. It applied in 82, restored a missed alarm in 3, and
changed no other list of alarms.

A backward step, and an alarm's start before a step, [were fixed later](clock-step-breaks-run-of-nights.md).

## Cost

The nights that had only future dates did not count, which caused [false alarms](resumed-series-omits-nights.md).

## Test

`tests/field/test_clock_excursions.py`.
