# The upgrade moved right labels if the sensor's clock had stepped before it

## Found

An independent test of labels ran a sensor a day slow under 0.2.0, which compensated for that, corrected the clock and upgraded.
Recall in `evaluate` fell from 100% to 0%.

## Cause

All clips of the first scan got the clock's error at the first samples. The migration discarded the error that 0.2.0 had stored,
because after [one wrong wake](sensor-clock-shifts-labels.md) that value is the fault.

## Fix

The migration keeps that value, and the clips decide. A forward step leaves exactly one gap of about its size in nightly clips,
and a recent backward one leaves clips in the future. The clips before such a step get the stored error. A single wrong wake
leaves neither trace, so its value is still ignored.

No fix can cover a step without a trace. A clock that was a day fast and was set back overwrites one night's names, and then the
directory and the stored row equal those after one wake that was a day fast. The first case needs the stored error and the second
must not have it. Likewise, without any stored error, three clips from a clock a day slow and three right ones equal six right
clips with a missed night. Both readings are legal, and the sensor takes the one without a clock error. 0.2.0 stored only its last
error, so a delivery after the step also loses the earlier one.

An independent test of this fix found that an error of one or two days was applied to all earlier clips. The error now begins after the trace
of its own start: as many days with twice the usual clips as the step is long, or a gap that fits the clips in the future. A single
irregular night at first counted too, as the next test showed. If that start overwrote a night exactly, the earlier clips keep the shift that 0.2.0 gave them.

Still open: an error that begins in the last nights before the upgrade and lasts beyond it is applied to the earlier clips too. The stored
error then equals every sample, as for a clock that was always wrong. A step of hours leaves no trace in nightly clips, and a forward
one of days the same gap as missed nights, so using that gap would move the labels of an always wrong clock. An error that had ended before
the upgrade moved no other clip's label in 21 cases. `just_before_the_upgrade` in `tests/field/test_clock_excursions.py` is the expected failure.

## Cost

If one wrong wake under 0.2.0 and the only gap in a sensor's clips happen to have about the same size, the clips before that gap
keep their shifted labels.

## Test

`test_the_upgrade_keeps_the_labels_of_clips_from_before_a_step` and `test_the_upgrade_forgets_the_offset_of_one_wrong_wake` in
`tests/field/test_sensor_labels.py`. The case without a stored error is an expected failure there.
