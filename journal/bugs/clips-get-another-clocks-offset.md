# Copies, power cuts and a recorder with the right time moved labels

## Found

An independent test of sensors over many nights found three ways to give a clip the label of another day: a copy after the clock's
error had changed, a power cut between the clip and its first scan, and a sensor with a wrong clock beside a recorder with a right
one.

## Cause

A copy took its original's position, but the offset of the day of the copy. After a power cut, the offsets before and after it
both fit, and the more frequent one won. An offset of 0 was not among those tested against the time between two samples.

## Fix

A copy takes its original's whole record, unless it has today's time and another name. An offset of 0 is tested last; once it
alone explains a scan, it also applies to the first scan, which has no earlier sample. A name with only a date is tested with its
modification time, since noon would otherwise fit 0 for a clock that is a day behind.

The power cut cannot be decided: a cut after one night's clips and a cut before the next night's give the same times and samples.
Such a clip keeps both offsets, and has a label only where they agree.

An independent test of this fix found that any later scan could revise the first, also after only the recorder was corrected. Only the second scan
does now, and not if the first one's clips would then lie in the future. It also found wrong labels after power cuts on consecutive days, so a clip is
now undecided after every step that is not a single wrong sample. A clock that stops daily thus has labels only where a range covers both times.
A drift of seconds then hid a single wrong sample, so a sample now takes any recent offset within two minutes.

## Cost

A night beside a power cut of over two hours is unlabelled if a range ends between its two possible times. If the sensor's error
is shorter than the time between its samples, a recorder with the right time still gets that error.

## Test

`test_an_archived_clip_keeps_its_label`, `test_the_sensors_error_is_not_applied_to_a_recorder_with_the_right_time` and
`test_a_clip_around_a_power_cut_has_a_label_only_if_both_of_its_times_agree` in `tests/field/test_separate_clocks.py`.
