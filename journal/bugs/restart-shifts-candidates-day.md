# After a restart of all nodes, the gateways chose the candidates of a past day

**Found by** the developer of the [early start](../early-start.md). This entry was written from the commit f72f22c3. No release has the bug.

**Cause.** A gateway derived the day from an idle version's countdown, which a restart of all nodes resets. The leader used its own clock, so one wrong clock also selected other sensors.

**Fix.** Both take the day from the cluster's time.

**Tests.** `test_all_nodes_agree_on_the_candidates_after_they_restart_days_later` and `test_a_step_of_the_leaders_clock_alone_keeps_the_candidates`.
