# `retrain` could start from a withheld version, and `rollback` reset the gate

**Found by** an independent test of learning.

**Symptom.** With no release yet, `retrain` continued from the version that the gate had just withheld (53% against version 0's 85%). After a `rollback`, the gate no
longer compared with the best earlier release.

**Cause.** Without a release, the start was the current version. A release that was deployed again got an empty state of the gate.

**Fix.** If nothing is released and a candidate was not deployed, `retrain` starts from version 0. The gate's state carries over.

**Cost.** `retrain` discards a first schedule whose release still waits for approval, as it already did with later ones. Clusters from 0.1.0 do not store version 0, and start as before.

**Tests.** `test_retrain_without_a_release_starts_from_version_0_and_not_from_the_withheld_one`, `test_rollback_keeps_the_best_release_as_a_reference_of_the_gate`.
