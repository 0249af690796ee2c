# A damaged WAL lost synced commits without a report

**Found by** a review of the code. Flipping one bit of a killed store's WAL reproduced it at every offset tried.

**Symptom.** The store opened at an earlier commit, and neither the log nor `damaged_rows_total` showed it. If the WAL had just been checkpointed, its
intact start even replaced newer pages. Separately, several flipped bits in a row's key hid that row, and were reported as a damaged value of another.

**Cause.** SQLite takes the first invalid frame for the end of the log, which is right only for a write that a crash has torn.

**Fix.** Each commit stores its number in the database's header, and after the sync in a second file, which can thus be behind but never ahead. A store that
opens behind that file logs an error and counts as damaged. The node goes on as from an old disk, since stopping would also discard its intact rows.
A store that opens behind its own header is refused. Each row also has a copy of its key, so that a damaged key is told from a damaged value.

Parsing the WAL for valid frames after the invalid one would need no second file, but cannot tell damage in the last commit from a torn write.

**Cost.** Store format 3, and one more page and one unsynced write per commit. In three alternating runs on a busy machine, the CPU time of a one-row
commit rose from 104 to 132 µs to 141 to 162 µs with 4 kB pages, and from 119 to 135 µs to 181 to 202 µs with 32 kB pages. A loss is missed if a power cut also takes the second file's last writes.
Rows from before the upgrade have no copy of their key until they are rewritten.

**Test.** `test_commits_that_a_damaged_wal_loses_are_reported_once`, its neighbors, and the fuzz target `store`.
