# A sensor whose fetch failed at both gateways skipped the round

**Found by** `test_gateway_wiped_with_votes_in_flight_loses_none`, during [the fix of the simulated gateway's time](simulated-gateway-time.md).

**Symptom.** The round of the fault counted 515 of 516 votes. One sensor's primary was down, and its four fetches at the standby all collided. It then slept until the next round, although over two minutes remained.
The collisions depend on the moment at which the gateway dies. Without the other fix, the test passed 6 of 6 runs, but its scenario and seed lost the same vote when a script ran them on a loaded machine.

**Cause.** After an unreachable wake, `schedule_vote_retry` adds one halfway to the last reply's deadline. After a failed fetch, that reply is of an earlier round, so its deadline has always passed.

**Fix.** The sensor extends that deadline by whole periods. It does so only at an outage's first wake, during training, and if its retry interval is one period. A gateway gives longer intervals to idle sensors.
The script then counted 516 votes in 4 of 4 runs, against 0 of 15 before.

**Cost.** An outage has one more wake, and reaches the wakes of one datagram per address a period earlier.

**Pacing cancelled it.** An independent test of the sensors found that a running sensor still skipped the round once a cross-check had opened its second session, from about round 7.
The reservations for eight lost replies exceed the pacer's burst, so the extra wake moved by a period. It is now exempt, like a vote's retry; the budget still binds it.
Of 10 sensors in memory, all then vote in that round, against none. Pacing makes 5 of them skip the next one.

**Test.** `test_a_sensor_whose_fetch_is_lost_at_both_gateways_still_votes_in_that_round`.
