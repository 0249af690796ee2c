# Two schedules of metro.toml with 0.5.0

The output of `benchmarks.time_table` ([method](../where-the-time-goes.md), [summary](../speed-at-full-size.md)), on one VM of 8 cores.

1,000,000 sensors in 200 districts, of which 100,000 attack; seed 4004; round period 190 s.

| Schedule | Rounds | Release | Hours to the release | To 50% | To 99% | Radio seconds | Of those, to 99% | Accuracy | Recall at 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 60 | 60 | 8.82 | 8.86 | 9.08 | 0.869 | 0.754 | 93.20 | 71.74 |
| 2 | 60 | 121 | 6.18 | 6.28 | 10.94 | 0.659 | 0.604 | 93.26 | 72.80 |

- Schedule 1, the attackers' share of the counted votes: 14.4% in the first round, 13.3% on average, 20.9% at most.
- Schedule 2, the attackers' share of the counted votes: 16.1% in the first round, 15.0% on average, 26.1% at most.
- Stages are off: a later release is counted as deployed to the whole fleet at once. In production, its stages add nights of comparison on samples of the fleet.
- Violations: none.

## Schedule 1

A gateway's shares are percent of the time until 90% of the districts had finished: transmitting / receiving / silent for its duty cycle / idle.

| Phase, in hours | Start | Took | Limit | 50% / 90% / last district | Mean gateway | Busiest gateway | Sizes of the last districts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, concurrent | 0.00 | 5.35 | 2.27 | 5.35 / 5.36 / 5.44 | 1.2 / 1.4 / 10.5 / 88.3 | 5.8 / 7.9 / 52.4 / 41.8 | 281, 340, 193 |
| Wait for round 1 | 0.00 | 5.64 |  |  | 1.1 / 1.4 / 10.2 / 88.6 | 5.7 / 7.7 / 51.1 / 43.2 |  |
| Labelled rounds (25) | 5.64 | 1.32 | 0.07 | 1.29 / 1.30 / 1.31 | 1.1 / 0.8 / 9.7 / 89.2 | 6.3 / 4.7 / 56.8 / 36.9 | 3,176, 7,483, 6,977 |
| Review rounds (35) | 6.96 | 1.85 | 0.10 | 1.83 / 1.83 / 1.85 | 2.2 / 1.2 / 19.7 / 78.1 | 5.8 / 4.1 / 51.9 / 42.4 | 6,977, 12,408, 5,439 |
| Release computation | 8.81 | 0.01 |  |  | 0.5 / 0.3 / 4.4 / 95.1 | 13.3 / 0.6 / 86.7 / 0.0 |  |
| Rollout | 8.82 | 0.26 | 0.01 | 0.26 / 0.31 / 0.34 | 3.0 / 0.0 / 27.3 / 69.7 | 3.4 / 0.2 / 30.3 / 66.4 | 1,341, 1,048, 25,000 |
| **Total** |  | **9.08** | **2.44** |  |  |  |  |

| Sensors by rank; means per sensor | Finished, h | Median first wake, h | Median district | Missed wakes | Failed requests | Listening spans | Unicast releases | Behind a failed gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, 0% to 50% | 2.72 | 1.35 | 8,218 | 0.58 | 0.00 | 0.00 | 0.00 | 0.00 |
| First contact, 50% to 90% | 4.87 | 3.76 | 8,218 | 0.61 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 90% to 99% | 5.35 | 5.07 | 8,060 | 0.61 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 99% to 100% | 5.85 | 5.33 | 7,908 | 1.62 | 0.00 | 0.00 | 0.00 | 0.00 |
| Rollout, 0% to 50% | 0.04 | 0.02 | 7,350 | 0.00 | 0.00 | 2.00 | 0.00 | 0.00 |
| Rollout, 50% to 90% | 0.14 | 0.04 | 9,109 | 0.77 | 0.00 | 2.02 | 0.00 | 0.00 |
| Rollout, 90% to 99% | 0.26 | 0.04 | 8,382 | 2.68 | 0.00 | 2.03 | 0.00 | 0.00 |
| Rollout, 99% to 100% | 2.01 | 0.03 | 8,382 | 5.23 | 0.00 | 2.06 | 0.00 | 0.00 |

| Radio seconds per honest sensor | Total | Wait for round 1 | Labelled rounds (25) | Review rounds (35) | Release computation | Rollout | Afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Votes | 0.011 | 0.000 | 0.003 | 0.008 | 0.000 | 0.000 | 0.000 |
| Failed fetches | 0.002 | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Release by unicast | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Review inputs, with a version | 0.024 | 0.000 | 0.000 | 0.024 | 0.000 | 0.000 | 0.000 |
| Versions | 0.006 | 0.000 | 0.006 | 0.000 | 0.000 | 0.000 | 0.000 |
| Labels | 0.002 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 |
| First polls | 0.086 | 0.086 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Polls at the standby | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Idle polls | 0.125 | 0.012 | 0.008 | 0.012 | 0.000 | 0.000 | 0.091 |
| Handshakes | 0.002 | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Carrier sense | 0.037 | 0.016 | 0.002 | 0.003 | 0.000 | 0.000 | 0.016 |
| Broadcast listening | 0.575 | 0.000 | 0.000 | 0.000 | 0.001 | 0.567 | 0.006 |
| **Total** | 0.869 | 0.118 | 0.019 | 0.048 | 0.001 | 0.568 | 0.116 |

## Schedule 2

A gateway's shares are percent of the time until 90% of the districts had finished: transmitting / receiving / silent for its duty cycle / idle.

| Phase, in hours | Start | Took | Limit | 50% / 90% / last district | Mean gateway | Busiest gateway | Sizes of the last districts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First poll after retrain, concurrent | 0.00 | 10.89 |  | 10.89 / 10.91 / 10.96 | 1.6 / 0.9 / 14.8 / 83.6 | 5.3 / 4.6 / 47.6 / 47.2 | 388, 1,122, 689 |
| Wait for round 1 | 0.00 | 3.00 |  |  | 0.5 / 0.5 / 4.5 / 95.0 | 2.3 / 2.5 / 21.0 / 76.7 |  |
| Labelled rounds (36) | 3.00 | 1.90 | 0.09 | 1.88 / 1.88 / 1.89 | 1.0 / 0.9 / 9.2 / 89.7 | 5.8 / 5.2 / 52.5 / 41.7 | 6,530, 13,251, 25,000 |
| Review rounds (24) | 4.90 | 1.27 | 0.07 | 1.25 / 1.25 / 1.27 | 2.9 / 1.7 / 26.5 / 70.5 | 9.0 / 7.5 / 81.4 / 9.5 | 431, 3,837, 9,311 |
| Release computation | 6.17 | 0.01 |  |  | 0.9 / 0.7 / 7.6 / 91.5 | 13.9 / 4.4 / 86.1 / 0.0 |  |
| Rollout | 6.18 | 4.76 | 0.01 | 4.76 / 4.80 / 4.82 | 2.3 / 1.0 / 20.4 / 77.3 | 5.9 / 5.0 / 53.4 / 40.7 | 1,219, 1,268, 1,590 |
| **Total** |  | **10.94** | **0.17** |  |  |  |  |

| Sensors by rank; means per sensor | Finished, h | Median first wake, h | Median district | Missed wakes | Failed requests | Listening spans | Unicast releases | Behind a failed gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First poll after retrain, 0% to 50% | 5.25 | 2.38 | 8,060 | 0.60 | 0.00 | 0.00 | 0.00 | 0.00 |
| First poll after retrain, 50% to 90% | 9.86 | 7.52 | 8,218 | 0.60 | 0.00 | 0.00 | 0.00 | 0.00 |
| First poll after retrain, 90% to 99% | 10.89 | 10.34 | 8,218 | 0.60 | 0.00 | 0.00 | 0.00 | 0.00 |
| First poll after retrain, 99% to 100% | 11.03 | 10.92 | 8,218 | 0.81 | 0.01 | 0.00 | 0.01 | 0.00 |
| Rollout, 0% to 50% | 0.11 | 0.03 | 8,060 | 0.25 | 0.00 | 2.00 | 0.00 | 0.00 |
| Rollout, 50% to 90% | 3.73 | 1.35 | 8,218 | 1.31 | 0.00 | 2.01 | 0.00 | 0.00 |
| Rollout, 90% to 99% | 4.76 | 4.17 | 8,218 | 0.95 | 0.00 | 2.00 | 0.01 | 0.00 |
| Rollout, 99% to 100% | 10.94 | 4.74 | 8,218 | 1.15 | 0.01 | 2.00 | 0.01 | 0.00 |

| Radio seconds per honest sensor | Total | Wait for round 1 | Labelled rounds (36) | Review rounds (24) | Release computation | Rollout | Afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Votes | 0.011 | 0.000 | 0.005 | 0.006 | 0.000 | 0.000 | 0.000 |
| Failed fetches | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Release by unicast | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 | 0.000 |
| Review inputs, with a version | 0.020 | 0.000 | 0.000 | 0.020 | 0.000 | 0.000 | 0.000 |
| Versions | 0.007 | 0.000 | 0.007 | 0.000 | 0.000 | 0.000 | 0.000 |
| Polls at the standby | 0.027 | 0.000 | 0.000 | 0.000 | 0.000 | 0.001 | 0.026 |
| Idle polls | 0.134 | 0.021 | 0.013 | 0.017 | 0.000 | 0.065 | 0.017 |
| Handshakes | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Carrier sense | 0.029 | 0.004 | 0.003 | 0.004 | 0.000 | 0.011 | 0.007 |
| Broadcast listening | 0.429 | 0.000 | 0.000 | 0.000 | 0.000 | 0.424 | 0.004 |
| **Total** | 0.659 | 0.026 | 0.028 | 0.046 | 0.000 | 0.504 | 0.055 |

## Whole run

| Single requests | Count | Failed | Median, s | p99, s |
| --- | --- | --- | --- | --- |
| Votes | 46,103 | 221 | 0.36 | 19.78 |
| Failed fetches | 30,777 | 30,777 | 37.15 | 44.61 |
| Release by unicast | 2,922 | 0 | 0.51 | 11.65 |
| Review inputs, with a version | 27,931 | 0 | 3.88 | 21.64 |
| Versions | 17,634 | 0 | 0.99 | 18.95 |
| Labels | 16,324 | 0 | 0.09 | 9.64 |
| First polls | 1,000,000 | 0 | 0.08 | 16.62 |
| Polls at the standby | 1,401,298 | 0 | 0.13 | 17.32 |
| Idle polls | 4,496,875 | 0 | 0.06 | 9.50 |
| Commits, in wall time | 120 | 0 | 0.17 | 0.34 |

- Busiest channel: 26.7% of a period. Busiest gateway: 9.2% of an hour. Busiest sensor: 8.2 s in an hour.
- Suppressed replies: 4. Delayed rounds: 0. Stall: none.
- The median commit reaches 50% / 90% / the last of the gateways after 0.174 / 0.196 / 0.201 s.
- Wall time: 4,542 s; limit 3,828 s, the CPU time over 8 cores. Seconds: clips 57, start 23, reports and labels 609, first contacts and rounds 1,212, release 69, rollout 1,440, idle fleet 1,030, check 103.
- Computing the release took 23.9 / 44.5 s of wall time.
- CPU seconds: cloud 4,741, gateway 8,608, sensor 16,640, other 484, controller 156.
- Largest process, MB: cloud 1,329, gateway 183, sensor 2,341, controller 6,316.
- 50% / 90% / the last of the sensor workers finish their steps in 3,599 / 4,005 / 4,175 s. Percent of their time: computing 48, waiting for gateways, disk or a core 35, waiting for other workers 13, waiting for the controller and the cloud 4.
