# A step of the sensor's clock hid, started or backdated an alarm

## Found

An independent test of clocks found three cases: a clock that was 30 days behind for two nights hid a leak of five, a stalled clock with two scans
a night hid one of three, and a forward step backdated an alarm. All three repeated on real processes. Random schedules of two steps then gave wrong
alarms in a fifth of the runs, also with forward steps of 3 or 4 days.

## Cause

A night's index was a date on the sensor's clock, whose steps thus merged, split or discarded nights. The samples of the cloud's time measured
each step, but only after the scan that had given the new clips their nights.

## Fix

After each sample, `field/clock_steps.py` measures the offset of the new clips. If it differs by two hours from the previous clip's, all earlier nights
move, so that the two are as many days apart as on the cloud's clock. Positions store cumulative steps, so no old row is rewritten. The stored alarm state moves too.
After an apparent step, nights are judged only once the wake has ended. Without a sample, two nights after a backward step of the shared clock now
directly follow the earlier ones (`_append_series`).

One gateway must not fold a healthy sensor's nights, so merging or splitting nights with ascending dates needs both. A step that a gateway's monotonic
clock attributes to the cloud moves nothing.

Runs with a wrong list of alarms, of 150 random schedules each in the deterministic cluster:

| Fault | Before | After |
|---|---|---|
| Two steps by days | 32 | 1 |
| The same, without `--once` | 33 | 0 |
| The same, one gateway down | 32 | 6 |
| The same, no contact on 30% of the days | 22 | 2, of which one is new |
| Two steps by 3 to 130 hours | 26 | 0 |
| A daily stall | 2 | 0, after one new failure in these runs was fixed |
| Only the recorder's or the sensor's clock steps | 10 | 10 |
| The cloud's clocks step | 0 | 0 |

## Failed attempts

- Ending a night on the corrected clock let stopped cloud clocks delay an alarm, and merging without elapsed cloud time let them hide one.
- Only the sampled gateway's monotonic clock was checked, so a cloud step at the first contact with the standby split a night.
- A clip that seemed under an hour old took the offset after the step. If it preceded a power cut, its night counted twice. That now needs a clock that was already behind.

## Cost

Seven more integers per clip, and one more write of its row. After 36 hours without a sample, an alarm follows the first wake instead of being part of it.
If the cloud's clocks step during a night's recordings while both gateways restart, a `--once` sensor counts that night twice. So does a step
within a night that no wake measures. With a clock that stalls daily, the alarm also follows the wake, and its date is late by what the clock loses until the next one.

## Open

A step that the samples cannot attribute still merges or splits one night: one shorter than the time between two wakes, unless [the recorder's schedule settles it](power-cut-merges-nights.md), one of up to two days with a gateway down, or one
of a recorder's own clock. An event that starts before the sample of a step is misdated by that step, if it is forward by about a day or the sensor runs without `--once`. Waiting
for a sample at every start was not built, since it would delay every alarm of a `--once` sensor.

## Test

`tests/field/test_clock_excursions.py`: `behind_for_two_nights`, `two_scans_a_night`, `does_not_backdate_the_alarm`, `a_measured_step` and `step_within_a_night`.
The expected failures are `unmeasured_step`, `one_misdated_night` and `just_before_an_alarm`.
