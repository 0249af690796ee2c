# No round closes if the collection outlasts the period and one gateway is fast

**Found by** an independent test of the core, from reading, and reproduced by a second one. 0.2.0 has it too.

**Symptom.** With a period of 2 s, and four of five gateways at 20 kbit/s and a round trip of 3.2 s, one round reached attempt 62. With all five that slow, rounds closed.

**Cause.** The fast report starts the stall timer. The stall delays the round to a new deadline, and each deadline of a delayed round restarted the collection, before the slow reports arrived.

**Fix.** While a collection awaits gateways that its quorum needs, or has its quorum, only the 1st, 2nd, 4th, 8th and so on of such deadlines restart it. The others only delay the round again.

**Rejected by reasoning.** Without any restart, a lost request would stall the round for good. Without the condition, one gateway that never answers would keep the others from being asked again.

**Cost.** If over 40% of the gateways keep their sessions and lose their requests for some time, the next request can take as long again. Votes that arrive after their gateway's report are late.

**Tests.** `test_round_closes_if_its_collection_outlasts_the_period`, `test_collection_restarts_if_connected_gateways_drop_its_requests`.
