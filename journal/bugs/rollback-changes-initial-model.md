# `rollback 0` changed the model of `init --model`

**Found by** an independent test of the operator's tools.

**Symptom.** The released mask differed from the file's in 130 to 223 bits, without passing the gate.

**Cause.** The log had no release for version 0, so the rollback distilled the mask again.

**Fix.** `init` stores a file that is a release in the genesis, with its threshold and novelty model, and the rollback deploys that. A file of an unreleased version
is still distilled, as is version 0 of a cluster that 0.2.0 created, whose genesis cannot change.

**Test.** `tests/cli/test_initial_release.py`.
