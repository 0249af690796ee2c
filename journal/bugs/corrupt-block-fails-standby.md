# One corrupt block from a lying primary kept a sensor from its standby

**Found by** an independent test of the gateways and sensors.

**Symptom.** A mock primary sent a corrupt first block under the true ETag, and then 5.03. All 14 wakes ended `unreachable`, also four that were a day apart.
The sensor got no release, although its standby was honest. Its status did not reach the standby either, since a resumed request has none.

**Cause.** The standby resumed the download, and the sensor refused the result and counted that as the standby's failure. The next wake began at the primary again.
No update check runs in an outage, and the daily cross-check suspects the last gateway that gave a complete reply, which was the standby.

**Fix.** If a download with another gateway's blocks is refused, the operation starts again at the same gateway. Comparing the data with the ETag would not do: it has only 32 bits.
A search in memory, over liars with fixed policies for blocks, votes and queries, found a late release in 11 of 300 cases before, and in none of 600 after.

**Cost.** Such a liar wastes one download per failback.

**Test.** `test_a_corrupt_first_block_under_the_true_etag_does_not_fail_the_standby`.
