# A shorter poll interval makes the cloud forget the longer sleeps

**Found by** an independent test of the [early start](../early-start.md), which introduced the case of an idle fleet. The cases of a running schedule and of a restore are older, and were found by reading the code.

**Symptom.** On real processes with 1,200 sensors, `configure --poll-interval-s` shortened the interval from 80 s to 20 s on an idle fleet. After a label import and `retrain`, round 1 closed after 27 s, with 64% of the honest sensors asleep.
Without the `configure`, it lasted 92 s, and all had woken.

**Cause.** Every wait took the longest sleep from the current plan. Only `OpenRound.wait_s` remembered an earlier plan, and only on an idle fleet. The early start reduced that field to the candidates' sleep.

**Fix.** The optional field `OpenRound.earlier_sleep_s` counts down the sleeps of earlier plans, in idle and training versions alike, and every wait uses the larger of the two. It compares the plans, so the cause of the change does not matter.
A restore starts it from the median of the gateways' plans, which `GatewayState.max_sleep_s` reports. A shorter sleep for the candidates counts as added candidates, because tomorrow's may already have their wake.

**Rejected.** Ignoring the candidates' wait in any version with a shorter sleep is simpler. But it covers neither a running schedule nor a restore, and where the interval follows the fleet's size, one revocation would cost the early start for a whole sleep.

**Two more places had the mistake.** A gateway reported only its current plan, so a restore missed an interval that was lengthened and shortened again after the backup. It now stores and counts down the earlier sleep too.
The timers of stages and of a rollout's alarm rule followed the current plan, and so took sleeping sensors for absent ones. They now use the longest sleep at their own start.

**Tests.** `tests/cloud/test_shortened_sleeps.py`, and the two that `-k sleeps_of_a_longer_interval` selects.

The test of stages on real processes had relied on the bug: it shortened the interval from 88 s to 4 s, and expected `retrain` to end within a minute. Its setup now lets the old interval pass. Its limits are unchanged.
