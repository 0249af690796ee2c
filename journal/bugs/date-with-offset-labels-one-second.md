# An order of one day labelled one second

**Found by** an independent test of the files that users supply.

**Symptom.** A row that starts and ends at `2026-12-05T00:00:00Z`, as JSON and GIS exports write a date, labelled one second without a message. Without `Z` it labels the day.

**Cause.** A time with an offset is exact, and equal times are an instant.

**Fix.** Equal times at midnight with an offset, or as Unix times, are refused with both spellings. A later end stays exclusive, since `labels list --csv` writes it so.

**Cost.** A row for a clip at exactly midnight must end at `00:00:01`.

**Test.** `test_a_date_that_is_exported_with_an_offset_does_not_label_one_second`.
