# A malformed row of a backup could stop every cloud node

**Found by** an independent test of access control, by reading. A fuzz test then showed it.

**Symptom.** A row without a held counterpart was stored undecoded. The fuzz test also found records that decode, and whose score of over 255 raises `OverflowError` in
the derivation, in 14 of 14 seeds.

**Cause.** The checksum shows only that the file is as it was written, and a record's columns are wider than a report's fields.

**Fix.** Every row passes its table's decoder before it is staged, and a record's columns must be in a report's ranges. Records are validated in up to eight worker
processes.

**Tests.** `test_a_mutated_row_is_refused_or_ends_no_node`, `test_a_page_with_an_invalid_table_or_key_is_refused`.
