# A forward step of the cloud clocks ends a rollout's wait

**Found by** an independent test of [the logged start of a rollout](leader-clock-skips-rollout-wait.md), which introduced it.

**Symptom.** On real processes, the cloud nodes' wall clocks stepped forward by 4 days after a release. New alarms no longer waited, although 1 of 6 sensors had reported. Without the step they waited.

**Cause.** `_compute_rollout_age_s` subtracted `rollout_start_s` from the median clock at each call and took the higher age, so the step overrode the monotonic clock.

**Fix.** A node converts `rollout_start_s` to its monotonic clock in the 90 s after it learns it. A step within those, or before a restarted node first leads, still ends the wait early.

**Test.** `test_a_step_of_all_clocks_keeps_the_wait_for_first_statuses`.
`test_a_step_before_a_restarted_node_leads_keeps_the_rollout_wait` shows the restarted node, and is expected to fail.
