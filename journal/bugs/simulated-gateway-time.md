# A simulated gateway told a time that was up to a period ahead

**Found by** an independent test, in which `simulate` counted 582 votes before sensors compared their gateways' times, and 530 after, although all clocks were right.

**Symptom.** With 40 sensors, 20 rounds of 600 s, a `miss_rate` of 0.1, a `reboot_rate` of 0.3, 30% loss and 10% duplicates, a run had 240 to 321 comparisons and 12 to 19 disputes.
Without loss, duplicates and reboots it had 131 and 23. A comparison costs airtime, and a sensor in a dispute has no labels and abstains.

**Cause.** The simulator runs a period's exchanges with the primaries first, and then resumes the sensors that need a standby, at their earlier times.
`Medium.run_events` never lowered `gateway_times_s`, so the gateway answered them with the time of its latest request. The sensor took that for an error of its own clock.
Real nodes do not run this code.

**Fix.** A gateway's clock shows each request's arrival time. A first attempt did only that, and was undone because two tests failed:

| Test | Cause | Remedy |
|---|---|---|
| `test_result_does_not_depend_on_the_core_count` | One sensor's release was deferred in one run only. Admission compared the bytes of later requests with the allowance of the earlier time, which puts an idle channel at its limit. There a race can decide: a datagram that nobody awaits is handled at its own time or the next one's | `OutOfOrderAdmission` uses the latest request's time |
| `test_gateway_wiped_with_votes_in_flight_loses_none` | [A bug of the sensor](lost-fetch-skips-round.md), which also showed without the attempt | Fixed there |

Both tests are unchanged. In the first one's scenario, 1 and 4 cores now send the same datagrams at the same times, with seeds 1 to 5.
The scenario above, with 4 districts and a width of 4, counts 663 / 656 / 656 votes with both fixes, against 584 / 549 / 564 (seeds 931 / 932 / 933).

The race itself remains. It could change a result if `reorder_rate` or bursts meet a channel that is exactly at its limit; that was not observed or searched for.

**Tests.** `test_gateway_clock_shows_the_arrival_time_after_a_run_with_later_requests` and `test_resumed_request_is_deferred_only_if_the_channel_is_full`.
