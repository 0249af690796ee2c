# An idle cluster keeps the back-off of its elections

**Found by** an independent test of the core. 0.2.0 has it too.

**Symptom.** With no commit in between, six pauses of the leader took 0.9, 0.9, 1.6, 3.0, 6.0 and 11.1 s to fail over. The timeout stayed that long until the next commit.

**Cause.** The timeout doubles with each ballot that commits nothing, and only a commit reset it. The leader of an idle or paused cluster, or of a long round, has nothing to commit.

**Fix.** Every 30 s each node resets it if the ballot is the same as at the last check, the log waits for nothing, and neither a round nor a release is due. After 65 quiet seconds
the sixth failover took 0.8 s. Failovers that follow each other within a minute still back off, since a node cannot tell them from overload.

**Rejected by reasoning.** A reset when a ballot becomes ready ends the back-off before the work that stalls the leader. A reset after a fixed time does the same on slow lines,
where each leader collects for minutes before it aggregates.

**Cost.** One timer per cloud node. An idle cluster whose leaders stall over a minute apart has an election for each stall.

**Tests.** `test_idle_cluster_returns_to_its_election_timeout`, and `test_delayed_round_keeps_the_longer_election_timeout` for the opposite case.
