# A gateway with an old disk takes a restore's older release

**Found by** the fault simulation, in seed 13014019. It has not been shown on real processes.

**Symptom.** A gateway holds release 2. Its disk returns to an earlier state, all cloud disks are lost, and a backup with release 1 is restored.
The gateway then holds release 1, against P2, until the log adopts release 2 from another gateway 41 ms later. No sensor took release 1, and the schedule passes every other check.

**Cause.** The log first adopted release 1 from a gateway with an old disk. The first analysis blamed the backup's release, which could do the same during a rollback.

**Fix.** See [incarnations](../incarnations.md#the-fleets-release).

**Test.** `test_gateway_with_an_old_disk_takes_no_older_release`.
