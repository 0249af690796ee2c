# `evaluate` counted the clips that had trained the release

**Found by** an independent test of the operator's tools.

**Symptom.** After a rollback to the first version of a later schedule, or after a restore that adopted the release and a repeated import, `evaluate`
gave an accuracy on the training clips.

**Cause.** A release at step 0 counted as untrained, but each schedule starts at step 0. A restore discards the entries that show which labels
preceded the release.

**Fix.** A release is untrained only if its source is the mask of version 0. For an adopted mask, all clips from before its deployment are omitted.

**Cost.** An adopted release is evaluated only on later clips.

**Test.** `tests/field/test_release_origins.py`.
