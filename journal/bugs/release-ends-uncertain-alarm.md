# A release ended an `uncertain` alarm

## Found

An independent test of labels and alarms released the same mask again, and an alarm with two loud leak nights ended.

## Cause

The rule that defers alarms during a rollout has the highest threshold, under which every certain night is quiet. Only leak alarms
were exempt.

## Fix

No alarm ends under that rule. The rollout's nights are judged again when the derived rule arrives.

## Cost

An `uncertain` alarm may stay until the rollout is over.

## Test

`test_no_alarm_ends_while_a_release_has_no_rule` in `tests/field/test_alarm_lists.py`.
