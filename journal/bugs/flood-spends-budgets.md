# A flood of hellos spends the sensors' budgets, and delays a release (open)

**Found by** the [metered hour](../promise-check.md#the-metered-hour) of the independent checker.

**Symptom.** Forged hellos named every sensor of one district, 40 times a second, and its primary gateway restarted four times in 13 minutes. Two C sensors then got a rollback
later than the longest sleep, although their standby answered. They logged `over_budget` when the meter showed under a third of their budget. Python sensors logged it too. One of the two never got the rollback, and by the run's end 27 of 48 sensors had been late.

**Cause.** A gateway gives priority to a sensor's first four challenges per session, and anyone can take those with hellos. After a restart, the real sensor's request needs a challenge, which then competes with the flood and is usually suppressed.
Each of its four attempts keeps a full reply reserved, twice for duplicates, so such a wake takes 15% of the default budget for an hour or more. After a few of them, one lost reply at the standby leaves no budget for a retry.
The existing test of a flood names every sensor but the one that it wakes.

**Not fixed, and no fix has been tried.** Two options remain:

- The gateway renews a sensor's priority challenges over time. A flood takes those too, unless the request must prove its sender, as an urgent hello does with its tag.
- The sensor ends a wake's attempts at a silent gateway sooner, or starts with the standby, once that gateway has cost a share of the budget. That changes both sensors.

**Test.** `test_flood_that_names_a_sensor_does_not_spend_its_budget_after_a_gateway_restart` is an expected failure. It passes if the flood names another sensor.
