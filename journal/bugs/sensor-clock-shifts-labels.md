# A wrong clock at one wake put labels on the wrong clips

## Found

An independent test of labels and alarms ran the wake that fetched labels five days fast. Quiet clips became leaks, and `unknown`
did not undo it. With a constant error, an interrupted first download did the same. Two cloud clocks with one error were a known
third trigger, and by the code so was a download of over two minutes.

## Cause

The sensor shifted each delivery by the error of that moment, and stored only the result.

## Fix

Labels are stored as imported. The sensor asks for the cloud's time after a boot or a step, and daily, with the existing clock
flag; the answer is an empty label section, which earlier firmware ignores. A reply that took over 100 s is no sample. Each clip
gets its own offset from three samples around its first scan (`field/clock_offsets.py`). An offset that only a replaced gateway
reported is measured again.

The latest offset alone would move all labels in each wrong wake, and lose those from a time when the clock was wrong. Two samples
were not enough for a sensor's first clips: the property test found 2 ties in 112 seeds, and with three samples none in 200.
A later seed had three different first samples, so up to three more may now confirm one of them.

An independent test of this fix found that a wake with the time of a power cut outvoted two right samples, and that clips from
before and after a reset shared one offset if no sample lay between them. The most frequent offset now wins among those that fit,
and clips more than 180 days apart are decided apart.

[Clips from before the first sample](upgrade-moves-labels.md) and [wrong cloud clocks](wrong-cloud-clocks-shift-labels.md)
have entries of their own.

## Cost

About 17 bytes per sample, so per wake with `--once`. A download in such a fetch starts again after a failover. An upgraded sensor
fetches all of its labels once more.

## Test

`tests/field/test_sensor_labels.py`, with the property test `test_a_sensors_labels_become_those_of_the_log`.
