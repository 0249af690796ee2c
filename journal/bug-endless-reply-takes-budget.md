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

## The bound of 8 rounds

That fix bounded the delay in hours. With every sensor invited to rounds of 600 s, an endless reply kept a sensor from its honest gateway for 16
rounds. Complete replies of 20 kB were worse, at 26 rounds: they reset the allowance, and pacing then stretched the wakes before each cross-check.
A forged usage filled the ledger of a `--once` sensor at every start.

**Fix.** The ledger also keeps its charges by gateway. Once one has caused half of the budget and the other has not, a fetch or vote moves to the other,
even in the middle of a reply. The cross-check counts the delay that pacing adds, and follows a usage that fills a gateway's share. The longest
gap in 64 combinations of reply size, sleep, liar and mode is now 7 rounds.

**Exceptions.** A budget whose half cannot carry a version and a release keeps the allowance alone. So does a download that has run out of budget for
half a budget, such as thousands of labels, since only one gateway may hold it; its first hour can be wasted. Pacing after half a budget can last 40
minutes, which is more than 8 rounds if they are shorter than 5 minutes.

**Rejected.** A limit on a reply's size: honest labels can take 50 kB, and a liar can waste as much with small or missing blocks. Exempting
cross-checks from pacing: a sensor with a scarce budget would then never be paced.

**Cost.** A sensor that needs over half of its budget also uses its standby. If that one is down, each operation costs two more hellos. Since neither
gateway then meters all of its traffic, a restored sensor asks both for its usage.

**Tests.** `test_a_gateway_that_wastes_airtime_keeps_a_sensor_from_the_other_for_at_most_8_rounds` and the two after it, and
`test_a_gateway_that_forges_the_usage_at_every_start_is_checked_at_the_next_contact`.
