# One import removed locally labelled clips from `evaluate`

## Found

An independent test of labels and alarms imported a row for a sensor of another district.

## Cause

Once any label was imported, only sensors with imported labels counted, as a defense against invented clips.

## Fix

The figures count all clips. The drift alert keeps the defense.

## Cost

Lying sensors can now move the displayed accuracy, by more than their share where few sensors have labels of a class.

## Test

`test_an_import_for_another_sensor_keeps_locally_labelled_clips_in_the_evaluation` in `tests/field/test_alarm_lists.py`.
