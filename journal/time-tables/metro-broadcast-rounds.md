# metro.toml with the wake-up signal and broadcast rounds

The output of `benchmarks.time_table` ([method](../where-the-time-goes.md), [summary](../time-with-broadcast-rounds.md)), on one VM of 32 cores.

1,000,000 sensors in 200 districts, of which 100,000 attack; seed 6001; round period 90 s.

| Schedule | Rounds | Release | Hours to the release | To 50% | To 99% | Radio seconds | Of those, to 99% | Accuracy | Recall at 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 60 | 60 | 7.10 | 7.13 | 7.39 | 1.153 | 0.797 | 93.10 | 71.25 |

- Schedule 1, the attackers' share of the counted votes: 17.9% in the first round, 15.7% on average, 25.2% at most. By round: 57/319 60/238 62/269 60/292 68/297 53/292 71/315 58/291 58/288 53/291 63/317 59/304 71/326 47/288 58/305 52/314 46/289 51/275 62/302 56/277 46/270 55/260 65/275 52/282 65/320 56/355 69/457 68/492 58/477 66/505 57/453 64/455 60/486 54/440 60/497 63/466 47/427 68/494 54/461 55/476 65/487 59/451 62/441 57/469 58/465 43/453 55/467 47/449 64/465 65/493 61/516 54/430 58/463 57/495 59/474 65/466 63/474 42/417 61/496 58/433.
- Radio seconds per month: none.
- Violations: none.

### Schedule 1

A gateway's shares are percent of the time until 90% of the districts had finished: transmitting / receiving / silent for its duty cycle / idle.

| Phase, in hours | Start | Took | Limit | 50% / 90% / last district | Mean gateway | Busiest gateway | Sizes of the last districts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, concurrent | 0.00 | 5.34 | 2.45 | 5.34 / 5.36 / 5.42 | 1.5 / 1.5 / 13.4 / 85.1 | 7.5 / 8.2 / 67.1 / 25.5 | 193, 388, 281 |
| Wait for round 1 | 0.00 | 5.59 |  |  | 1.5 / 1.4 / 13.1 / 85.4 | 7.3 / 8.0 / 65.5 / 27.3 |  |
| Labelled rounds (25) | 5.59 | 0.62 | 0.07 | 0.61 / 0.62 / 0.63 | 1.6 / 1.3 / 14.8 / 83.6 | 5.5 / 6.6 / 49.9 / 44.6 | 1,906, 9,522, 3,340 |
| Review rounds (35) | 6.21 | 0.88 | 0.11 | 0.86 / 0.87 / 0.87 | 3.5 / 1.9 / 31.2 / 65.3 | 9.0 / 5.2 / 81.3 / 9.7 | 3,382, 3,176, 5,518 |
| Release computation | 7.09 | 0.01 |  |  | 1.0 / 0.7 / 8.6 / 90.4 | 11.7 / 0.7 / 88.3 / 0.0 |  |
| Rollout | 7.10 | 0.29 | 0.01 | 0.28 / 0.32 / 0.32 | 7.7 / 0.5 / 69.6 / 22.6 | 9.5 / 1.9 / 85.3 / 5.2 | 3,216, 8,915, 4,997 |
| **Total** |  | **7.39** | **2.64** |  |  |  |  |

| Sensors by rank; means per sensor | Finished, h | Median first wake, h | Median district | Missed wakes | Failed requests | Listening spans | Unicast releases | Behind a failed gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, 0% to 50% | 2.71 | 1.34 | 8,218 | 1.02 | 0.00 | 0.00 | 0.00 | 0.00 |
| First contact, 50% to 90% | 4.86 | 3.76 | 8,218 | 1.05 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 90% to 99% | 5.34 | 5.08 | 8,218 | 1.06 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 99% to 100% | 5.95 | 5.34 | 8,060 | 2.94 | 0.01 | 0.00 | 0.00 | 0.00 |
| Rollout, 0% to 50% | 0.03 | 0.02 | 7,908 | 0.00 | 0.00 | 2.00 | 0.00 | 0.00 |
| Rollout, 50% to 90% | 0.12 | 0.02 | 8,730 | 1.59 | 0.00 | 2.02 | 0.00 | 0.00 |
| Rollout, 90% to 99% | 0.29 | 0.02 | 8,730 | 6.28 | 0.00 | 2.08 | 0.00 | 0.00 |
| Rollout, 99% to 100% | 0.92 | 0.02 | 8,382 | 11.06 | 0.00 | 2.34 | 0.01 | 0.00 |

| Radio seconds per honest sensor | Total | Wait for round 1 | Labelled rounds (25) | Review rounds (35) | Release computation | Rollout | Afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Votes | 0.009 | 0.000 | 0.002 | 0.006 | 0.000 | 0.000 | 0.000 |
| Failed fetches | 0.032 | 0.031 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 |
| Release by unicast | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 | 0.000 |
| Review inputs, with a version | 0.012 | 0.000 | 0.000 | 0.012 | 0.000 | 0.000 | 0.000 |
| Versions | 0.004 | 0.000 | 0.004 | 0.000 | 0.000 | 0.000 | 0.000 |
| Labels | 0.002 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 |
| First polls | 0.098 | 0.074 | 0.002 | 0.004 | 0.000 | 0.000 | 0.018 |
| Polls at the standby | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Idle polls | 0.084 | 0.008 | 0.003 | 0.006 | 0.000 | 0.001 | 0.065 |
| Handshakes | 0.002 | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Carrier sense | 0.063 | 0.024 | 0.007 | 0.002 | 0.000 | 0.000 | 0.029 |
| Broadcast listening | 0.847 | 0.008 | 0.006 | 0.010 | 0.001 | 0.581 | 0.240 |
| **Total** | 1.153 | 0.148 | 0.025 | 0.040 | 0.001 | 0.583 | 0.356 |

### Whole run

| Single requests | Count | Failed | Median, s | p99, s |
| --- | --- | --- | --- | --- |
| Votes | 23,730 | 148 | 0.36 | 20.83 |
| Failed fetches | 13,312 | 13,312 | 37.06 | 43.17 |
| Release by unicast | 984 | 0 | 0.74 | 19.11 |
| Review inputs, with a version | 8,147 | 0 | 3.87 | 22.74 |
| Versions | 4,778 | 0 | 0.99 | 19.70 |
| Labels | 17,589 | 0 | 0.10 | 9.64 |
| First polls | 1,000,000 | 0 | 0.09 | 16.74 |
| Polls at the standby | 7,990 | 0 | 0.14 | 17.66 |
| Idle polls | 1,493,872 | 0 | 0.07 | 10.67 |
| Commits, in wall time | 60 | 0 | 0.11 | 0.17 |

- Busiest channel: 31.3% of a period. Busiest gateway: 9.0% of an hour. Busiest sensor: 9.6 s in an hour.
- Suppressed replies: 0. Delayed rounds: 0. Stall: none.
- The median commit reaches 50% / 90% / the last of the gateways after 0.111 / 0.120 / 0.124 s.
- Wall time: 1,005 s; limit 434 s, the CPU time over 32 cores. Seconds: clips 32, start 18, reports and labels 422, first contacts and rounds 167, release 26, rollout 297, check 44.
- Computing the release took 25.9 s of wall time.
- CPU seconds: cloud 875, gateway 3,168, sensor 9,377, other 385, controller 91.
- Largest process, MB: cloud 1,950, gateway 187, sensor 832, controller 5,713.
- 50% / 90% / the last of the sensor workers finish their steps in 598 / 730 / 826 s. Percent of their time: computing 32, waiting for gateways, disk or a core 33, waiting for other workers 26, waiting for the controller and the cloud 9.
