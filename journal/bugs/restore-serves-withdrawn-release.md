# A restore during a rollback served the withdrawn release

**Found by** the last check of the promises on many machines, as two unexplained violations. An independent test of the alarms found the trigger.

**Symptom.** After the loss of all cloud disks, most gateways refused every update, and acknowledged alarms that the restored log lacked. A gateway
that had missed the last release served the one that the operator had rolled back. Both lasted until the release was computed again.

**Cause.** If the backup had a rollback's job, its earlier release stayed deployed under its old number. A gateway with a later release rejected the
whole update because of it, and so never learned of the new leader. The adoption of the fleet's release was switched off for this case.

**Fix.** The restored log adopts the fleet's latest release until the job ends. A gateway ignores only the older release
in an update. The adoption restarts the job's computation, within its first second.

**Failed attempt.** Dropping the withdrawn release from the restored state let the leader adopt it again from a gateway that lagged.

**Test.** `test_withdrawn_release_is_not_served_while_a_restored_rollback_is_computed`.
