# A gateway with an old disk takes a restore's older release (open)

**Found by** the fault simulation, in seed 13014019. It has not been shown on real processes.

**Symptom.** A gateway holds release 2. Its disk returns to an earlier state, all cloud disks are lost, and a backup with release 1 is restored.
The gateway then holds release 1, against P2, until the log adopts release 2 from another gateway 41 ms later. No sensor took release 1, and the schedule passes every other check.

**Cause.** The restored log publishes the backup's release before it has adopted the fleet's. Only a gateway's stored release makes it refuse an older one.

**Fix.** Not attempted. The leader could withhold the backup's release while a connected gateway reports a discarded later one, but a lying gateway must not be able to prolong that.

**Test.** `test_gateway_with_an_old_disk_takes_no_older_release` is expected to fail.
