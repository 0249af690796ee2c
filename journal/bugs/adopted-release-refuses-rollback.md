# `rollback` refused a release that a restore had adopted

**Found by** an independent test of the operator's tools.

**Symptom.** After a restore from a backup without a release, `status` advised `rollback 5` to stop the next stage. That exited with 2, "version 5 is not in the log", and the stage went on.

**Cause.** The log had the release from the gateways, but not its version, and the rollback looked that up first.

**Fix.** Without a version, the rollback uses the source that the adoption's entry records. That source is now the release's own mask, and not the backup's older version.

**Test.** `test_rollback_accepts_a_release_that_the_restore_has_adopted`.
