# One lying gateway made new nights of old clips

## Found

A review of `field/clock_steps.py` suspected it, and an independent test of sensors over many nights showed it with real sensors. One gateway was down. The other
reported a time two days ahead, in a wake whose scan had found a late clip of the previous night. Two leak nights then raised an alarm. So did one copy of
three old leak clips, with a time 33 days ahead. Neither did with the true time.

## Cause

The forged offset put the old clip between two samples, which looked like a backward step of the clock. A descending date needed no second gateway.

## Fix

Without both gateways, the wall clock must confirm that step: the clip's scan must precede the previous clip's time or scan.

## Cost

While a gateway was down, a backward step no longer moved the nights if it was shorter than the time between the two scans. That hid a leak of three nights
in 1 of 200 random histories with backward steps. [Other evidence](step-in-outage-merges-nights.md) now confirms many such steps.

## Test

`makes_no_night_of_old_clips` in `tests/field/test_forged_time.py`.
