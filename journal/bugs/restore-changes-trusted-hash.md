# A restore changed the hash of unchanged trusted clips

**Found by** an independent test of daily use.

**Symptom.** `releases show` gave the same clips another SHA-256 after a restore of the cluster's own backup.

**Cause.** `init` stores the clips without explicit roles, and the restore always wrote them with roles.

**Fix.** The restore writes roles only if a secret clip has become shared.

**Tests.** `test_restore_keeps_the_bytes_of_unchanged_trusted_clips`.
