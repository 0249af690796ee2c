# A repeated header was enrolled as a sensor

## Found

An independent test of the clients joined two fleet exports, each with a byte order mark. `init` created a sensor, a district and
a gateway from the second header, which changed the quorum. A `Total` row, a rule of hyphens and `NULL` were enrolled too, and an
ID kept the apostrophe that the product's own CSV output adds.

## Cause

A row counted as a header only if it equalled the first one exactly, and only the first byte order mark was removed.

## Fix

A row is a header if it names the required columns in any spelling. It is skipped with its title, or refused if the columns moved.
Rules are skipped. Summary rows and the usual spellings of a missing value are refused, as is a header that a sort has moved below
a row. Every ID column removes the apostrophe.

An independent test of the first version enrolled a second export's different title, and had a dated title refused. Lines are now
compared with the rows by the shape of their key: its runs of letters and digits, and its punctuation.

## Test

`test_joined_exports_give_all_their_rows`, and the variants and errors in `tests/recordings/test_tables.py`.
