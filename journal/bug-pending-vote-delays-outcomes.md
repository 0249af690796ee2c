# A pending vote of a damaged round delays later outcomes

**Found by** an independent test of the fix for [damaged rounds](bug-damaged-round-ends-votes-as-unknown.md). No release has it.

**Symptom.** A round's entry is damaged on two cloud nodes, and the third is down. On real processes, sensors with a vote of that round
did not learn that a later vote was lost, although the log had it. With 552 such sensors in a district, none learned that its later vote was late.
Every outcome arrived, and was right, once the third node returned. In a simulation, the gateway also logs no later outcome
while the log has no new entry, or while its batch holds only such votes.

**Cause.** A sensor asks only for the oldest of its pending votes. A gateway sends its oldest 512 pending votes, and sends no further batch before the receipt.

**Open.** No fix was tried: it changes the order of both queues. Undoing the earlier fix is worse, since those votes then never get an outcome.
Starting the third node ends the wait. If its disk is empty, the votes of the damaged round become `unknown`.

**Tests.** `test_sensor_learns_outcomes_behind_a_damaged_round` and `test_gateway_logs_outcomes_behind_a_damaged_round` are expected to fail.
