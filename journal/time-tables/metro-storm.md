# metro_storm.toml with 0.5.0

The output of `benchmarks.time_table` ([method](../where-the-time-goes.md), [summary](../speed-at-full-size.md)), on one VM of 8 cores.

1,000,000 sensors in 200 districts, of which 100,000 attack; seed 4004; round period 190 s.

| Schedule | Rounds | Release | Hours to the release | To 50% | To 99% | Radio seconds | Of those, to 99% | Accuracy | Recall at 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 60 | 60 | 8.82 | 8.86 | 9.09 | 0.904 | 0.788 | 93.33 | 71.59 |

- Schedule 1, the attackers' share of the counted votes: 14.4% in the first round, 13.3% on average, 24.7% at most.
- Violations: none.

## Schedule 1

A gateway's shares are percent of the time until 90% of the districts had finished: transmitting / receiving / silent for its duty cycle / idle.

| Phase, in hours | Start | Took | Limit | 50% / 90% / last district | Mean gateway | Busiest gateway | Sizes of the last districts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, concurrent | 0.00 | 5.35 | 2.27 | 5.35 / 5.36 / 5.44 | 1.2 / 1.4 / 10.5 / 88.3 | 5.8 / 7.9 / 52.4 / 41.8 | 281, 340, 193 |
| Wait for round 1 | 0.00 | 5.64 |  |  | 1.1 / 1.4 / 10.2 / 88.6 | 5.7 / 7.7 / 51.1 / 43.2 |  |
| Labelled rounds (25) | 5.64 | 1.32 | 0.07 | 1.29 / 1.30 / 1.31 | 1.1 / 1.0 / 10.3 / 88.5 | 6.3 / 4.7 / 56.8 / 36.9 | 3,176, 7,483, 1,693 (fault) |
| Review rounds (35) | 6.96 | 1.85 | 0.10 | 1.83 / 1.83 / 1.84 | 2.3 / 1.4 / 20.7 / 77.0 | 7.6 / 9.0 / 68.6 / 23.8 | 5,439 (fault), 9,744, 849 (fault) |
| Release computation | 8.81 | 0.01 |  |  | 0.6 / 0.4 / 5.0 / 94.4 | 13.3 / 0.6 / 86.7 / 0.0 |  |
| Rollout | 8.82 | 0.27 | 0.01 | 0.27 / 0.31 / 0.36 | 3.0 / 0.1 / 27.3 / 69.6 | 3.4 / 0.3 / 30.3 / 66.3 | 1,439, 2,160 (fault), 16,169 |
| **Total** |  | **9.09** | **2.44** |  |  |  |  |

| Sensors by rank; means per sensor | Finished, h | Median first wake, h | Median district | Missed wakes | Failed requests | Listening spans | Unicast releases | Behind a failed gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, 0% to 50% | 2.72 | 1.35 | 8,218 | 0.58 | 0.00 | 0.00 | 0.00 | 0.24 |
| First contact, 50% to 90% | 4.87 | 3.76 | 8,218 | 0.61 | 0.01 | 0.00 | 0.00 | 0.24 |
| First contact, 90% to 99% | 5.35 | 5.07 | 8,060 | 0.61 | 0.01 | 0.00 | 0.00 | 0.24 |
| First contact, 99% to 100% | 6.00 | 5.33 | 7,908 | 1.62 | 0.00 | 0.00 | 0.00 | 0.24 |
| Rollout, 0% to 50% | 0.05 | 0.02 | 7,350 | 0.00 | 0.00 | 2.00 | 0.00 | 0.23 |
| Rollout, 50% to 90% | 0.14 | 0.03 | 8,915 | 0.82 | 0.00 | 2.07 | 0.00 | 0.25 |
| Rollout, 90% to 99% | 0.27 | 0.04 | 8,915 | 2.68 | 0.00 | 2.11 | 0.00 | 0.25 |
| Rollout, 99% to 100% | 1.57 | 0.03 | 8,382 | 5.19 | 0.00 | 2.17 | 0.00 | 0.24 |

| Radio seconds per honest sensor | Total | Wait for round 1 | Labelled rounds (25) | Review rounds (35) | Release computation | Rollout | Afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Votes | 0.011 | 0.000 | 0.003 | 0.008 | 0.000 | 0.000 | 0.000 |
| Failed fetches | 0.002 | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 |
| Release by unicast | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Review inputs, with a version | 0.024 | 0.000 | 0.000 | 0.024 | 0.000 | 0.000 | 0.000 |
| Versions | 0.005 | 0.000 | 0.005 | 0.000 | 0.000 | 0.000 | 0.000 |
| Labels | 0.002 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 |
| First polls | 0.086 | 0.086 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Polls at the standby | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Idle polls | 0.124 | 0.012 | 0.009 | 0.015 | 0.000 | 0.000 | 0.087 |
| Handshakes | 0.009 | 0.001 | 0.001 | 0.001 | 0.000 | 0.000 | 0.005 |
| Carrier sense | 0.039 | 0.016 | 0.003 | 0.004 | 0.000 | 0.000 | 0.016 |
| Broadcast listening | 0.601 | 0.000 | 0.000 | 0.000 | 0.001 | 0.593 | 0.006 |
| **Total** | 0.904 | 0.118 | 0.023 | 0.052 | 0.001 | 0.594 | 0.117 |

## Whole run

| Single requests | Count | Failed | Median, s | p99, s |
| --- | --- | --- | --- | --- |
| Votes | 23,762 | 146 | 0.36 | 19.00 |
| Failed fetches | 21,048 | 21,048 | 37.40 | 44.79 |
| Release by unicast | 643 | 0 | 0.81 | 19.53 |
| Review inputs, with a version | 16,467 | 0 | 3.79 | 21.28 |
| Versions | 6,851 | 0 | 1.05 | 19.06 |
| Labels | 16,375 | 0 | 0.10 | 17.87 |
| First polls | 1,000,000 | 0 | 0.08 | 16.62 |
| Polls at the standby | 10,499 | 0 | 0.13 | 18.23 |
| Idle polls | 1,611,472 | 0 | 0.07 | 16.93 |
| Commits, in wall time | 60 | 0 | 0.20 | 2.24 |

- Busiest channel: 23.2% of a period. Busiest gateway: 8.5% of an hour. Busiest sensor: 8.3 s in an hour.
- Suppressed replies: 1,609. Delayed rounds: 0. Stall: none.
- The median commit reaches 50% / 90% / the last of the gateways after 0.189 / 0.229 / 0.234 s.
- Wall time: 2,350 s; limit 1,573 s, the CPU time over 8 cores. Seconds: clips 60, start 19, reports and labels 784, first contacts and rounds 739, release 35, rollout 675, check 38.
- Computing the release took 34.5 s of wall time.
- CPU seconds: cloud 2,093, gateway 3,087, sensor 6,943, other 402, controller 60.
- Largest process, MB: cloud 1,274, gateway 183, sensor 2,130, controller 3,172.
- 50% / 90% / the last of the sensor workers finish their steps in 1,788 / 2,007 / 2,090 s. Percent of their time: computing 39, waiting for gateways, disk or a core 41, waiting for other workers 14, waiting for the controller and the cloud 6.
