# A jump of the simulator's clock shifts a gateway's deadline

**Found by** a test of the first contact, whose round 2 was delayed by six periods. The bug was only in the simulator.

**Symptom.** Sensors that voted in round 1 slept 606 s too long.

**Cause.** After a version, the leader measures its lines by repeating the update, which has the deadline as a duration. The simulator did not wait for that before it ran the periods of a long round. An update that
was built at 0 s arrived at 606 s, so the gateways' deadline was late by that jump. The leader corrects the deadline after a slow update, but it times updates by the network's clock, which does not jump. Load made the race likely.

**Fix.** Before the first reports, and before any round of two periods or more, the simulator has the leader prepare the round, and waits until its updates are confirmed.

**Test.** `test_sensors_that_abstain_at_first_contact_vote_in_round_1`. On a loaded machine, it failed in 6 of 6 runs before the fix, and in none of 6 after it.
