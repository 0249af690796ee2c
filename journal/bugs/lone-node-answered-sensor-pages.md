# A node without a quorum answered with an old page of a sensor

**Found by** an independent test of the core.

**Symptom.** `sensors show` lacked an acknowledged revocation, and a revoked operator got the page.

**Cause.** The route shared the exception of the alarm list, although it shows the log's state.

**Fix.** It passes the read barrier.

**Cost.** Without a quorum, `sensors show` and the dashboard's page of a sensor are unavailable. The alarms and their events remain.

**Test.** `test_only_the_status_and_the_alarms_are_read_without_a_quorum`.
