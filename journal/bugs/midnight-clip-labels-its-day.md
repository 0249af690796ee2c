# The label of a clip at midnight covered its whole day

**Found by** an independent test of the files that users supply.

**Symptom.** A file had one row per clip, with equal start and end. After `labels import`, the row of `00:00:00` labelled all 24 hours without a message, including clips that had no row or an earlier one.

**Cause.** Equal times at midnight without an offset always meant that day, as in an export of date columns.

**Fix.** Such a row is refused, with both spellings, if another row of the file is an instant.

**Cost.** In such a file, a clip at midnight must end at `00:00:01`, and a whole day must be written as a date, not as a spreadsheet's day number.

**Test.** `test_a_clip_at_midnight_among_per_clip_rows_does_not_label_its_day`.
