# Clips kept shifted labels after most cloud clocks had been wrong

## Found

The independent check of the promises set two clocks 26 hours ahead. After [the first fix](sensor-clock-shifts-labels.md), a
test showed that the clips first scanned during three such samples stayed shifted for good.

## Cause

The sensor took every change of the offset for a step of its own clock, so it never revised an earlier clip's offset.

## Fix

A third clock tells which one has stepped. Each time sample already comes with the gateway's monotonic clock, and a running sensor
has its own. If the wall clock has kept pace with either, or only the cloud's time has gone backward, the cloud has stepped. If
that leads to an offset of 0, or one seen before, the offset before the step is mapped to the new one (`sensor/cloud_time.py`). A
step to an unknown offset revises nothing, since it may be the start of the fault.

The map is kept apart from the clips' records. Rewriting those would have let one forged time outlast its gateway. Ignoring the
cloud's time after a step away from 0 was rejected too: if a shared time server is wrong and the cloud is corrected first, the
sensor would keep its own error for good.

While most cloud clocks are wrong, the labels of that time's clips are off; dates assume two right clocks. Still open: a sensor
that stops between wakes has no third clock if both gateways restart around a forward correction. Its samples then equal those of
its own clock stepping back. If its own clock is wrong too, it needs one sample from before the fault.

## Cost

None on the radio. The row of time samples also stores one reading per gateway.

## Test

`test_clips_of_days_on_which_most_cloud_clocks_were_equally_wrong_get_their_labels` in `tests/field/test_sensor_labels.py`, and
`tests/sensor/test_cloud_clock_steps.py`, with an expected failure for the open case.
