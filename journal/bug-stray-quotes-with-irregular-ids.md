# Stray quotes dropped a row whose ID has no regular shape

**Found by** an independent test of the fix in [bug-stray-quotes-in-an-export.md](bug-stray-quotes-in-an-export.md).

**Symptom.** A quote opened in a short row and closed in the next one. With serial numbers such as `XK796ZJG`, street names, or paths with hexadecimal names, `init`, `labels import` and `predict` lost a row without a message.

**Cause.** A complete last line counted as a row only if its key had the first line's shape.

**Fix.** A last line with the header's width is enough, whatever its key is.

**Cost.** On a seed that was not used to find it, tables that lose a row fell from 74 to 0 of 8,084 with stray quotes in short rows. Refusals rose from 402 to 559 of 8,106 valid tables whose notes
resemble rows (0.2.0: 502); all added ones are manifests. **Open:** such a note is refused (`test_a_note_may_end_like_a_complete_row`).
No rule on one record can accept it, or the notes of `test_a_note_may_start_a_line_with_another_id` and `test_a_note_in_a_small_table_may_resemble_a_row`:
two stray quotes in short rows give the same bytes, so accepting them drops a row silently.

**Test.** `test_stray_quotes_in_an_export_drop_no_id_with_another_shape`.
