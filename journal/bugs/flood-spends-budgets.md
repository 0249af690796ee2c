# A flood of hellos spent the sensors' budgets, and delayed a release

**Found by** the [metered hour](../promise-check.md#the-metered-hour) of the independent checker.

**Symptom.** Forged hellos named every sensor of one district, 40 times a second, and its primary gateway restarted four times in 13 minutes. Two C sensors then got a rollback
later than the longest sleep, although their standby answered. They logged `over_budget` when the meter showed under a third of their budget. Python sensors logged it too. One of the two never got the rollback, and by the run's end 27 of 48 sensors had been late.

**Cause.** A gateway gave priority to a sensor's first four challenges per session, and anyone could take those with hellos. After a restart, the real sensor's request needs a challenge, which then competed with the flood.
Each of its four attempts keeps a full reply reserved, twice for duplicates, so such a wake took 15% of the default budget for an hour or more. After a few of them, one lost reply at the standby left no budget for a retry.
The existing test of a flood named every sensor but the one that it woke.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| Renew the four challenges over time | The flood takes those too |
| Count hellos and protected requests separately | It passes the first test, but a forged protected request is as easy to send as a hello |
| Count by source address | A flood can forge it |
| The sensor falls back to a hello after one timeout | At 10% loss, a fifth of all wakes would open a session. Sensors of 0.4.0 gain nothing |
| Priority for each authentic request with a rising sequence number, without a limit | It resists replays of one request, but a recording of a day's requests would outrank all downloads for hours |
| **Four further challenges for datagrams under the sensor's key** | Chosen |

**Fix.** The gateway stores each session's ID context. After a restart it verifies a request with those keys, only to give its challenge priority; it never replies under them. That also serves sensors of 0.4.0.
A sensor without a session adds a tag to its hello once the gateway has failed to answer. A tag on every hello would have changed the airtime of all plans.
These challenges outrank the unauthenticated ones. At the same priority, a flood that named 500 sensors still took their credit, since it has four challenges for each.

**Cost.** A row of about 20 bytes per sensor, and a sync before each session's first reply. A repeated hello has 5 more bytes. The firmware grows by under 100 bytes.

**Open.** Whoever records one of the sensor's requests, or its tag, can replay it and take those four challenges too (`flood_that_replays`, an expected failure).
A gateway with an empty disk cannot verify the request, so that sensor pays for one unanswered wake, as if the gateway had been down.

**Also open.** An independent test of this fix found three cases in which a flood without any key still denies a session for as long as it lasts (`denies_no_session`, expected failures). No fix has been tried.

- The radio loses the four challenges, which only a session renews. One more per longest sleep would end that. A faster renewal would let replays take the downloads' airtime.
- After `nodes replace`, the sensor computes its tag under the gateway's earlier generation, and learns the new one only from a challenge.
- A sensor of 0.4.0 that has no session sends no tag.

**Tests.** `test_flood_that_names_a_sensor_does_not_spend_its_budget_after_a_gateway_restart` and those after it, and for the C sensor `test_opens_a_session_during_a_flood_that_names_it`.
