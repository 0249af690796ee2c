# Labels that were withdrawn just before a sensor's last wake stayed in the field accuracy

**Found by** an independent test of the fix in [outage-erases-field-accuracy.md](outage-erases-field-accuracy.md).

**Symptom.** The labels of 3 of 12 clips were withdrawn, and their real `--once` sensor woke one more time. After 54 hours without contact, `evaluate` still counted 12.
With two wakes it counted 9.

**Cause.** A second fetch in the wake that brings the labels, such as an abstention, confirms their cursor, but has no new counts. The cloud takes the confirmed cursor
as evidence that the counts follow the labels, and keeps them for up to 90 days.

**Fix.** If its label cursor has changed since the last scan, a sensor counts its scored clips again for each fetch. Nights still change only in scans.
Rejected: a cursor in the status changes three formats, and withholding the confirmation makes the gateway send the labels twice.

**Cost.** One more status in such a fetch, only if the counts differ, and no more fetches. If a scan has yet to score the clips, the status counts none
until the next wake. A sensor of 0.2.0 still has the bug.

**Tests.** `test_labels_withdrawn_in_the_last_wake_leave_the_evaluation`, `test_a_fetch_before_the_next_scan_has_a_status_only_if_new_labels_change_the_counts`.
