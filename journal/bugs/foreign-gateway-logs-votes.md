# A gateway could log votes of any district

**Found by** a review of the code, and confirmed by an independent test of sensors and gateways.

**Symptom.** With one gateway's key, `votes` could be made to show `lost` for a sensor of another district that had never voted.

**Cause.** The leader ignored who had sent a batch of uncounted votes.

**Fix.** It logs only those of the sender's sensors. The current districts alone are not enough for that check: after `districts assign` or `sensors move`,
the former gateway still reports the votes that it held. Those commands therefore record what each gateway loses, in the part `former_assignments`.

**Cost.** The part grows by a few bytes for each gateway that leaves a district, and by 4 for each moved sensor and gateway. Changes from before the upgrade
are not in it, so an outcome that a former gateway still holds at the upgrade is logged only when its sensor declares the vote.

**Test.** `test_gateway_cannot_log_a_vote_of_another_district` and `test_every_gateway_that_served_a_sensor_may_log_that_rounds_vote`.
