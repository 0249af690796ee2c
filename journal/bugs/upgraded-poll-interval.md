# An idle cluster kept the poll interval of 0.3.0

**Found by** the developers of 0.4.0, who listed it as a known issue.

**Symptom.** That interval has no room for a failover, so a release that was waiting at the upgrade could be late if a gateway failed.

**Cause.** The plan changes only with a version. The digest of its inputs differs from that of 0.3.0, so any version plans again, but an idle cluster publishes none.

**Fix.** The leader of an idle cluster publishes the same mask once more, if a new plan has a longer poll interval.
Changing the plan in the migration was rejected by reasoning: the version's signed limit on sleeps would contradict it.

**Cost.** One version number, once. A cluster whose interval suffices publishes nothing.

**Test.** `test_an_idle_cluster_plans_again_only_if_its_poll_interval_is_too_short`. It writes such a plan into a running log, since the stored cluster of 0.3.0 is small and in mid-schedule.
