# A moved cloud node was unreachable after the loss of all disks

**Found by** a walk through the manual, which left it as a caveat. An independent test of the operator's tools confirmed it.

**Symptom.** The restore timed out until someone edited `cloud_addresses` on the other nodes.

**Cause.** An empty node knows only the addresses of its bundle, and only the lower index dials.

**Fix.** The node that receives a restore takes the addresses from the backup, or from the operator's newer record, and passes them to its peers. It costs nothing.

**Test.** `test_backup_from_before_a_replacement_restores_training`.
