# Correcting a recorder's date ended an open alarm, or started a false one

## Found

An independent test of sensors over many nights ran a recorder five days ahead for twelve nights, and then corrected it. A leak
that went on was cleared for two days, and a repaired one alarmed again.

## Cause

The clips of the earlier epoch counted with their own dates, without that epoch's shift. Clips of five days earlier thus replaced
the latest nights.

## Fix

Every clip counts in the night to which its own epoch shifted it (`field/clip_order.py`).

Seed 5028 of `test_steps_of_either_clock_neither_hide_nor_repeat_an_alarm` later cleared an ongoing leak in the same way. The sensor's clock was 30 days behind, and
the recorder's date stepped twice. The second epoch lay before the first, whose quiet nights were judged again when the third began. An epoch's clips now
count only before the first night of every later epoch.

## Test

`test_correcting_the_recorders_date_replays_no_old_night` in `tests/field/test_separate_clocks.py`.
