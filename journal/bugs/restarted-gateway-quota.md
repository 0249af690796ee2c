# A restarted gateway refused a sensor's reports

**Found by** an independent test of the core.

**Symptom.** With one cloud node up, a sensor with 512 queued reports raised no alarm, although all three nodes had them.

**Cause.** The gateway kept the cloud nodes' positions only in memory.

**Fix.** It stores them, at most once a second.

**Test.** `test_a_restarted_gateway_knows_which_reports_the_cloud_has`.
