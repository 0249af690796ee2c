# Withdrawing most of a large label table was refused

**Found by** an independent test at size.

**Symptom.** With 8,100,000 ranges in force, a file of 2,000 `unknown` rows was refused: "the log entry has 275378264 bytes".

**Cause.** A withdrawal stores one row for each range that it changes. That took the table past the size at which it must be compacted, and the entry
carried both the compacted table and those rows.

**Fix.** A compaction that does not fit the entry waits for the next import, when the withdrawn ranges make it small.

**Cost.** Until then the table holds up to twice its limit in rows.

**Test.** `test_compaction_that_would_overfill_an_entry_waits_for_the_next_import`.
