# One old clip prevented every leak alarm

## Found

An independent test of labels and alarms left a labelled repair clip beside a recorder that keeps two nights. Eight loud nights
raised nothing, and an open alarm outlasted eight quiet ones.

## Cause

Each scan replaced all stored nights from the oldest clip's on, including those whose clips were gone.

## Fix

Nights are merged by their index, and a stored night without clips stays.

## Cost

The stored alarm row has format 2.

## Test

`test_an_old_clip_neither_hides_a_leak_nor_keeps_its_alarm_open` in `tests/field/test_sensor_nights.py`.
