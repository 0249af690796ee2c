# A few pauses or one disk stall delayed a later failover

**Found by** an independent test of the fix for [slow disks](slow-disks-cause-elections.md). No release has it.

**Symptom.** On real processes, a hung leader was replaced after 6 to 8 s, against 0.7 s, if it had been paused a few times in the last minute,
or if one entry's syncs had taken 3 s. The latter lasts for 16 entries, which can be 16 hours. Restarts, an import of 1,000,000 labels and a backup had no effect.

**Cause.** Two syncs or four stalls could raise a node's timeout to 12 s. Each peer also multiplied it by the ratio of its own back-off to that node's.

**Fix.** So few samples raise the timeout to at most 3 times the configured one. A longer one needs 8 of the last 32 syncs, or 8 stalls in 400 ticks.
A peer takes the maximum of the announced timeout and its back-off. The same faults then left failovers of 2.3 to 2.4 s.

**Cost.** Stalls of over 2.25 s cause elections until that many have occurred. Those elections' syncs count too: a second stall of the disks, 70 s after the first,
left a failover of 6.1 s. A cluster on one core with 10 busy loops had 31 ballots in 160 s, against 12 and 20 without this limit; all came in the first minute.

**Failed attempt.** Requiring 16 stalls left 42 and 49 ballots on that core, spread over two minutes.

**Tests.** `test_failover_takes_3_s_after_a_few_long_pauses`, and the three tests after it in `tests/consensus/test_election.py`.

**Open.** After nine pauses of 4 s in a minute, a failover took 7.8 s on real processes, against 0.9 s with a fixed timeout.
`test_failover_takes_3_s_after_nine_long_pauses` is expected to fail.

A later review built nothing. If the nodes stall in turn, a follower gets the same inputs from a tenth stall of 4 s as from a hang, until that stall ends. The hang needs an election within 3 s,
and a cluster that stalls for good must come to have none. Ignoring stalls that all nodes share would pass this test, whose pauses are simultaneous, but not help nodes that stall in turn.
