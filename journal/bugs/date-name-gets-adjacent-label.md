# A clip named by its date got an adjacent day's label if the clock was off by hours

## Found

An independent test of clocks recorded at 02:00 on a clock that was always 3 hours behind, with names such as `2031-03-02.wav`.
Recall in `evaluate` was 0%, and 100% with times in the names. 0.2.0 did the same.

## Cause

Such a name stands for noon, and the clock's error was subtracted from that. The true day depends on the time of the recording.

## Fix

If the modification time lies on the named day, it decides the true day, and the clip counts at noon of that day
(`ClipHistory.compute_label_times`). Clips without a clock error are unchanged.

An independent test of this fix found two regressions. Eight digits that are no date, as in `20481234_clip1.wav`, counted as a date, so a clock
error of hours was not corrected. `has_only_date` now ignores them.

Still open: a recorder with its own, right clock sets the modification time, and the sensor's error moves that time across midnight. The clip
then gets the adjacent day's label, as one with a time in its name does. The samples fit a shared clock equally well, so no rule serves both.
The fix stays, since a shared clock is the usual case, and noon also failed for errors of over 12 hours.

## Cost

A file that was copied later on its own day is corrected by the time of the copy. For one copied on another day, noon is still used.

## Test

`test_a_name_with_only_a_date_gets_the_label_of_the_day_of_its_recording` and `serial_number_that_is_no_date` in
`tests/field/test_clock_excursions.py`, with `date_name_from_a_separate_right_clock` as the expected failure.
