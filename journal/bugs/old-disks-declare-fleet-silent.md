# A restore onto old disks declared the fleet silent

**Found by** an independent test of the fixes to backups and restores. 0.4.0 had it too.

**Symptom.** All three cloud nodes returned to snapshots that were three days old. After the restore, every working sensor got a `silent` alarm.

**Cause.** A gateway sent its contacts again only to a node without a cursor. The old disks had valid ones, and lacked the contacts since.

**Fix.** A gateway also sends them to a node whose cursor is behind its own answers. After a restore each node asks its connected gateways for them, and raises no silent alarm in a district until they
have arrived. It costs one upload of all contacts per node in those cases.

**Test.** `test_contacts_return_after_all_cloud_nodes_start_from_old_disks`.
