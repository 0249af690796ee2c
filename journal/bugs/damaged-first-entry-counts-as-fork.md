# A restore takes a log without entry 1 for a fork

**Found by** an independent test of the operator's tools, which restored each backup that `maskvote backup` had warned about.

**Symptom.** Entry 1 was damaged on all three cloud nodes.

- After the loss of the cloud disks, the restore of such a backup said that 0 of 3 gateways had their disks, although all had. It waited for every gateway, and the other operators were then no longer enrolled.
- The working cluster accepted `restore --after-disk-loss` with a backup of the genesis, and discarded every committed round.

Neither happens if entry 2 is damaged instead.

**Cause.** A snapshot reads each entry's hash from its successor, so the genesis has `UNKNOWN_HASH` without entry 1. `_find_last_shared_index` skips unknown hashes but defaults to index 0, where `contradicts_snapshot` compares them anyway.

**Fix.** `contradicts_snapshot` no longer compares index 0, since `RecoveryAttempt` compares the genesis entries.

**Tests.** `test_restore_has_a_full_quorum_despite_a_damaged_early_entry`, `test_working_log_refuses_a_restore_despite_a_damaged_early_entry`.
