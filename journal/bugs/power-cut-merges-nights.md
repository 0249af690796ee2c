# A power cut that stopped the clock merged two nights

## Found

An independent test of sensors over many nights stopped the clock of a sensor and its recorder for 36 hours. The recorder kept its schedule in true time.
None of eight real sensors raised an alarm for three leak nights around the cut.

## Cause

The first clips after the cut had the date of the last ones before it. There were three reasons why no step separated them:

- A clip between the samples around the cut fits both offsets, so it got none.
- Nights that were over two days apart on the cloud's clock were not separated at all.
- With daily cuts, a clip that had stayed ambiguous got an offset once its earlier sample was evicted. That late step also moved the later clips, onto other nights.

## Fix

An ambiguous clip takes the offset that gives it the time of day of a measured clip, within five minutes. A schedule that follows the stopped clock would always
favor the earlier offset, so one new clip must have a time of day that is usual only on the cloud's clock. Each ambiguous clip must fit exactly one offset,
since otherwise a cut of 25 hours would split a night of hourly clips. Nights with one date are separated after a cut of any length, if both gateways agree. The eviction of a sample measures nothing.

This also fixed a step back by one day, and one by nine hours, with one clip a night. Of 750 random clock histories in the deterministic cluster, 45 missed
a leak of three or four nights and one had a false alarm before this fix and those for [1970](reset-to-1970-discards-nights.md) and a
[duplicated night](judged-night-is-duplicated.md). Now 3 miss it, all of which did before, and none has a false alarm.

## Cost

If the clock stops every day and no clip is ever measurable, an alarm's start is late by what the clock has lost since its first night. The late step sometimes corrected that.
A forward step of the cloud's clocks by over two days during a night's recordings now splits that night if both gateways restart with it, as a shorter one does.

## Open

A recorder with irregular times still merges the two nights (`recorder_with_irregular_times`).

## Test

`merges_no_nights`, `fit_the_schedule_on_both_sides` and `evicting_a_sample` in `tests/field/test_clock_resets.py`.
