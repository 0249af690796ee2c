# A backup omitted a row that had just been found damaged

**Found by** the deterministic simulation (`--stages --seed 192`), as a violation of U1.

**Symptom.** A backup succeeded without four batches that two cloud nodes had.

**Cause.** A node deletes a damaged row and pulls it again. The export noticed deletions while it ran, but the barrier before it stayed passed after a deletion between the end of its pass and the export.

**Fix.** The barrier also waits for the buckets that a deletion has made necessary again.

**Test.** `test_a_barrier_awaits_a_row_that_was_found_damaged_after_its_pass`.
