# One forged period disconnected a sensor for good

**Found by** an independent test of the gateways and sensors.

**Symptom.** After one reply with a period of 1/128 s, no wake succeeded, even at honest gateways.

**Cause.** The unsigned period was stored, and a quarter of it limited every timeout. It also set the scan interval.

**Fix.** Timeouts, the scan interval and the pacing use the longest period so far, which starts at the enrolled one. A gateway can only raise
it, and the defaults bound that. A stored forged period is therefore harmless after the upgrade. Over budget, the next wake comes after 1 to 61
minutes whatever the retry interval.

**Rejected.** A lower bound from the signed sleep limit: an uninvited sensor holds an old version, so the bound would refuse a period that
`configure` has shortened.

**Cost.** After `configure` shortens the period, timeouts stay as they were.

**Tests.** `test_a_sensor_that_stored_a_forged_period_recovers_after_the_upgrade`, and the property test in `tests/sensor/test_reconnection.py`,
which draws extreme values for every field of the header.
