# A restarted follower keeps a rollout's age from a wrong clock

**Found by** an independent test of [the sampled start of a rollout](clock-step-ends-rollout-wait.md), which introduced it.

**Symptom.** On real processes, the nodes restarted while their clocks were 4 days off, and a follower became the leader after the correction.
If the clocks had been ahead, new alarms no longer waited, although 1 of 6 sensors had reported. If behind, they still waited 4 days after the release.

**Cause.** `_logged_start_s` keeps the median clock's error from the 90 s after the restart.

**Fix.** A node that has not timed the release's commit converts `rollout_start_s` again when it first needs the age.

**Test.** `test_rollout_age_ignores_a_corrected_clock_error`.
