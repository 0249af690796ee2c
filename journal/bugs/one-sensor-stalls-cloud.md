# One sensor stalled all three cloud nodes

**Found by** a design review and an independent test of guards.

**Symptom.** A sensor with a full record delayed other districts' alarms by up to 25 s, and caused elections.

**Cause.** Each report cost its whole record, in the merge, the derivation and the gateway's conflict check.

**Fix.** Reports beyond a sensor's share wait, and are merged together ([design](../report-shares.md)). A sensor with a full record sees its reports up to 9 s later, and much later while thousands attack.

**Test.** `tests/reports/test_shares.py`, `test_a_report_reads_no_more_rows_than_it_has_batches`.
