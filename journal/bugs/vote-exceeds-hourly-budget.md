# A vote above the hourly budget was never sent

**Found by** a code review, and reproduced by an independent test of the sensors and votes.

**Symptom.** `init` accepted 1 s of radio per hour, and every wake then ended over budget, on a link without loss.

**Cause.** The plan compared plain airtime with the budget, but a sensor charges each datagram twice and reserves its replies. Each upload began at offset 0.

**Fix.** `init` and `configure` refuse a budget below 2.5 times a vote's wake. An upload continues after its last acknowledged block while its
session lasts, and a retry that the budget refused no longer ends the session.

**Rejected.** Keeping the blocks across sessions: the gateway could join those of two votes.

**Tests.** `test_a_vote_above_the_hourly_budget_continues_in_later_hours` and `test_a_budget_in_which_a_sensor_cannot_charge_a_vote_is_refused`.
