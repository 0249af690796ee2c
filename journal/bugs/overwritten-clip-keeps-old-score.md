# A clip that replaced another of the same name, time and size was never read

## Found

Rerunning an independent test's script after [another fix](recorder-clock-differs.md). A recorder's date stepped back two
days, so its leak clips overwrote two quiet nights. Those nights stayed quiet, and the alarm came two days late.

## Cause

The cache of features compared only the modification time and the size. Clips of a fixed length from a fixed schedule repeat both.

## Fix

It also compares the time of the inode's last change, which the sensor's kernel sets.

## Cost

A clip is decoded once more after a change of its owner or permissions, or after its directory is restored from a copy.

## Test

`test_a_clip_that_repeats_the_name_time_and_size_of_another_is_read` in `tests/field/test_separate_clocks.py`.
