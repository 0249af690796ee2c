# The round after a long pause did not wait for its sensors

**Found by** an independent test of the operator's tools, which found no code for the documented wait.

**Symptom.** With 400 sensors and a cohort of 40, the round after a pause of 150 periods was delayed 13 times, invited 133 sensors and closed with 72. Attackers never sleep, so they can have up to a third of such a round.

**Cause.** In a pause, a sensor checks back at an eighth of the pause so far. Only the turnout rule held the next round open.

**Fix.** A version that ends a paused or resumed round waits an eighth of the time since that round's deadline, at most the longest sleep. The same rounds then had all of their sensors, and no delay. A pause of under eight periods adds nothing.

The first version measured the pause on the leader's clock. In 5 of 1,200 seeded schedules with broadcasts, a step of that clock caused a whole longest sleep of waiting. The entries' times now limit it.

**Remaining.** A command that discards an open round's votes invites those voters again while they sleep. After a rollback in a pause of 60 periods, the next three rounds had 17 of 48, 36 of 54 and 49 of 59 sensors. The turnout rule bounds that.

**Test.** `tests/cloud/test_wait_after_pause.py`.
