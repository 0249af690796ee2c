# A replaced device's late report withheld the new one's labels

**Found by** an independent test of the core.

**Symptom.** The new device got no labels in four wakes.

**Cause.** The journal with the latest arrival counted as the current one.

**Fix.** Journals are ordered by their gateways' times of receipt, if all have one. That adds 4 bytes to a record.

**Test.** `test_the_late_report_of_a_replaced_device_does_not_make_its_journal_the_latest`.
