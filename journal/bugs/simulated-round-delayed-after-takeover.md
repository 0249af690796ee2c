# A simulated round was delayed after a takeover (open)

**Found by** one run of the tests on an overloaded machine. Three more runs passed.

**Symptom.** In `test_default_network_commits_the_same_masks_under_faults`, the leader that replaced a paused one delayed the round by exactly one period, so more votes counted than without faults. No vote was lost.

**Probable cause,** from the logs. A gateway tells the followers its deadline only after the round's preparation. The simulated round lasted 0.3 s, so the pause could precede most preparations,
and a leader that knows too few deadlines starts a whole round. Real rounds last minutes. That code is as in 0.4.0.

**Not fixed.** The simulator could wait for every gateway's preparation before it advances the clock to the deadline.
