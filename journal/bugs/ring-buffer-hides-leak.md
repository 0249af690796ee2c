# A ring buffer changed past nights

## Found

An independent test of labels and alarms deleted the oldest clip for each new one. Every night ended with the score of its last
clip, and a leak went unreported. By the code, such a sensor also never had the 12 clips that it needs to notice a masking sound.

## Cause

A night, and the sensor's usual sound, were computed from the files that remained.

## Fix

`sensor/clip_history.py` keeps the features of recent deleted clips, and they are scored with the listed ones. A file that is
moved, rewritten or still growing stays one clip, while a reused name is a new one.

Keeping each night's score or clip count would be smaller, and was rejected: a new release could not score those nights again, and
the usual sound would still be lost.

## Cost

Each listed clip's features are stored twice, and those of deleted clips for 18 nights and at least 512 clips. A sensor with a
ring buffer scores them at each change, as one that keeps its clips does. The usual sound is an average with a time constant of 64
clips, so 512 approximate it.

## Test

`test_a_ring_buffer_changes_no_night`, `test_a_sensor_that_keeps_one_clip_notices_a_masking_sound` and the property test
`test_the_alarms_equal_those_of_a_running_sensor_that_keeps_every_clip` in `tests/field/test_sensor_nights.py`. The last also
passed on 112 further seeds.
