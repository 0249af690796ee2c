# Each immediate command restarts the wait after a large change

**Found by** an independent test of [that wait](import-invites-sleeping-sensors.md), which introduced it.

**Symptom.** On real processes with a longest sleep of 96 s, 25 of 60 sensors were revoked, and then one more every 60 s, all with `--now`. No round committed in 240 s.
Without the large revocation, 29 rounds committed in the first 60 s.

**Cause.** If a command ends a waiting round, `_plan_open_round` gives the next one the whole `wait_s` again.

**Fix.** The optional field `OpenRound.keeps_deadline` marks such a wait, and the next round inherits only its remainder. A leader whose wall clock is ahead then shortens it.

**Cost.** After six immediate commands in one wait, the next four rounds counted 47 of 64 and 29 of 48 invitations in two runs, against 51 of 51 with the restarted wait,
and 31 of 56 without any wait. Waiting one more period was worse in the simulator.

**Test.** `test_small_revocations_do_not_restart_the_wait`.
