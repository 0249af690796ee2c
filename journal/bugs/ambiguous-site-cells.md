# Two kinds of cell in a fleet file were stored as values

**Found by** an independent test of the fix to [formula errors](formula-error-clears-site.md).

**Symptom.** The latitude `60d30'15s` put a sensor in the southern hemisphere. The addresses `#¡REF!`, `#N/D!` and `########` replaced the stored address.

**Cause.** The parser of angles converts its cell to upper case, so a unit of seconds became a hemisphere. The pattern of errors lacked the Spanish opening marks, names of two parts, and a column that is too narrow.

**Fix.** A latitude whose seconds end in a lowercase `s`, without another mark, is refused as ambiguous. The pattern covers those errors.

A later test found two more: the longitudes `0042.5E`, which is NMEA for 0° 42.5', and `10E01` were read as 42.5 and 100. Both forms are refused.

**Test.** `tests/dispatch/test_ambiguous_site_cells.py`.
