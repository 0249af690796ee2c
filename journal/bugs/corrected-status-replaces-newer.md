# A corrected status replaced a newer one

## Found

An independent test of labels and alarms restarted a gateway whose clock was 5 minutes fast, and let it reach only the leader. A sensor
reported there, and then for 4 days to its standby. When the gateway's other links returned, `alarms` listed the sensor as `silent`.

## Cause

The gateway gave each [corrected status](restarted-gateway-hides-silent.md) the present time, so that it would replace the wrong
copy in the cloud. It then also replaced every later status from the other gateway.

## Fix

A cloud node limits a row's time to its arrival. The gateway records the last receipt of each such status, and dates the correction
at most 60 s after that.

## Cost

None measured. A status that reaches the other gateway within those 60 s can still be replaced, until the sensor's next one.

## Test

`test_a_corrected_status_replaces_only_its_wrong_copy` in `tests/field/test_alarm_lists.py`.
