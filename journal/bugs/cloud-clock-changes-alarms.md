# One cloud node's wrong clock changed alarms

## Found

An independent check of recorded requests. A node that booted 3 days slow listed the whole fleet as silent after its clock was
corrected. A slow leader backdated new leak alarms, so that an old `no_leak` label attached to them. A fast one ended the wait
after a release with no sensor reported.

## Cause

Gateways date statuses and alarms with the median of the cloud's clocks, but each cloud node limited and aged those times with its
own.

## Fix

Each status report carries the gateway's time, and a cloud node uses their median for statuses, alarms, the rule and reads. No
rule is derived from no status.

## Cost

An idle gateway sends each cloud node an empty report every 30 s. A step of all cloud clocks shows that much later.

## Test

The first three tests in `tests/field/test_cloud_time.py`.
