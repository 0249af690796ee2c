# An exporter's spelling of an ID enrolled another sensor

**Symptom.** `1204.000000000000000`, as GDAL writes a real field, was enrolled beside `1204`. `="00101"` was enrolled with its equals sign and quotes.

**Cause.** Only the suffix `.0` was normalized.

**Fix.** Any decimal zeros after a point or a comma are dropped, and any cell of the form `="TEXT"` is unwrapped. `7.000` may be a thousand, so it stays, and is refused beside `7` or `7000`.
A sensor that an earlier release enrolled under such a spelling keeps its ID, and both spellings find it. If both were enrolled, revoke the surplus one by its exact ID.

**Tests.** `test_the_spellings_of_exporters_are_one_id` and the two after it.
