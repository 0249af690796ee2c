# Power cuts during an outage silenced a sensor

**Found by** the design of the [ledger](../airtime-ledger.md), and reproduced by an independent test of the sensors and votes.

**Symptom.** A device that cut the power after 30 s filled its ledger in an outage, and sent nothing afterwards. With a dead primary it never reached its standby.

**Cause.** Only running time drains the ledger without a gateway, and a wake pays for its probes at its end. Running time was saved once a minute. The
failover came after all attempts.

**Fix.** After two such wakes, and with half of the budget used, a probe waits for a running time that grows as the ledger fills, so that it levels
out at about 83%. The ledger is saved every 2 s in the first minute. A gateway that was silent when the power was cut is tried last.

**Failed attempt.** Spacing probes after a single cut wake stopped a sensor in a fast reboot loop whose gateway was answering.

**Cost.** With 20 s of power per boot and the default budget, the sensor returns within 5 boots.

**Tests.** `test_a_device_that_cuts_the_power_during_its_wakes_returns_after_any_outage`, and the test after it.
