# After a disk loss, a shared clip could become secret

**Found by** an independent test of the operator's tools, by reading. A test of the cloud reproduced it.

**Symptom.** Clips that went to the sensors after the backup were new to the restored log, which made half of them secret. Attackers who hold a secret clip can tune against the gate.

**Cause.** Only the lost entries recorded that they had been shared.

**Fix.** The revocation list has 8 bytes of each shared clip's fingerprint, instead of all 128, and a clip that matches within twice the usual tolerance
stays shared. Of 3,200 other clips, none matched any of 3,200 listed ones, in each of `builtin`, `field` and `hydrophone` (seed 901).

**Cost.** With 400 gateways, 200,000 sensors and 200 shared clips the list has 5.5 kB, and 21 kB if a random tenth of the sensors is revoked. Each further shared clip adds 8 bytes.

**Tests.** `test_clip_that_was_shared_in_a_lost_entry_never_becomes_secret`, `test_restore_brings_back_the_backup_and_no_revoked_key`.
