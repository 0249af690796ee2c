# A replaced cloud key still counted in a restore

**Found by** an independent test of the operator's tools, by reading. A test of the log then reproduced it.

**Symptom.** A gateway that showed a header signed with a stolen, long-replaced cloud key chose the restore's index and its witnesses.

**Cause.** Headers were compared with the node's own key set, which on an empty disk is the genesis's.

**Fix.** A header above the backup's position needs at least the backup's key set. It costs nothing. A key that was replaced after the backup
still signs valid headers, since the lost entries before its replacement have such headers too; the manual asks for a backup after each replacement.

**Tests.** `test_header_of_a_replaced_key_does_not_count`; `FORGED_HEADER` in `spec/restore.pml`.
