# A sensor whose whole disk was restored spent its budget again

**Found by** a code review.

**Symptom.** With the start marker restored too, each restore gave the sensor a whole new budget, and it could accept a version before one that it had seen.

**Cause.** After the restore, no byte on the device differs from one that was switched off since the copy.

**Fix, in part.** At each start the sensor asks for the bytes that its gateway has metered in the last hour, and charges what its ledger lacks. A sensor
that spends all it can stays within 30 s after three restores in one hour, where it used nearly 30 s more for each.

**Why no fix is complete.** A sensor's first datagram after a boot depends only on its disk, its clocks and random numbers, and a restore changes none of
what it can check. So it sends that datagram exactly when a device that was merely off would, before any gateway can tell it anything. If a device
sends within t seconds of its boot, 3600 / t restores per hour cost that many first exchanges, whatever the protocol. One of 0.15 s, the smallest, fits 30 s only with
t = 18 s, and leaves nothing for votes; with a tenth of the budget for it, every `--once` wake would idle for 3 minutes. A gateway's silence does not help, since the sensor then retries.

For versions, take two histories with the same disk and one gateway down. In one the sensor has seen a later version since the copy, and in the other not.
The remaining gateway, lagging or lying, behaves the same in both. The sensor must accept its version in the second, or no failover would work, so it
does in the first. Both need storage that a restore does not reach, which is what `start_marker_directory` is for. An honest gateway can lag
only until it has had no leader for a period, or up to its round's deadline.

**Rejected.** Refusing such a sensor at the gateway: it does not know the sensor's own `seconds_per_hour`, and its refusals cost airtime too.

**Cost.** A new request flag and section, about 5 bytes per start. A gateway of 0.2.0 [refuses that flag](usage-flag-at-old-gateway.md).

**Tests.** `tests/sensor/test_restored_disk.py`, with two expected failures for what remains.
