# A restored schedule ran without the sleeping sensors

**Found by** an independent test of the operator's tools.

**Symptom.** A backup from the middle of a schedule was restored after a disk loss, when the fleet had finished it. The remaining rounds and the release came from 6 of 12 sensors. Attackers never sleep, so their share rises.

**Cause.** The wait was planned from the backup's version, which was training. The sensors' wakes came from the lost log.

**Fix.** The restore takes the fleet's position from the gateways. It waits for the longest sleep if most hold no round, or if the lost rounds had brought the fleet so near the end that some sensors had no further invitation.
Waiting after every restore would be simpler, and would cost up to 12 hours also where [the position can be resumed](../recovery-ballot.md).

**The first version also waited** whenever the gateways held another cohort, or had lost their disks. 21 of 1,000 seeded schedules then missed their limit of 90 s for the next round, with a longest sleep of 96 s. Gateways now report their step, and wiped ones are ignored while others remain.

**Two further cases.** A later test lost the disks while a `retrain` still waited for the idle fleet. Gateways now report the time that their round has left, and the restored round inherits the longest, up to the longest sleep.
A test of this fix showed that the median let an outdated gateway outvote the only current one, and that a late restore repeated a wait which had passed. The leader now counts the time down.
It ignores a time that no round can have, since a restarted gateway with a wrong clock then made schedules 2826 and 3425 wait.
They first reported the deadline itself. A leader whose clock was behind then waited needlessly, which two seeded schedules showed (2268, and 696 with `--review`).
If only the fleet or only the backup is in the review, the schedule waits one longest sleep. Without that, 27 of 54 invited sensors voted in the first three rounds, and 40 of 44 do now.

If all gateways are wiped too, nothing shows whether the fleet is awake, so the schedule waits one longest sleep.

**Test.** `test_a_restored_schedule_waits_for_the_sensors_that_had_no_further_invitation`, `keeps_the_wait_of_a_lost_retrain`, `gateways_are_wiped_too`, `clock_is_behind_adds_no_wait` and `the_lost_review_sent_to_sleep`.
