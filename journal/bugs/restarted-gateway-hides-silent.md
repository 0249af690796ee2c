# A restarted gateway whose clock was ahead hid `silent`

## Found

An independent test of clocks restarted both gateways 10 days ahead while six sensors retried, and then stopped the sensors. One or
two of them were not `silent` after 5 days and a restart of the cloud nodes.

## Cause

Until it has a second cloud clock, a gateway dates statuses with the later of its own clock and the leader's. It dated alarms again
once it had a majority, but not statuses and contacts, which it stores and resends.

## Fix

It remembers the offset of each row that it dated without a majority, and corrects the row once there is one. Withholding such rows
was rejected, because a gateway that reaches one cloud node would then report nothing.

## Cost

None measured. The offsets are in memory, so a second restart before the majority leaves the row until the sensor's next status.

## Test

`test_a_status_that_precedes_the_second_cloud_clock_gets_the_agreed_time` in `tests/gateway/test_field_clock.py`.
