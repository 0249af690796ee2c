# A small budget delays the release of a slow sensor (open)

**Found by** an independent test of the simulator's radio options.

**Symptom.** `maskvote load-test` accepts this scenario, which has no faults. Two slow sensors get the release after 13.3 and 13.7 h, and `verify` reported no violation of P10.

```toml
seed = 7008
rounds = 6
model = { width = 8 }
fleet = { district_sizes = [700, 150, 150] }
availability = { miss_rate = 0.0 }
radio = { gateway_duty_cycle = 0.01, seconds_per_hour = 10, loss_rate = 0.2, slow_share = 0.05, duplicate_rate = 0.2 }
```

**Cause.** The sensor's own budget refuses the requests. Of the slow sensors' 260 failed wakes in the rollout, 249 ended `OVER_BUDGET` and 11 `UNREACHABLE`.

- At 2,000 bit/s, 10 s are 2,500 bytes. The plan knows only the fleet's bit rate, so it assumes ten times as much.
- With `max_duplicates = 1`, each datagram is charged twice. A block of at most 156 bytes then needs about 700 bytes for its request and reply.
- A fetch must leave 580 bytes for a vote, also after the last round. A request is therefore refused below about 1,300 available bytes.
- A lost request or reply keeps its reservation for up to two hours. Most wakes can afford one request or none, and no retry.
- After a failure the sensor changes gateways, and each gateway has its own partial download. One late sensor had a partial download at both.

**Not fixed.** Without the bytes for the vote, the last delivery came after 8.2 h in that one run. That still exceeds the plan's 6.5 h, and a sensor could then fetch a version without the budget for its vote.
The change would also be needed in the C sensor. A complete fix needs a plan that knows the slow sensors' rate, and refuses the schedule or gives them their own windows.

**The checker.** The history recorded a wake without budget as `UNREACHABLE`, which excuses the time until the next wake. It is now `OVER_BUDGET`, and that time counts, unless both of the sensor's gateways were down.
`verify` now reports the run above. Two gaps remain:

- A wake without an answer is excused whatever the reason: the scenario's loss, collisions, or a reply that the gateway's duty cycle suppressed. To separate them, the history needs the reason for each missing reply.
- The limit is 12 h, even if the plan's longest sleep is shorter.

**Tests.** `test_slow_sensors_with_a_small_budget_get_the_release_in_time` is an expected failure. `test_wakes_without_budget_are_not_recorded_as_unreachable` and a planted history in `test_checker.py` cover the checker.
