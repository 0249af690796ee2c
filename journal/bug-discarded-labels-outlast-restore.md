# Labels that a restore discarded outlast the next wake

**Found by** an independent test of the sensors and gateways, twice on real processes.

**Symptom.** A backup had `no_leak` for one sensor and no label for another. Both then received `leak`, and `restore --after-disk-loss` discarded that import.
At the next wake, both voted with the discarded labels, although the second should have abstained. The reset arrived at the second wake, whose status made
`evaluate` count 72 leak clips instead of 36 others, until the third. `labels status` said throughout that all labels had arrived.

**Cause.** `FieldService._is_cursor_invalid` takes a higher cursor for a partner's, and resets it only after an update that follows the sensor's fetch.
`count_labels` takes any cursor from a row's entry on as its delivery, also a cursor that the log does not have.

**Fix.** None yet. A cursor below the restore's entry that matches no row of the sensor cannot be from a partner that is ahead.

**Tests.** `test_first_fetch_after_a_restore_resets_discarded_labels` and `test_cursor_of_discarded_labels_confirms_no_delivery` are expected to fail.
