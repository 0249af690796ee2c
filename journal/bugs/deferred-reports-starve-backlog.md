# Deferred reports of small records starve a backlog

**Found by** an independent test of the [second design of the shares](../report-shares.md#the-second-design), which had caused it. Another one found that the first fix had not cured it.

**Symptom.** While 984 of 10,000 sensors reported beyond their shares, the labels of 3,000 others were not derived for 134 s.

**First cause and fix.** A step served either the queues of large records or the backlog, and the former yield only once they have a job. The turn of a small record with deferred reports submits none.
A step now serves both. This entry then claimed steady progress, which was wrong: the independent rerun derived none of the labels in 140 s.

**Remaining causes.**

- About 90 of the flooding sensors were suspect. Their new reports had strict priority over the workers' results, so eight finished jobs blocked the pool.
- Each of their records of 1,600 batches took a step, and the pause for queued uploads followed. That queue drained at three sensors a second, and a real leak waited in it.
- The backlog's queues took turns by sensor. A flooding sensor's result is usually outdated and is computed again on the event loop, so a step derived only one other sensor.
- Urgent sensors had strict priority over routine ones, which the flood could therefore starve too.

**Fix.** As the third in this scheduler, it replaces the priorities by one invariant: every non-empty queue is served within a bounded number of steps, whatever the others hold.

- A step has one budget for new suspect reports, and another for the backlog.
- The backlog's queues take turns in a fixed cycle, and a turn is a whole budget or job. Routine sensors get one turn for every four of the urgent ones.
- New suspect reports suspend the pause for uploads.

Only taking the results in every step was not built, since it leaves the other three causes. The changes were not measured singly.

| On 8 shared cores | Before the workers existed | First fix | Now |
|---|---|---|---|
| The 3,000 sensors' labels | 47% after 104 s | None after 140 s | All after 26 s, and after 9 s in a second run with less other load |
| Five new leaks during the flood, until each is listed | Not measured | 4 to 15 s | 3 to 4 s |

**Cost.** A step can spend two budgets, and so take twice as long. Beside a routine backlog, the urgent sensors get four fifths of the turns instead of all, and so a restarted node can be ready a quarter later.
While new suspect reports are queued, uploads get less of the event loop. These follow from the design, and were not measured.

**Tests.** `test_deferred_reports_of_small_records_starve_no_backlog`, and `tests/field/test_update_fairness.py`, which floods random sets of queues. Before the fix, 16 of its 24 seeds failed.
