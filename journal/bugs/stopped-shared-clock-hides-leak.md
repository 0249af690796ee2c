# A clock that stopped or was reset daily put all clips in one night

## Found

An independent test of sensors over many nights gave a sensor and its recorder one clock that advanced four minutes a day, or
began with the same date at each boot. Six leak nights raised neither `leak` nor `silent`.

## Cause

A night was a date, so it never ended, and its age on that clock was 0.

## Fix

A new clip with the same date begins a new night if the clock has meanwhile lost 18 hours against the cloud's (`assign_nights`).
The clock must have been that far behind before, so a single step splits no night. The latest reading of each gateway must show it
behind, because otherwise one lying gateway could split a healthy sensor's nights and so hide a leak. Until then, [the age on the
cloud's clock](recorder-clock-differs.md) makes the sensor `silent`.

The first version still gave only `silent` if each boot repeated the last night's names or times, since the new clips replaced the old ones or
counted as their copies. While the clock is stalled, a replaced clip now stays in its night.

An independent test then merged nights with a clock that ran 12 hours a day, or was reset every three days. The condition is now that 18 true hours
have passed, of which the clock has lost at least two, or that it has stepped back 18 hours after an earlier loss. The first version of that rule took
any step back by two hours, so the next test got a false alarm from one step of five hours in a night.

A recorder with its own clock that repeated one date still gave only `silent`. Late clips of a single night have other times than its first one, so a new
night now begins if that time recurs within a minute, 18 hours after its scan, with a date that is current on neither clock (`is_night_restarted`; tests `repeats_one_date` and
`repeated_date_counts_once`). A start that varies by more than a minute is not recognized.

A clock that lost 20 hours or more a day, with two scans a night, still hid a leak of three nights, until [a later fix](clock-step-breaks-run-of-nights.md).

## Cost

The first two or three nights after the clock fails count as one. If a night has several scans, its first clip can count as a night of its own.

## Test

`test_a_shared_clock_that_stops_or_is_reset_daily_hides_no_leak` and `test_a_gateway_that_advances_the_time_splits_no_night` in
`tests/field/test_separate_clocks.py`.
