# A restore joined that of another backup with the same reports

**Found by** an independent test of the fixes to backups and restores.

**Symptom.** The restore of an older backup was interrupted. That of a newer one, which differed only by an imported label, then succeeded without the label.

**Cause.** The command recognized an unfinished restore by the hash of its pages alone. No release had this.

**Fix.** The log also records the hash of the backup's last entry, and both must match. The other backup is refused, with the advice to empty the state directories.

**Test.** `test_restore_continues_its_upload_joins_its_merge_and_refuses_without_changes`.
