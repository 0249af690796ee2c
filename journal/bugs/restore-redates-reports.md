# A restore gave replayed reports its own time

**Found by** an independent test of the operator's tools.

**Symptom.** After the loss of all cloud disks, a sensor's stamped nights merged, and its alarm and labels were gone.

**Cause.** Only the lost records had the first arrivals. Once backups had cursors, the gateways also did not resend the later contacts, and the sensors became silent.

**Fix.** Gateways keep a proof of each arrival ([design](../report-dates.md)), at one more write per report. An adopted cursor asks for all contacts.

**Test.** `test_replayed_reports_keep_the_arrivals_that_a_cloud_node_has_proven`, `test_a_restore_gets_the_contacts_that_have_followed_its_backups_cursors`.
