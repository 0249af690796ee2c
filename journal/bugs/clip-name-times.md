# Times in recorders' file names were misread

## Found

An independent test of the clients named clips with a serial number first, with milliseconds, and with a UTC offset. Each got a
wrong time, so labels missed them without any message.

## Cause

Only the first match of the pattern was tried, and it knew neither fractions nor offsets.

## Fix

All matches, also overlapping ones, are candidates. A valid one with a time of day wins, then the one in the year of the
modification time, then the first. Digits after a hyphen count as an offset only after seconds, and only if they are a plausible
one, since counters and end times look the same. An independent test of the first version had `-01_001` and `+12dB` read as offsets, so a negative one
needs its minutes, and no letter or further field may follow.

A later test found `T0215-05:00`, `_+0100`, `UTC+1` and `PM` ignored or misread, and they now count. `T021500-05` is ISO 8601, but also a
counter. The modification time decides if it lies within half an hour after one reading; otherwise the time is local, with a warning.

That made `_+12.5C` and the counter in `_UTC-03` zones, as the next test showed. An offset no longer precedes a decimal point, and the modification
time can overrule each of these forms.

## Test

`tests/sensor/test_clip_names.py`.
