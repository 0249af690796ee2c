# metro.toml with 0.4.0

The output of `benchmarks.time_table` ([method](../where-the-time-goes.md), [summary](../speed-at-full-size.md)), on one VM of 8 cores.

1,000,000 sensors in 200 districts, of which 100,000 attack; seed 4001; round period 470 s.

| Schedule | Rounds | Release | Hours to the release | To 50% | To 99% | Radio seconds | Of those, to 99% | Accuracy | Recall at 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 95 | 95 | 18.07 | 18.18 | 18.79 | 1.481 | 1.333 | 92.78 | 68.32 |

- Schedule 1, the attackers' share of the counted votes: 18.4% in the first round, 19.0% on average, 27.6% at most.
- Violations: none.

## Schedule 1

A gateway's shares are percent of the time until 90% of the districts had finished: transmitting / receiving / silent for its duty cycle / idle.

| Phase, in hours | Start | Took | Limit | 50% / 90% / last district | Mean gateway | Busiest gateway | Sizes of the last districts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reports before the labels | 0.00 | 0.28 |  | 0.11 / 0.12 / 0.12 | 1.5 / 2.2 / 13.6 / 84.9 | 6.6 / 10.6 / 59.2 / 34.3 | 4,425, 25,000, 3,059 |
| First contact, concurrent | 0.28 | 5.44 | 2.27 | 5.44 / 5.47 / 5.59 | 1.7 / 2.2 / 15.0 / 83.3 | 8.1 / 12.6 / 73.1 / 18.8 | 505, 999, 1,268 |
| Wait for round 1 | 0.28 | 5.37 |  |  | 1.7 / 2.3 / 15.2 / 83.1 | 8.2 / 12.8 / 74.1 / 17.7 |  |
| Labelled rounds (70) | 5.65 | 9.14 | 0.18 | 9.09 / 9.10 / 9.11 | 0.8 / 0.7 / 6.8 / 92.5 | 4.0 / 3.8 / 36.0 / 60.0 | 5,138, 21,778, 14,822 |
| Review rounds (25) | 14.79 | 3.26 | 0.09 | 3.21 / 3.23 / 3.23 | 1.5 / 0.9 / 13.6 / 84.8 | 6.9 / 4.6 / 61.8 / 31.3 | 13,728, 1,824, 10,481 |
| Release computation | 18.05 | 0.01 |  |  | 0.9 / 0.4 / 8.0 / 91.1 | 10.9 / 0.8 / 89.1 / 0.0 |  |
| Rollout | 18.07 | 0.72 | 0.01 | 0.71 / 0.78 / 0.87 | 2.0 / 0.5 / 18.2 / 79.7 | 7.5 / 0.6 / 67.8 / 24.7 | 1,851, 193, 1,243 |
| **Total** |  | **18.79** | **2.55** |  |  |  |  |

| Sensors by rank; means per sensor | Finished, h | Median first wake, h | Median district | Missed wakes | Failed requests | Listening spans | Unicast releases | Behind a failed gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, 0% to 50% | 2.76 | 1.34 | 8,060 | 0.55 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 50% to 90% | 4.91 | 3.76 | 8,218 | 0.60 | 0.02 | 0.00 | 0.00 | 0.00 |
| First contact, 90% to 99% | 5.44 | 5.08 | 8,218 | 0.65 | 0.02 | 0.00 | 0.00 | 0.00 |
| First contact, 99% to 100% | 6.93 | 5.28 | 8,553 | 2.65 | 0.01 | 0.00 | 0.00 | 0.00 |
| Rollout, 0% to 50% | 0.11 | 0.05 | 8,382 | 0.00 | 0.00 | 2.00 | 0.00 | 0.00 |
| Rollout, 50% to 90% | 0.35 | 0.08 | 7,761 | 0.83 | 0.00 | 2.10 | 0.00 | 0.00 |
| Rollout, 90% to 99% | 0.72 | 0.08 | 8,218 | 2.80 | 0.00 | 2.24 | 0.00 | 0.00 |
| Rollout, 99% to 100% | 1.13 | 0.08 | 7,908 | 5.24 | 0.00 | 2.39 | 0.02 | 0.00 |

| Radio seconds per honest sensor | Total | Reports before the labels | Wait for round 1 | Labelled rounds (70) | Review rounds (25) | Release computation | Rollout | Afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Votes | 0.018 | 0.000 | 0.000 | 0.011 | 0.008 | 0.000 | 0.000 | 0.000 |
| Reports and other queries | 0.002 | 0.002 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Failed fetches | 0.004 | 0.000 | 0.002 | 0.001 | 0.000 | 0.000 | 0.000 | 0.001 |
| Release by unicast | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 | 0.000 |
| Review inputs, with a version | 0.025 | 0.000 | 0.000 | 0.000 | 0.025 | 0.000 | 0.000 | 0.000 |
| Versions | 0.016 | 0.000 | 0.000 | 0.016 | 0.000 | 0.000 | 0.000 | 0.000 |
| Labels | 0.002 | 0.000 | 0.002 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| First polls | 0.080 | 0.000 | 0.079 | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 |
| Polls at the standby | 0.036 | 0.000 | 0.000 | 0.001 | 0.000 | 0.000 | 0.000 | 0.035 |
| Idle polls | 0.155 | 0.000 | 0.011 | 0.060 | 0.022 | 0.000 | 0.005 | 0.057 |
| Handshakes | 0.088 | 0.001 | 0.059 | 0.002 | 0.000 | 0.000 | 0.000 | 0.025 |
| Carrier sense | 0.070 | 0.001 | 0.030 | 0.013 | 0.005 | 0.000 | 0.001 | 0.020 |
| Broadcast listening | 0.984 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 | 0.973 | 0.010 |
| **Total** | 1.481 | 0.004 | 0.183 | 0.105 | 0.060 | 0.001 | 0.980 | 0.148 |

## Whole run

| Single requests | Count | Failed | Median, s | p99, s |
| --- | --- | --- | --- | --- |
| Votes | 43,938 | 142 | 0.36 | 18.17 |
| Reports and other queries | 22,959 | 2,840 | 0.14 | 9.85 |
| Failed fetches | 39,549 | 39,549 | 36.24 | 47.87 |
| Release by unicast | 856 | 0 | 1.26 | 19.88 |
| Review inputs, with a version | 17,127 | 0 | 3.68 | 20.69 |
| Versions | 26,240 | 0 | 0.97 | 17.59 |
| Labels | 20,110 | 0 | 0.09 | 18.28 |
| First polls | 979,882 | 0 | 0.13 | 19.70 |
| Polls at the standby | 453,543 | 0 | 0.13 | 17.57 |
| Idle polls | 2,197,818 | 0 | 0.07 | 16.92 |
| Commits, in wall time | 95 | 0 | 0.19 | 0.56 |

- Busiest channel: 25.2% of a period. Busiest gateway: 9.1% of an hour. Busiest sensor: 5.5 s in an hour.
- Suppressed replies: 116. Delayed rounds: 0. Stall: none.
- The median commit reaches 50% / 90% / the last of the gateways after 0.188 / 0.208 / 0.216 s.
- Wall time: 2,834 s; limit 2,229 s, the CPU time over 8 cores. Seconds: clips 54, start 23, reports and labels 50, first contacts and rounds 2,006, release 45, rollout 611, check 46.
- Computing the release took 45.2 s of wall time.
- CPU seconds: cloud 2,611, gateway 4,051, sensor 10,488, other 398, controller 285.
- Largest process, MB: cloud 1,353, gateway 181, sensor 2,056, controller 4,373.
- 50% / 90% / the last of the sensor workers finish their steps in 2,089 / 2,279 / 2,355 s. Percent of their time: computing 48, waiting for gateways, disk or a core 29, waiting for other workers 10, waiting for the controller and the cloud 13.
