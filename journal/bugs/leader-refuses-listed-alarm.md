# The leader refuses an alarm that a follower has just listed

**Found by** an independent test of the report path's fixes.

**Symptom.** While the leader was cut off from a sensor's two gateways, `alarms acknowledge` answered 400 for 5 of 6 IDs that a follower had just listed. Clients do not repeat a 400.

**Cause.** The leader resolves IDs against its own events. It gets an event by its own derivation, or by the anti-entropy that runs every second.

**Options.** None was built, so the bug is open.

| Option | Objection, from reading the code |
|---|---|
| Answer 503 for each unknown ID | A mistyped ID would never get its 400 |
| Pass the backup's barrier before refusing | Each barrier restarts the pass over all tables, and makes the peers flush their deferred reports. The retries of a mistyped ID could starve a backup |
| Wait a fixed time before refusing | It only narrows the window |
| A pass over the event table alone | It looks right, but needs a new request between the cloud nodes |

**Test.** `test_the_leader_does_not_refuse_an_id_that_a_follower_has_listed` is an expected failure.
