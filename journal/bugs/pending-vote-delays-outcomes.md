# A pending vote of a damaged round delays later outcomes

**Found by** an independent test of the fix for [damaged rounds](damaged-round-ends-votes-as-unknown.md). No release has it.

**Symptom.** A round's entry is damaged on two cloud nodes, and the third is down. On real processes, sensors with a vote of that round
did not learn that a later vote was lost, although the log had it. With 552 such sensors in a district, none learned that its later vote was late.
Every outcome arrived, and was right, once the third node returned. In a simulation, the gateway also logged no later outcome
while the log had no new entry, or while its batch held only such votes.

**Cause.** A sensor asked only for the oldest of its pending votes. A gateway sent its oldest 512 pending votes, and no further batch before the receipt, which came only with an entry.

**Fix.** The leader answers a batch of only such votes with an empty receipt. The gateway defers each round that a receipt omits: it sends its other votes first, and
one vote of that round with each batch, or every 5 s. A sensor declares up to 4 pending votes in turn, also a revoked one. No message format changes.

**Rejected.** Rotating the whole queue would repeat 512 votes four times a second on a slow line. Undoing the earlier fix would leave those votes without an outcome.
A sensor that rotates all 8 asks for its oldest too late: in 100 simulated runs with a log up to 7.5 rounds slow, it recorded 190 outcomes as `unknown` instead of 30. With 4, no run was worse.

**Over 4 pending votes.** Such a sensor asks for its oldest until that was pending 8 times in a row, and then takes turns again. If the log is only slow and the sensor votes
in each wake, the oldest is evicted by then anyway. With 40 late votes and a log 0.5 to 9 rounds slow, the numbers of outcomes and of `unknown` ones are the same as without that rule.
Alternating between the oldest and the others from the start needs no counter, but it needs a ninth slot, and delivered outcomes one wake later in 5 of those 18 runs.

**Tests.** `test_gateway_logs_outcomes_behind_a_damaged_round` and `test_gateway_retries_one_vote_of_a_damaged_round_until_all_have_outcomes`.
For the sensor, `test_sensor_learns_outcomes_behind_a_damaged_round` and `test_revoked_sensor_learns_outcomes_behind_a_damaged_round`.
`test_sensor_learns_many_outcomes_behind_a_damaged_round` has over 4.
