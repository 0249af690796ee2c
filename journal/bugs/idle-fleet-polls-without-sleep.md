# An idle fleet polled without sleeping

**Found by** an independent test of the sensors. 0.4.0 has it too.

**Symptom.** After a schedule with review rounds, `rollback` to an earlier version, or a `configure` that moved the review's start past the finished step, gave every sensor a sleep of 0. One woke 532 times in 20 s, C sensors spent their budget, and `status` was healthy.

**Cause.** The version's step preceded the review, so gateways held a review plan. The rounds until that review were negative on a finished schedule, which counted as due.

**Fix.** A gateway ignores a review that is not ahead. That covers both triggers, whatever plan the cloud sends.

**Test.** `test_idle_sensors_keep_their_poll_interval_after_a_rollback_to_a_labelled_round`.
