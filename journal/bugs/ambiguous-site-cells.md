# Two kinds of cell in a fleet file were stored as values

**Found by** an independent test of the fix to [formula errors](formula-error-clears-site.md).

**Symptom.** The latitude `60d30'15s` put a sensor in the southern hemisphere. The addresses `#¡REF!`, `#N/D!` and `########` replaced the stored address.

**Cause.** The parser of angles converts its cell to upper case, so a unit of seconds became a hemisphere. The pattern of errors lacked the Spanish opening marks, names of two parts, and a column that is too narrow.

**Fix.** A latitude whose seconds end in a lowercase `s`, without another mark, is refused as ambiguous. The pattern covers those errors.

**Test.** `tests/dispatch/test_ambiguous_site_cells.py`.
