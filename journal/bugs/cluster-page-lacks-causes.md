# The cluster page lacked the duty cycle, and the causes of its warnings

**Found by** an independent test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| No measured duty cycle | Only `status` printed it | A gauge has the busiest gateway against its limit |
| The warning of a partial count named no gateway | The status had only their number | `partial_gateways` has the first ten, and the warning has the remedy |
| After a revocation in an open round, the active sensors differed from the districts' sum | One counts the round's fleet, and the other the next | The page says so while a change is pending, as `status` does |
| An overdue stage had no advice | Advice came only from the faults of nodes | It has its own, unless a node's fault has some |
| An overdue stage came last in the reason for `degraded` | It was appended like a node's fault | It comes first, unless the round has stalled |
| report.html cut the last row of its promises | Every table scrolled beyond 262 px | That table has no such limit |

**Cost.** Up to ten integers in each status.

**Test.** `tests/cloud/dashboard/test_cluster_page.py`, whose five cases fail without the fix, and `test_report.py` for the promises.
