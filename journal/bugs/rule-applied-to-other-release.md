# A rule was applied to another release's scores

## Found

A reading of the code suggested that a new release's rule meets the old scores. An independent test of labels and alarms showed
the reverse: a sensor that had lost its state judged its clips with the default rule, and raised a false alarm.

## Cause

The sensor applied a rule on arrival, before it had scored its clips again. The gateway sent it also while it deferred the
download, and omitted it if the sensor's last status had shown it.

## Fix

A rule that comes with a release waits for the scores. A gateway sends none with a deferred download, and forgets the last status
of a sensor without a release. After damage to its alarm row, a sensor defers alarms until it has the rule again.

## Cost

None measured.

## Test

`test_the_rule_of_a_new_release_is_not_applied_to_the_old_scores` in `tests/field/test_sensor_nights.py`;
`test_a_sensor_that_has_lost_its_state_gets_the_rule_with_the_release` and
`test_a_sensor_whose_download_is_deferred_keeps_the_rule_of_its_release` in `tests/field/test_alarm_lists.py`.
