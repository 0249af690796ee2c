# A fleet row that lacked a cell was read shifted, and a small fleet's footer was enrolled

**Found by** an independent test of the files that users supply.

**Symptom.** Under `sensor_id,address,district_id,note`, `S2,Harbor,new` created the district `new`. `Count,2` after two sensors became a third.

**Cause.** A short row was assumed to lack its last cells. A footer was recognized only after four numbered IDs.

**Fix.** A short row is refused if its district is new and the cell before it names a known one. An isolated last row is refused if its district is the
number of the other rows and theirs are names. Without such evidence the bytes are those of a valid row, and are read as one.

**Cost.** A short row of a new district, in a town that is named like another district, needs its trailing separators.

**Test.** `test_row_that_lacks_a_cell_before_its_district_is_refused`, `test_footer_with_the_sensor_count_is_refused_in_any_fleet`.
