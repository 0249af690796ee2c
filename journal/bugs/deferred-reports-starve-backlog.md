# Deferred reports of small records starve a backlog

**Found by** an independent test of the [second design of the shares](../report-shares.md#the-second-design), which had caused it.

**Symptom.** While 984 of 10,000 sensors reported beyond their shares, the labels of 3,000 others were not derived for 134 s.

**Cause.** A step served either the queues of large records or the backlog, and the former yield only once they have a job. The turn of a small record with deferred reports submits none.

**Fix.** A step serves both. The same flood then delayed the last of those labels by 102 s on saturated cores, with steady progress. The first design had derived 71% after 100 s.

**Test.** `test_deferred_reports_of_small_records_starve_no_backlog`.
