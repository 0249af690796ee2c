# Large records wait for a backlog's results

**Found by** an independent test of the [second design of the shares](../report-shares.md#the-second-design), which had caused it.

**Symptom.** Behind a gateway's backlog and a label import, the leaks of ten large records were listed one per 5 s: the last after 51 and 59 s, against 17 and 20 s before.

**Cause.** Beside a backlog only one large record is with the workers, and its result queued behind up to seven jobs of small ones.

**Fix.** It overtakes them. The last of those leaks then took 14 s, and the last small record's 25 s (one run).

**Test.** `test_a_large_records_result_overtakes_those_of_a_backlog`.
