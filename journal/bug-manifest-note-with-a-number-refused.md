# A manifest was refused for a note such as `Cost $1,200`

**Found by** an independent test of the fix in [bug-stray-quotes-with-irregular-ids.md](bug-stray-quotes-with-irregular-ids.md), which caused it.

**Symptom.** `predict` refused the row `clips/7.wav,"Replaced⏎Cost $1,200",150` for an unclosed quote. 0.2.0 read it.

**Cause.** Any last line with the header's width counted as a row, although `Cost $1` is no path.

**Fix.** If the key names an audio file, that line counts only if both it and the first line have a key with a file suffix.

**Cost.** Stray quotes can drop a short row whose path has no suffix, next to one whose path has. With 24,000 seeded tables, refusals of valid ones fell from 578 to 445, as before that fix, and none lost a row.

**Test.** `test_a_number_with_a_comma_in_a_manifests_note_is_not_a_path`, `test_stray_quotes_drop_no_path_with_another_suffix`.
