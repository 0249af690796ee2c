# Labels that were withdrawn just before a sensor's last wake stay in the field accuracy (open)

**Found by** an independent test of the fix in [bug-outage-erases-field-accuracy.md](bug-outage-erases-field-accuracy.md).

**Symptom.** The labels of 3 of 12 clips were withdrawn, and their real `--once` sensor woke one more time. After 54 hours without contact, `evaluate` still counted 12.
With two wakes it counted 9.

**Cause.** A second fetch in the wake that brings the labels, such as an abstention, confirms their cursor, but has no new counts. The cloud takes the confirmed cursor
as evidence that the counts follow the labels, and keeps them for up to 90 days.

**Fix.** None attempted. The status row would need the cursor that its counts follow. Leaving out every unreachable sensor had removed valid counts in each outage.

**Test.** `test_labels_withdrawn_in_the_last_wake_leave_the_evaluation` is expected to fail with 64-byte datagrams, which force a second fetch.
