# Sensors refused every version after a rollback to an adopted release

**Found by** the independent record of clients on separate machines.

**Symptom.** A restore adopted the fleet's release, and the operator rolled back to it. No sensor could verify that version or any later one, so training stopped.

**Cause.** An adopted release has no version, so training continued from its own mask. Distillation had changed 406 unvoted weights in it. A version's download has only the voted ones, so sensors decoded other levels than the cloud had signed.
The seeded schedules missed it, because their tiny network votes on every weight.

**Fix.** `rollback` and `retrain` take only the voted levels from their source, and the others from version 0. The deployed mask is unchanged.

**Test.** `test_sensors_can_decode_a_version_that_starts_from_an_adopted_release`.
