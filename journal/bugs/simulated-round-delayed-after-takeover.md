# A new leader delayed the round by the time that it had read a countdown late

**Found by** one run of the tests on an overloaded machine. 28 more runs passed.

**Symptom.** In `test_default_network_commits_the_same_masks_under_faults`, the leader that replaced a paused one delayed the round by exactly one period, so more votes counted than without faults. No vote was lost.

**Cause.** A gateway told the followers its deadline once per round, as the remaining time. A follower that read this late had a deadline that was late by as much, and adopted it when it took over.
In the simulator the clock jumps through a period, so a message that waits for a fraction of a second is a period late. On real machines, a paused follower or a stalled link has the same effect for its own duration.

**Wrong guess.** That the new leader knew too few deadlines. A gateway that has not told the followers does so before it answers their ballot.

**Reproduction.** Six round trips of 0 to 800 ms did not show it. Holding the gateways' states for 0.3, 0.45 or 0.6 s at the followers, in a patched copy, did each time: a delay of exactly 600 s, and 44 votes instead of 30.
With the fix, the same three runs counted 30. The failed run's logs were not available, so this is the same symptom, and not proof that it was that run's cause.

**Fix.** A gateway sends its current countdown before it answers the ballot of a node that is not its leader, if the last one is over 5 s old and that node has the log. A new leader thus has fresh ones from the 60% that elected it, and those include the median.

| Rejected by reasoning | Why |
|---|---|
| The simulator waits for the followers before each jump | It leaves the delay on real machines |
| A follower keeps its earliest reading | It has only one |
| The gateway sends its whole state again | A leader answers a state that names another leader with the whole update |

Sending it without those two conditions, which only save useless messages, changed the random draws of the deterministic simulation. Seed 3 with review rounds then had a restore after which two rounds each waited 99 s for sleeping sensors,
as designed, which exceeds that harness's 90 s. Any other change of the draws can produce such a schedule.

**Cost.** At most one short message per gateway and ballot.

**Test.** `test_a_successor_that_read_the_countdowns_late_does_not_delay_the_round`.
