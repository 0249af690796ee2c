# The time for first contacts left no room for polls

**Found by** a measurement of [the early fetch](../early-fetch.md#the-shorter-time-for-first-contacts-was-withdrawn), which has the runs.

**Symptom.** Two districts of 25,000 sensors are each other's standby, and every sensor holds a clip. The channels fell behind after 3.5 h of the planned 5.4 h, and 5.2% of the sensors missed round 1.

**Cause.** The plan gave the first contacts 15% of a channel. The sensors that are already on poll both of their gateways, which took another 7.3% of it.

| Option | Result |
|---|---|
| 12.5% for every fleet | Clean for that pair, and an hour longer for every large fleet |
| First contacts and polls within 18%, the limit of unslotted access | 7.5 h for that pair. Polls have slots, and the run at 19.8% was clean |
| **Both within 19.8%, for each gateway** | 6.5 h for that pair. Nothing changes for a gateway that under 32,700 sensors poll |

**Cost.** `scenarios/metro.toml` plans 0, 1.1 and 0.5 h more on seeds 4004 to 4006. The limit rests on one clean run at 19.8% and two overloaded ones at 22.3%.

**A question for separate machines.** Does `metro.toml` take that much longer at full size, and keep every promise? One run needs 8 cores for half an hour.
It does: 9.1, 11.1 and 9.7 h in place of 9.1, 10.0 and 9.3, without a violation. The [time tables](../time-tables/metro-after.md) precede this change.

**Test.** `test_the_first_contacts_leave_room_for_the_earlier_sensors_polls`.
