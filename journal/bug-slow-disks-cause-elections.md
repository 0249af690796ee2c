# Slow cloud disks caused an election for most entries

**Found by** an independent test that records clients' requests under load.

**Symptom.** With an `fsync` of 0 to 1.4 s on the cloud nodes and no other fault, 110 s had 22 ballots, and two thirds of the reads failed.
`status` said `stalled` in 41 of 44 answers. No entry or vote was lost. A cluster on one overloaded core had no election.

**Cause.** A node sends no status during a sync, so its peers took it for failed. The timeout doubles with each ballot that commits
nothing, but each new leader committed an entry, which reset it.

**Fix.** Each node times the syncs of its promises and entries. If twice the second longest of the last 32 exceeds the timeout, it
announces a longer status interval, which its peers already honor, up to 16 timeouts. The longest is ignored, since a pause can be its cause.
A leader reports a missing second copy only after its peers' timeout. No format changes. The same run then had 3 ballots.

**Rejected by reasoning.** Keeping the back-off after a commit slows every failover that follows two others. Timing all stalls of the
event loop does so after two pauses.

**Cost.** After two syncs of over 0.375 s, that node's silent failure takes up to 12 s to detect, for the next 16 entries. A leader
whose syncs become slow gradually is no longer replaced for that.

**Tests.** `test_cluster_with_slow_disks_settles_and_recovers_its_timeout`, and `test_one_long_sync_does_not_delay_a_failover` for the opposite case.
