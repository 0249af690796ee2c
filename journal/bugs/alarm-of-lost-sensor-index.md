# A lost sensor's alarm was logged for the sensor that took its index

## Found

An independent test of the upgrade suspected it from the code, and a test in simulated time reproduced it. A gateway holds an alarm, and is down
during a restore and an enrollment of other sensors. It then reports the alarm for the sensor that has the index now.

## Cause

Gateways keep pending alarms and statuses by index, and dropped them only if the index left their districts, which this gateway never saw.

## Fix

The assignment names the log's incarnation. If that has changed, the gateway drops what it holds for every index whose key has changed too. A new key alone
would not do: after `sensors rotate` the alarm is true, and the sensor cannot repeat it until its bundle is installed.

## Cost

Every gateway gets its assignment again after a restore from disk loss.

## Test

`test_alarm_of_a_gateway_that_was_down_is_logged_only_for_its_own_sensor`.
