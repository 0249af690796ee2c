# A sensor whose whole disk was restored spent its budget again

**Found by** a code review.

**Symptom.** With the start marker restored too, each restore gave the sensor a whole new budget, and it could accept a version before one that it had seen.

**Cause.** After the restore, no byte on the device differs from one that was switched off since the copy.

**Fix, in part.** At each start the sensor asks for the bytes that its gateway has metered in the last hour, and charges what its ledger lacks. A sensor
that spends all it can stays within 30 s after three restores in one hour, where it used nearly 30 s more for each.

**Why no fix is complete.** A device that was merely off must send, so a restored one does too, and enough restores in an hour exceed any budget by
their first exchanges. Silence for an hour after each boot would avoid that, and end `--once`. For versions, neither the restored sensor nor a lagging
gateway knows of the later one. Requiring both gateways after a boot would give up failover, and a liar could still block it.

**Rejected.** Refusing such a sensor at the gateway: it does not know the sensor's own `seconds_per_hour`, and its refusals cost airtime too.

**Cost.** A new request flag and section, about 5 bytes per start. Gateways must be upgraded before sensors.

**Tests.** `tests/sensor/test_restored_disk.py`, with two expected failures for what remains.
