# A restore let the discarded training's stage deploy

**Found by** an independent test of the operator's tools.

**Symptom.** After `restore` of a backup without a release, the running stage went on, and its release reached the whole fleet.

**Cause.** Only the deployment of the backup's release ended a stage, as a side effect.

**Fix.** Every restore ends the stage. If the backup has no release, the deployed one gets a new number, since the sample accepts only a higher one. That costs one more
rollout of the same mask.

**Tests.** `test_restore_ends_the_discarded_stage_and_takes_its_release_from_the_sample`.
