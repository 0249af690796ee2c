# A silent gateway held a pass without votes for 10 s

**Found by** the independent check of the promises, as one stall of 9 s.

**Cause.** One timer both asked the standbys and delayed the round. After only empty answers it ran for a session's timeout, because a short answer says little about the time of a whole report.

**Fix.** The standbys are asked after `report_timeout_s`, as in a pass with votes, unless the backhaul is slow. Only the round's delay still waits for the longer time.
Shortening the one timer was rejected by reasoning: a report with votes that takes longer would then delay the round by a period.

**Cost.** A second request for each district that has not answered by then.

**Tests.** `test_a_silent_gateway_is_replaced_by_its_standby_in_a_pass_without_votes`, and the test after it.
