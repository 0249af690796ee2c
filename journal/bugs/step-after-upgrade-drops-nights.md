# A clock step after an upgrade dropped the nights of 0.2.0

## Found

An independent test of the fix for a [duplicated night](judged-night-is-duplicated.md) upgraded real sensors from 0.2.0 during a leak of three nights. Their recorders
deleted each clip after its scan, and their clocks stepped back by 30 days one night later. They raised no alarm. Before that fix they did, unless two of the
three nights preceded the upgrade.

## Cause

A step discards the stored nights and summarizes them again from the clip history. 0.2.0 kept no such history, so its nights may have no clips.
Before the step was measured, a clip with a repeated date also replaced such a night, and one that was over 16 days later dropped it.

## Fix

`migrated_nights` lists the nights of 0.2.0 that have no clip. They move with a step, and stay unchanged while one awaits its sample.

## Test

`step_after_an_upgrade` in `tests/field/test_clock_resets.py`.
