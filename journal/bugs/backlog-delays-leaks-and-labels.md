# Leaks and labels waited for a backlog

**Found by** a run on separate machines.

**Symptom.** After a restore, leaks were listed up to 239 s late, 84 wakes lacked their labels, and about 145 batches had not arrived at the end.

**Cause.** A busy cloud node looked like a slow line, and uploads and derivations were served in order.

**Fix.** See [the design](../report-backlog.md). Reports that overtake are sent twice.

**Test.** `test_labels_overtake_a_backlog`, `tests/reports/test_upload_backlog.py`, `tests/field/test_update_priorities.py`.
