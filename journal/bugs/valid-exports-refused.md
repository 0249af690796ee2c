# Trailing separators and dated titles were refused

**Found by** an independent comparison with 0.2.0, which read them.

**Symptom.** An export with trailing commas was refused once a row or an export without them was appended. So was the title `2027-01-05,Harbor`.

**Cause.** Each row was compared with the file's shortest. A line above the header resembled a row if its key had a digit.

**Fix.** Rows are compared within one export, and with its most common length unless an ignored column precedes a used one. A date is not such a key.

**Cost.** Other mixes of row lengths stay refused with their line, since an unquoted comma gives the same bytes.

**Test.** `test_dated_titles_and_exports_with_and_without_trailing_separators`, `test_a_row_may_be_appended_without_the_trailing_separator_of_the_others`.
