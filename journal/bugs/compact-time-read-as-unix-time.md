# The label time `2027010502` was read as a Unix time

**Found by** an independent test of the files that users supply.

**Symptom.** The label was dated 2034, without a message. `08:00-13:00` was read as one time with an offset.

**Cause.** YYYYMMDDhh and YYMMDDhhmm have ten digits, like a Unix time. The limit of 14 hours applied to western offsets too.

**Fix.** A file is refused if most of its distinct Unix times are valid in one of those forms. A western offset is at most 12 hours.

**Cost.** A file of very few Unix times, from 2033 on, can be refused by coincidence.

**Test.** `test_a_date_and_time_of_ten_digits_is_not_a_unix_time`, `test_no_zone_is_more_than_12_hours_west`.
