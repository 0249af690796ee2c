# A restored schedule ran without the sleeping sensors

**Found by** an independent test of the operator's tools.

**Symptom.** A backup from the middle of a schedule was restored after a disk loss, when the fleet had finished it. The remaining rounds and the release came from 6 of 12 sensors. Attackers never sleep, so their share rises.

**Cause.** The wait was planned from the backup's version, which was training. The sensors' wakes came from the lost log.

**Fix.** The restore takes the fleet's position from the gateways. It waits for the longest sleep if most hold no round, or another cohort, or if the lost rounds had brought the fleet so near the end that some sensors had no further invitation.
Waiting after every restore would be simpler, and would cost up to 12 hours also where [the position can be resumed](../recovery-ballot.md).

**Cost.** A restore also waits if most gateways have lost their disks.

**Test.** `test_a_restored_schedule_waits_for_the_sensors_that_had_no_further_invitation`.
