# A restarted gateway replaced a download by windows beyond the deadline

**Found by** the second run of the [metered fleet](../promise-check.md#the-metered-hour).

**Symptom.** Ten of 48 sensors got a release or rollback after 273 to 338 s, against a longest sleep of 262 s.

**Cause.** A gateway dates a release only if it sees it arrive. After a restart it took the deadline for passed, and then gave a polling sensor three windows in place of the download, even just before the real deadline.
The three sensors that were traced listened to none of them, probably because their ledgers were beyond the 40% that listening may fill, and downloaded the release afterwards.
A gateway that learned of a release after a time without a leader made the same mistake: it counted the longest sleep from then.

**Options.** The cloud could send the release's age, which needs a new field and a date that survives a change of leader. The gateway could store the arrival time, which helps neither one that was down at that time nor an empty disk. Neither was built.

**Fix.** The gateway bounds the deadline on both sides: the release came after its last contact with a leader, and before it learned of it. Windows replace a download only before the earliest deadline, or after the latest.
In between it serves downloads as its airtime allows, and a deferred sensor gets windows, as it always did.

**Cost.** A restart during a rollout costs airtime. These runs had 2,000 production sensors on the in-memory radio, a duty cycle of 10%, and seed 4001. No sensor was late in any of them, with or without the fix.

| Longest sleep; restart after; loss | Bytes per sensor, without listening: before, after | Retries: before, after |
|---|---|---|
| 3,273 s; none; 3% | 175, 175 | 128, 128 |
| 3,273 s; 10% of it; 3% | 328, 484 | 241, 895 |
| 6,545 s; 10%; 3% | 328, 739 | 257, 1,090 |
| 2,182 s; 1%; 10% | 421, 528 | 1,438, 2,472 |
| 2,182 s; 60%; 10% | 291, 288 | 651, 630 |
| 1,833 s; 10%; 10% | 368, 480 | 1,035, 1,953 |

**Tests.** `test_a_restarted_gateway_announces_no_window_beyond_the_deadline`, and the two after it.
