# Directory entries could be unsynced at an acknowledgment

**Found by** an independent test that failed or killed each sync with strace. It showed the missing syncs; it did not cut the power.

**Symptom.** Both also with 0.2.0:

- While every sync of its state directory failed with EIO, a gateway answered `saved` for a vote in its new WAL.
- A sensor that was killed between `mkdir` and `fsync` never synced the entry of `started/` or `state/`, and transmitted.

**Cause.** SQLite ignores the error of a directory's sync. `create_synced_directory` synced only the entries that the same call had created.

**Fix.** The store syncs its directory itself once the WAL exists, through a descriptor that was open during SQLite's attempt. Directories are
created and synced one level at a time, and the deepest existing one's entry is synced again, unless it is a mount point or its parent is unreadable.

**Cost.** One more sync per start, two on a sensor, and one per output directory. A file system that cannot sync directories was refused before too.

**Test.** `test_failed_sync_of_the_entry_of_the_wal_stops_the_start`, `test_retry_syncs_the_entry_that_an_interrupted_creation_left`.
