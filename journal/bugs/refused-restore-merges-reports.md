# A refused restore merged the backup's reports

**Found by** independent tests of the operator's tools and of access control.

**Symptom.** After a restore of an older backup and an enrollment, the newer backup was refused, and yet another sensor's events ended the new sensor's leak alarm. An
administrator who was revoked between a request's headers and its body ended an alarm in the same way. The node also adopted the refused backup's cloud addresses.

**Cause.** The handler merged the pages while it read the body, before any decision, and authorized only the headers.

**Fix.** Pages are staged where nothing reads them, and merged only once the log names their hash ([design](../restoring-reports.md)). The credential is checked again
after each body. Addresses are learned only if the node cannot refuse the restore at once; a ballot needs them to reach a moved node, so a refusal that only the ballot
finds still follows them. Staging costs the pages' size on one node's disk, for at most an hour after a refusal.

**Tests.** `test_a_refused_restore_merges_no_row_and_announces_nothing`, `test_administrator_who_is_revoked_before_the_body_arrives_stages_no_page`.
