# `init` enrolled subtotals, and null markers as districts

**Found by** an independent test of the files that users supply.

**Symptom.** Under `district_id,sensor_id`, the rows `Count,5` and `Harbor Count,2` each became a sensor, a district and a gateway. `<Null>`, `#NV`, `#N/D` and `Err:502` became districts.

**Cause.** A footer's title was expected in the column of the sensors. The markers lacked ArcGIS's, LibreOffice's, and translations of `#N/A`.

**Fix.** A row is refused if it is alone in a new district, follows an ID that is not a number, and its ID is the number of rows above it or in the previous district.
Those markers are missing values. Among numeric IDs, a count has the bytes of a valid row, and is read as one.

**Cost.** A real sensor that meets all three conditions must be moved up.

**Test.** `test_a_count_in_the_sensor_column_is_not_enrolled`, `test_formula_errors_and_null_markers_are_not_identifiers`.
