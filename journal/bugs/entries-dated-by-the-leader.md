# The leader's own clock dated releases and schedules

**Found by** two independent tests of the core.

**Symptom.** With a leader 10 days behind, `evaluate` counted the 30 clips that had trained the release, and an unattended schedule started early.

**Cause.** Entries had the leader's wall clock, and the evaluation and the interval compared that with the cluster's time.

**Fix.** An entry has the cluster's time if the leader's differs by over a minute, and a schedule starts at its entry's time. Deadlines keep the leader's clock.

**Test.** `test_entries_and_a_retrain_have_the_clusters_time_and_not_the_leaders`.
