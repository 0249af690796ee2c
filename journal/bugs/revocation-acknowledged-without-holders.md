# A revocation was acknowledged although its gateways had disconnected

**Found by** a search for checks that are true of an empty set.

**Symptom.** In the deterministic cluster, gateways that disconnected between a revocation's commit and their receipts lowered the number of required holders, down to none.
The command would then succeed, and a restore after the loss of all cloud disks could undo it. It was not seen on real processes.

**Cause.** A command that costs the quorum, such as a gateway's replacement, must still end, so every *connected* gateway sufficed.

**Fix.** A gateway that disconnects after the list is published still counts as required, and as a holder if it had confirmed. A cluster whose quorum exceeds one needs at least one holder.
Such a command now exits with 3, and says that it is committed.

**Test.** `test_list_is_not_stored_because_the_gateways_that_lack_it_have_disconnected`.
