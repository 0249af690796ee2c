# metro.toml with 0.5.0

The output of `benchmarks.time_table` ([method](../where-the-time-goes.md), [summary](../speed-at-full-size.md)), on one VM of 8 cores.

1,000,000 sensors in 200 districts, of which 100,000 attack; seed 4004; round period 190 s.

| Schedule | Rounds | Release | Hours to the release | To 50% | To 99% | Radio seconds | Of those, to 99% | Accuracy | Recall at 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 60 | 60 | 8.82 | 8.86 | 9.08 | 0.869 | 0.754 | 93.20 | 71.74 |

- Schedule 1, the attackers' share of the counted votes: 14.4% in the first round, 13.3% on average, 20.9% at most.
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

## Whole run

| Single requests | Count | Failed | Median, s | p99, s |
| --- | --- | --- | --- | --- |
| Votes | 23,831 | 72 | 0.36 | 18.05 |
| Failed fetches | 13,921 | 13,921 | 36.91 | 44.10 |
| Release by unicast | 645 | 0 | 0.52 | 18.77 |
| Review inputs, with a version | 16,467 | 0 | 3.62 | 20.84 |
| Versions | 6,974 | 0 | 1.01 | 18.68 |
| Labels | 16,324 | 0 | 0.09 | 9.64 |
| First polls | 1,000,000 | 0 | 0.08 | 16.62 |
| Polls at the standby | 8,684 | 0 | 0.13 | 16.43 |
| Idle polls | 1,799,675 | 0 | 0.06 | 9.49 |
| Commits, in wall time | 60 | 0 | 0.16 | 0.33 |

- Busiest channel: 19.4% of a period. Busiest gateway: 6.9% of an hour. Busiest sensor: 8.2 s in an hour.
- Suppressed replies: 0. Delayed rounds: 0. Stall: none.
- The median commit reaches 50% / 90% / the last of the gateways after 0.165 / 0.184 / 0.187 s.
- Wall time: 1,786 s; limit 1,510 s, the CPU time over 8 cores. Seconds: clips 64, start 20, reports and labels 582, first contacts and rounds 511, release 32, rollout 549, check 29.
- Computing the release took 31.6 s of wall time.
- CPU seconds: cloud 1,800, gateway 2,865, sensor 6,915, other 442, controller 57.
- Largest process, MB: cloud 1,296, gateway 183, sensor 2,128, controller 3,089.
- 50% / 90% / the last of the sensor workers finish their steps in 1,384 / 1,530 / 1,588 s. Percent of their time: computing 52, waiting for gateways, disk or a core 31, waiting for other workers 12, waiting for the controller and the cloud 5.
