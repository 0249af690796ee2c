# An alarm that a restore derives again has another ID (open)

**Found by** an independent test of restores.

**Symptom.** `S0073-1` became `S0073-1r1000000`, and commands refused the ID that a work order had.

**Cause.** The lost log may have counted other alarms, so [the ID names the restore](../alarms-in-the-cloud.md#the-id).

The attempt was to accept the earlier ID as an alias. A wrong alias closes a live leak with the outcome of another alarm, and labels it.

| Accept it | Result |
|---|---|
| Always | A later, different alarm takes a lost one's ID, which `test_a_new_alarm_does_not_reuse_the_id_of_a_lost_alarm` forbids |
| If the alarm began before the restore | The gateways keep 16 days, so an older backup loses whole alarms, and the open one gets their number |
| If no report is missing, and no other three nights could have raised an alarm | A lost rule can be as low as -2. In 16 nights of `field` (4,000 sensors, seed 711), 40% of the sensors have such nights, and 10% above 0. A lost release may also have alarmed on any nights that have been rescored since, and each restore is followed by a rescoring |

So the evidence rarely decides, and the operator does: the refusal now names the sensor's alarm with that number, and its start.
The two IDs during a partition are unchanged. They last until the nodes meet, and [no design avoids them](../../docs/reference/fault-model.md#alarms-and-labels).

**Tests.** `test_the_refusal_of_an_id_that_a_restore_has_lost_names_the_new_one`. `accepts_its_earlier_id` and `give_one_alarm_the_same_id` are expected to fail.
