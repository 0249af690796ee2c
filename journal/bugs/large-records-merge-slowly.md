# Large records merge at three sensors a second

**Found by** an independent test of the [sensors' shares](../report-shares.md), which had caused it.

**Symptom.** With eight or more reported clips a night, a new leak was listed minutes or hours late, also on an idle node.

**Cause.** All records of over 2,048 facts together got a fixed 15% of the time, by an estimate of their cost.

**Fix.** Worker processes analyze them as fast as they can ([design](../report-shares.md#the-second-design)). Each of up to four takes about 55 MB while a backlog lasts.

**Tests.** `test_an_idle_node_merges_reports_for_large_records_promptly`, and the others in `tests/field/test_update_scheduler.py`.
