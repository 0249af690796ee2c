# An unclosed quote dropped a row, and valid cells with line breaks were refused

## Found

An independent test of the clients imported labels with a free-text column. An unclosed quote before a short row lost that row
with exit status 0. A two-line note with four commas, and a two-line column title, were refused.

## Cause

The reader guessed from the number of separators in a cell whether it had consumed rows, and parsed the header line by line.

## Fix

A record of several lines is parsed again in the `csv` module's strict mode. Using that mode everywhere would refuse harmless
cells such as `"6" main`. Two stray quotes are valid CSV, so such a record is also refused if two of its lines have all required cells,
unless one reads as prose: a space after its separator, and a key of another shape. A first version compared only which cells have
digits. An independent test of it lost a row whose district had a digit, and had a postal address refused.
 The header is parsed as a record.

## Test

The variants and errors in `tests/recordings/test_tables.py`.
