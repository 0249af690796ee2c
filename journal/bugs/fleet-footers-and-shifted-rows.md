# `init` enrolled footers and placeholders, and misread shifted rows

## Found

By an independent test of the files that users supply. `Count,8`, `Exported by,anna` and `# removed S9, broken` became sensors, and `#DIV/0!` and `-`
districts, each with a gateway. `Main St, 5` without quotes made `5` a district. Rows above a sorted header were dropped if their IDs
had another shape. Joined exports with one-cell titles were refused, and so was `predict`'s own output for a path such as `+4670/a.wav`.

## Cause

Summary rows and missing values were short lists of English words. Excess cells were ignored if they were empty.

## Fix

- A fleet's last row is refused if it is alone in a new district, names no gateway, and its ID is a phrase unlike the numbered IDs above it.
  A comment is refused anywhere, and any spreadsheet error counts as a missing value.
- A row that is longer than the header and than other rows is refused if text follows its last used column.
- A line above the header with an ID-like key also resembles a row if it shares a value, such as its district, with the table.
- A repeated title is skipped, and a path loses the apostrophe that the output added.

Cost: a real sensor that looks like a footer must be moved up, and a harmless comma in one row's note must be quoted.

## Test

`test_footers_comments_and_placeholders_are_not_enrolled`, `test_cut_shifted_and_misplaced_rows_are_refused`,
`test_notes_titles_and_trailing_separators_change_no_row`, `test_a_path_that_was_escaped_as_a_formula_is_found`.
