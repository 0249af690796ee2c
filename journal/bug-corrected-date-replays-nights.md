# Correcting a recorder's date ended an open alarm, or started a false one

## Found

An independent test of sensors over many nights ran a recorder five days ahead for twelve nights, and then corrected it. A leak
that went on was cleared for two days, and a repaired one alarmed again.

## Cause

The clips of the earlier epoch counted with their own dates, without that epoch's shift. Clips of five days earlier thus replaced
the latest nights.

## Fix

Every clip counts in the night to which its own epoch shifted it (`field/clip_order.py`).

## Test

`test_correcting_the_recorders_date_replays_no_old_night` in `tests/field/test_separate_clocks.py`.
