# The CSV grammar, and rows that it hides

## Problem

Fleet files, label files and manifests come from spreadsheets and editors, with free-text columns. Two stray quotes, as in `"loud` and a later
`pipe 6"`, are valid RFC 4180, and turn the rows between them into one cell. `simulate` once scored 20 of 100 test rows for that reason.

Seven fixes tried to tell such a cell from a note, and each repaired the previous one's counterexample:

| Rule | Failed on |
|---|---|
| Count the separators in the cell | A short last row was lost; a note with four commas was refused |
| Two lines have all required cells | Cells that may be empty: 587 of 3,000 tables lost rows |
| A line reaches the quote's column, or has the key's shape | Hexadecimal IDs; a quote that closes in an earlier column |
| Trust a rectangular table of 8 rows, unless two keys share their first half | `S9` beside `S10` |
| Compare the keys' shapes | Serial numbers such as `XK796ZJG`: 74 of 8,084 tables lost a row |
| Refuse any last line of the header's width | `Cost $1,200` in a manifest, and most notes in small tables |

## Options

| Option | Result |
|---|---|
| RFC 4180 alone | Loses the rows between two stray quotes, silently |
| Refuse line breaks in cells without an option, and require equal row lengths | Refuses a two-line address from a spreadsheet, and every file whose rows omit their empty last cells |
| **A grammar that ignores content, then one check that can only refuse** | Chosen |

`csv_grammar.py` splits records. `hidden_rows.py` then asks one question per quoted cell: would its first and its last line both be rows of this table? Stray
quotes always satisfy that, so the lines between, the table's size and the kind of ID need no rule. It compares with the whole table, where the earlier rules saw
one record. It still uses content (known values, key lengths, spacing), because equal bytes can need different answers
([fault model](../docs/reference/fault-model.md#files)).

On 12,000 generated tables of 2 to 40 rows (seed 3001; designed on seed 1), a quarter with omitted last cells, and with notes chosen to resemble rows:

| | Lost rows, of 6,067 with two stray quotes | Refused, of 5,933 valid ones |
|---|---|---|
| 0.3.0 | 12 | 728 |
| Now | 0 | 147 |

Two wrong guesses, on seed 1: requiring two lines of full length lost rows in 31 tables, since the first row may be the only short one. Reading the spacing from
parsed cells lost rows in about 100, since the `csv` module had stripped it.

The checks for a header that was sorted among the rows, and for a fleet file's footer, stay. They too can only refuse.
