# Slow disks or an overloaded processor caused an election for most entries

**Found by** an independent test that records clients' requests under load.

**Symptom.** With an `fsync` of 0 to 1.4 s on the cloud nodes and no other fault, 110 s had 22 ballots, and two thirds of the reads failed.
A cluster that shared one core with 14 busy loops had 122 ballots in 160 s, and half of its reads failed. No entry or vote was lost.

**Cause.** A node sends no status while its event loop is blocked, so its peers took it for failed. The timeout doubles with each ballot
that commits nothing, but each new leader committed an entry, which reset it.

**Fix.** Each node times the syncs of its promises and entries, and the delays of its ticks. It takes the second longest of the last 32 syncs,
or the fourth longest delay of the last minute, since pauses can cause the longer ones. If twice that exceeds the timeout, it announces a
longer status interval, which its peers already honor, up to 16 timeouts. A leader reports a missing second copy only after its peers'
timeout. No format changes. The slow disks then had 3 ballots. The shared core had 15, all in the first 40 s, and 11% of its reads failed.

**Failed attempt.** Timing only the syncs left 60 ballots in one schedule on an overloaded machine.

**Rejected by reasoning.** Keeping the back-off after a commit slows every failover that follows two others. Timing only the ticks forgets
a slow disk between two rounds.

**Cost.** After two syncs of over 0.375 s, that node's silent failure takes up to 2.25 s to detect, for the next 16 entries. Four such stalls
have that effect for a minute. [Eight of either](transient-stalls-delay-failover.md) raise the limit to 12 s. A leader that becomes slow gradually is no longer replaced for that.

**Tests.** `test_cluster_with_slow_disks_settles_and_recovers_its_timeout`, `test_cluster_whose_nodes_often_stall_settles_and_recovers_its_timeout`,
and `test_one_long_sync_does_not_delay_a_failover` for the opposite case.
