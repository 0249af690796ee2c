# An override that also restored reused version numbers

**Found by** an independent test of the operator's tools, by reading. A test of the log then reproduced it.

**Symptom.** If the surviving gateways had missed the last entries, the restored log committed other entries at their indexes. A sensor
could hold one of those version numbers already, and would ignore the new version and release.

**Cause.** A restore continues above the highest witnessed index. That is safe only with a quorum of all witnesses, which an override gives up.

**Fix.** Without that quorum the restore skips 2^20 further indexes. No clock can be trusted to bound the lost entries, and this many take 12 days at a
period of 1 s, or years at the default. Version numbers then have seven digits, which costs two bytes wherever a sensor sends one.

**Tests.** `test_restore_and_override_reuse_no_index_that_only_the_lost_gateways_saw`; `OVERRIDE` in `spec/restore.pml`.
