# A stage that a restore had discarded ended an alarm

**Found by** an independent check of the fix for [a replay's later scores](replay-ends-rescored-alarm.md).

**Symptom.** A staged release scored a leak's last two nights as quiet. After the restore of a backup from before that stage, the replay ended the alarm.

**Cause.** The restored log has no record of the stage, and every discarded release counted as deployed.

| Option | Result |
|---|---|
| Count every discarded release as staged | No alarm would end while the fleet keeps one, and the ends before the last 16 nights would be lost |
| Ask the gateways | They know only their latest release and stage |
| **Count it as staged only while it has scored the sensor's latest night** | The release after a stage scores that night again, so only that release can be an unfinished stage |

**Fix.** `UndeployedReleases.narrow_to_sensor`. If the log has no later release, a night from after the restore shows that the fleet keeps the discarded one, which then ends alarms as before.

**Cost.** After a restore, an alarm that a discarded release had rightly ended stays open until its sensor reports with the restored one.

**Tests.** `by_a_discarded_stage`, `test_an_end_under_a_discarded_release_awaits_the_next_alarm_or_release` and `test_a_discarded_release_that_the_fleet_keeps`.
