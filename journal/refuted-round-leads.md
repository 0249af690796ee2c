# Suspected faults of the rounds that break no promise

The first two were measured in the deterministic cluster, with five gateways, and sensors that miss 40% of their wakes and then retry a period later.

**A rollback makes the next round hang.** It discards votes whose sensors then sleep. In 24 rollbacks late in a round, with cohorts of 40 of 200 and 30 of 400 sensors,
the next round had votes from 35 to 67% of its invited, against 45 to 75% otherwise. One was delayed, by one period. The turnout rule and the
extended cohort bound the effect.

**A command that ends a waking round restarts its whole wait.** It does, as [the operations page](../docs/operations.md#configure) says, and it has to ask every sensor
again, since their votes are late. With a rollback at 90% of the wait, the restarted round had all of its invited sensors. A variant that kept the old deadline
lacked even a third at that deadline, and closed a period later with 67% (one run each). That is 169 s sooner in a wait of 192 s, but the wait exists
so that attackers, who never sleep, do not weigh more in this round. So the restart stays.

**Preparing a round blocks the leader.** `prepare_round` takes 0.19 to 0.24 s of CPU, with 400 trusted clips as with 10,000, against an election timeout of 0.75 s.
A machine that needs longer than the timeout changes its leader, but loses no round and no vote:
`test_rounds_commit_although_each_preparation_outlasts_the_election_timeout`.

**The replicas were unequal at the end of one overloaded run.** The last entry had reached the three nodes within 13 ms, and the checker also reports a log that is a strict prefix of
another. So a node was probably stopped before it learned of the last commit. The supervisor now stops the cloud nodes 3 s after the gateways. The run did not repeat.
