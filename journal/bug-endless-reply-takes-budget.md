# A gateway with an endless reply took the whole budget

**Found by** the property test of lies and outages, and by an independent test of the sensors and votes.

**Symptom.** Every wake ended over budget at the lying gateway. The other one got no datagram, so neither alarms nor releases passed. A wake
without budget also used up the daily cross-check.

**Cause.** Running out of budget was nobody's failure, and the cross-check counted from its start.

**Fix.** The sensor stays with the gateway at which the budget ran out, up to an allowance of about 1.6 hours' budget without a complete reply.
The other gateway then gets twice that, up to 16 times. A cross-check is a stored suspicion, which lasts until a reply is complete.

**Failed attempts.** Ending the cross-check after any datagram left the honest gateway the remainder of one wake's budget, too little for a release.
An allowance of one byte per weight broke honest downloads at 0.5 s per hour, where each block needs its own session. Changing the gateway in every
wake would discard each partial download.

**Tests.** `test_after_any_lies_and_outages_a_release_arrives_in_time_and_the_budget_holds`, and `test_a_wake_without_budget_does_not_use_up_the_cross_check`.

A gateway could also send small blocks slowly enough to stay within the budget, for weeks. An operation now leaves a gateway after an hour
(`test_a_gateway_that_sends_blocks_slowly_is_left_after_an_hour`).
