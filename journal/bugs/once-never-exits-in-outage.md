# `--once` never exited during an outage with a short period

## Found

The check of labels in a resumed download timed out after the [outage fix](sensor-never-leaves-outage.md). With a period of 2 s,
the sensor began one failing wake after another.

## Cause

That fix lets a failing wake wait for slow replies, 4 s here. The retry counts from the wake's start, so it was already due, and
`--once` exits only before a sleep.

## Fix

A wake that outlasts the retry delay is followed by a whole delay.

## Cost

Such retries are one delay later.

## Test

`tests/sensor/test_retry_sleep.py`.
