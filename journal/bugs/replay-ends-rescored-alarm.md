# A restore of an earlier backup ended an open leak alarm

**Found by** an independent test of restores and upgrades.

**Symptom.** A new release had scored a leak's last three nights as quiet, quiet and loud, so its alarm stayed open. After a restore from a backup that preceded those nights, or from one of 0.4.0, the alarm ended.

**Cause.** The backup's checkpoint precedes the replayed nights, and a record has each batch's highest release. So the nights were evaluated with scores that had come only after later nights.
A node that is behind a backlog could do the same.

| Option | Result |
|---|---|
| A rescored night ends no alarm unless it is the latest | A replay would merge an alarm that had truly ended with the next one, which then has the first one's closure |
| Evaluate each night with its earlier scores | After a rollout, the new threshold would meet the old release's scale, and raise false alarms |
| Apply a rule only to a restore's replay | A restore starts a rollout, whose end evaluates those nights again |
| **If the next night is rescored too, an end also needs the earlier scores** | The record already has them, for the stages |

**Fix.** `is_end_retroactive`. It also applies at the end of a rollout, so the reference model has that rule too.
The first version missed the earlier scores of a sensor whose key had been rotated since, which the model test found (seed 9323).

**Cost.** An end before the latest night decodes the sensor's record once more.

**Limit.** A replay can start an alarm by the later scores.

**Tests.** `test_a_restore_of_an_earlier_backup_ends_only_the_alarms_that_had_ended`, and `test_the_end_of_a_rollout_ends_no_alarm_by_later_scores_of_past_nights`.

An independent check found two cases that this fix missed: [several rescorings](several-rescorings-end-alarm.md) and [a discarded stage](discarded-stage-ends-alarm.md).
