# The remedy for a refused backup of the genesis reused the versions of a restored log

**Found by** an independent test of that remedy.

**Symptom.** A log had been restored once, and had reached version 524,294 when all disks were lost. The only backup had the genesis, and was refused.
The remedy in the message continued at version 524,288, and the sensors did not vote.

**Cause.** The remedy keeps the gateways' disks. They are a full quorum of witnesses for the new log, so the restore only continues at the minimum index, as the lost restore did.

**Fix.** The message says to empty the gateways' state directories too if the lost log had been restored. The restore then skips 2²⁰ more indexes, as after any loss of all disks.
No node can know of the earlier restore, so the operator has to.

**Test.** `test_refusal_of_a_backup_of_the_genesis_names_a_remedy_for_a_lost_log_that_was_restored`.
