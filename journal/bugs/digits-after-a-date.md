# Digits after a date were misread

Found by an independent test of clip names and label files, through the parsers.

| Input | Was | Is |
|---|---|---|
| `20270105_0099.wav` | No valid time, so the date was dropped for the modification time, which copying changes | That date |
| `sn20231107_2027-01-05.wav` | 20:27:01 on the serial number's date | 5 January 2027 |
| The label time `08:00-16:00` | An offset of 16 hours | Refused; `08:00-10:00` remains a valid offset |

Tests: `test_digits_that_are_no_time_do_not_displace_the_date_of_a_copied_clip`, `test_a_range_of_hours_is_not_a_utc_offset`.
