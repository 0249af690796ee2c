# Open: a sensor that restarts often, with stopped clocks, skips wakes

## Found

An older reproduction kills a running sensor every 2 minutes, under clocks that restart at nearly the same reading. It passes on
0.2.0. Now the sensor is over budget in many boots after the first two hours, although it has used little airtime.

## Cause

Since the fix for forged clock readings, time between two runs counts only as far as the sensor's own clock confirms the
gateway's. A running sensor has no planned sleep to fall back on, so with such clocks only the time up to its last save counts.

## Fix

None yet. Trusting the gateway again would let a liar break the radio budget, which is worse. Untried: count the process's own
start-up time, and accept the smaller of both gateways' readings.

## Test

`test_a_sensor_whose_clocks_stand_still_between_frequent_restarts_stays_within_its_budget` in `tests/sensor/test_power_cycles.py`
is expected to fail.
