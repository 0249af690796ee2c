# 0.4.0 started on an upgraded state directory

**Found by** an independent test of upgrades. No release has it.

**Symptom.** The docs say that the earlier release cannot open an upgraded directory. It did, and would have ignored deferred reports and a pending restore.

**Cause.** The new state was in new tables and optional fields, so no table's format had risen.

**Fix.** One small table of each role has format 2, with unchanged rows. All six nodes of 0.4.0 then exit with status 4.

**Test.** `test_an_upgraded_store_has_a_format_that_0_4_0_refuses`.
