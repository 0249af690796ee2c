# An output directory was refused below a file system without syncs

**Found by** an independent test of the directory syncs, which injected EINVAL.

**Symptom.** `init -o a/b/c` failed if `a` could not be synced, as with a volume that is mounted on a squashfs. 0.2.0 worked.

**Cause.** The entry of the deepest existing directory is synced again, in case an interrupted call created it.

**Fix.** That sync ignores EINVAL and EROFS. The syncs of new entries ignore nothing.

**Cost.** None.

**Test.** `test_output_is_created_below_a_file_system_without_syncs`.
