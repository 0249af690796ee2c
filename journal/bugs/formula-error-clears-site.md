# A spreadsheet's error deleted a sensor's position

**Found by** an independent test of faults that are publicly reported for similar software.

**Symptom.** `sensors update` with `#REF!` or `#N/A` in a position or an address silently cleared the stored value. It also refused six usual spellings of degrees and minutes.

**Cause.** Formula errors counted as missing values, like `NULL`, and a missing value clears a cell. The grammar of angles required the signs for degrees and minutes.

**Fix.** A formula's error is refused with its line, in every fleet file. `NULL` and its like still mean that there is no value.
An angle may omit its signs if it has a hemisphere's letter; `60 30` alone stays refused, since it could be a grouped number.

**Tests.** `test_an_impossible_location_is_refused_with_its_line_and_value` and `test_the_usual_spellings_of_a_position_are_read`.
