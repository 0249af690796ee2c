# A label's dates depended on the file's other rows

## Found

Independent tests of the clients and of the field functions both found that one time of day elsewhere in a file shrank
`47909,47909` to one second. One US date turned `02.03.2031` into 3 February, and `27-01-05` was read as 2005.

## Cause

Whether midnight meant a whole day, and the order of day and month, were each decided once for the whole file.

## Fix

The row decides. Whole day numbers, and a row whose start and end are both written as midnight, include the end day. Other rows
can only cause a refusal: a midnight-to-midnight row in a file with real times may mean either. So may a whole day number after a
start with a time.

The order is inferred per separator and length of the year, and dates with dots start with the day. A date that is also valid with
the year first settles nothing, and is refused unless another of its form, or `--date-order`, does.

A later test found `27.01.05` and `27-Jan-05` still read as 2005. They are now refused if that year precedes 2020 and the first number
could be a later one. Refusing all such dates would also refuse `25.01.27` and `25-Jan-27`, which are how spreadsheets write a day.
A subtotal row was suspected too, but is refused for its label.

## Cost

Some files that were read by a guess are refused, with the spelling that resolves them. Importing a file again corrects a range
that was too short; one that was too long or swapped needs `unknown`.

## Test

`test_a_row_means_the_same_beside_any_other_or_is_refused` and the refusals in `tests/field/test_label_files.py`.
