# full_size.toml with 0.4.0

The output of `benchmarks.time_table` ([method](../where-the-time-goes.md), [summary](../speed-at-full-size.md)), on one VM of 6 cores.

200,000 sensors in 400 districts, of which 20,000 attack; seed 4001; round period 210 s.

| Schedule | Rounds | Release | Hours to the release | To 50% | To 99% | Radio seconds | Of those, to 99% | Accuracy | Recall at 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 70 | 70 | 7.27 | 7.33 | 7.60 | 1.548 | 1.463 | 93.87 | 86.22 |

- Schedule 1, the attackers' share of the counted votes: 10.7% in the first round, 12.2% on average, 21.6% at most.
- Violations: none.

## Schedule 1

A gateway's shares are percent of the time until 90% of the districts had finished: transmitting / receiving / silent for its duty cycle / idle.

| Phase, in hours | Start | Took | Limit | 50% / 90% / last district | Mean gateway | Busiest gateway | Sizes of the last districts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reports before the labels | 0.00 | 1.67 |  | 1.50 / 1.50 / 1.51 | 0.5 / 0.7 / 4.8 / 94.7 | 6.9 / 10.4 / 62.4 / 30.6 | 7,000, 7,000, 7,000 |
| First contact, concurrent | 1.67 | 1.56 | 1.16 | 1.55 / 1.64 / 1.94 | 0.6 / 0.4 / 5.1 / 94.3 | 7.9 / 5.5 / 71.4 / 20.7 | 57, 92, 98 |
| Wait for round 1 | 1.67 | 1.50 |  |  | 0.6 / 0.4 / 5.3 / 94.1 | 8.2 / 5.6 / 73.7 / 18.1 |  |
| Labelled rounds (70) | 3.17 | 4.08 | 0.24 | 4.05 / 4.06 / 4.09 | 0.7 / 0.4 / 6.3 / 93.0 | 8.7 / 8.0 / 78.7 / 12.6 | 7,000, 7,000, 3,481 |
| Release computation | 7.26 | 0.01 |  |  | 0.5 / 0.2 / 4.6 / 94.9 | 6.4 / 2.1 / 57.7 / 35.9 |  |
| Rollout | 7.27 | 0.33 | 0.01 | 0.30 / 0.37 / 0.40 | 2.7 / 0.3 / 24.7 / 72.5 | 8.5 / 0.5 / 76.5 / 15.0 | 196, 182, 277 |
| **Total** |  | **7.60** | **1.41** |  |  |  |  |

| Sensors by rank; means per sensor | Finished, h | Median first wake, h | Median district | Missed wakes | Failed requests | Listening spans | Unicast releases | Behind a failed gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, 0% to 50% | 0.79 | 0.38 | 2,038 | 0.53 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 50% to 90% | 1.39 | 1.05 | 2,038 | 0.62 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 90% to 99% | 1.56 | 1.43 | 2,038 | 0.77 | 0.01 | 0.00 | 0.00 | 0.00 |
| First contact, 99% to 100% | 2.03 | 1.45 | 2,038 | 3.35 | 0.01 | 0.00 | 0.00 | 0.00 |
| Rollout, 0% to 50% | 0.05 | 0.03 | 1,651 | 0.00 | 0.00 | 1.93 | 0.03 | 0.00 |
| Rollout, 50% to 90% | 0.17 | 0.05 | 2,921 | 0.83 | 0.00 | 1.91 | 0.05 | 0.00 |
| Rollout, 90% to 99% | 0.33 | 0.05 | 2,119 | 2.68 | 0.00 | 1.72 | 0.16 | 0.00 |
| Rollout, 99% to 100% | 0.50 | 0.05 | 1,551 | 4.81 | 0.00 | 1.58 | 0.24 | 0.00 |

| Radio seconds per honest sensor | Total | Reports before the labels | Wait for round 1 | Labelled rounds (70) | Release computation | Rollout | Afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Votes | 0.073 | 0.000 | 0.001 | 0.072 | 0.000 | 0.000 | 0.000 |
| Reports and other queries | 0.084 | 0.084 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Failed fetches | 0.001 | 0.000 | 0.000 | 0.001 | 0.000 | 0.000 | 0.000 |
| Release by unicast | 0.045 | 0.000 | 0.000 | 0.000 | 0.000 | 0.043 | 0.002 |
| Versions | 0.172 | 0.000 | 0.000 | 0.172 | 0.000 | 0.000 | 0.000 |
| Labels | 0.094 | 0.000 | 0.092 | 0.002 | 0.000 | 0.000 | 0.000 |
| Polls at the standby | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Idle polls | 0.157 | 0.000 | 0.007 | 0.073 | 0.000 | 0.010 | 0.066 |
| Handshakes | 0.056 | 0.053 | 0.001 | 0.001 | 0.000 | 0.000 | 0.000 |
| Carrier sense | 0.058 | 0.019 | 0.011 | 0.017 | 0.000 | 0.002 | 0.009 |
| Broadcast listening | 0.807 | 0.000 | 0.000 | 0.000 | 0.005 | 0.795 | 0.007 |
| **Total** | 1.548 | 0.156 | 0.113 | 0.339 | 0.006 | 0.850 | 0.085 |

## Whole run

| Single requests | Count | Failed | Median, s | p99, s |
| --- | --- | --- | --- | --- |
| Votes | 48,400 | 583 | 0.29 | 35.78 |
| Reports and other queries | 206,586 | 6,586 | 0.14 | 8.39 |
| Failed fetches | 4,332 | 4,332 | 2.85 | 43.55 |
| Release by unicast | 10,695 | 0 | 0.85 | 4.35 |
| Versions | 47,058 | 0 | 0.80 | 6.95 |
| Labels | 199,984 | 0 | 0.09 | 7.61 |
| Polls at the standby | 2,556 | 0 | 0.14 | 17.18 |
| Idle polls | 498,003 | 0 | 0.06 | 3.49 |
| Commits, in wall time | 70 | 0 | 0.50 | 1.01 |

- Busiest channel: 25.8% of a period. Busiest gateway: 9.7% of an hour. Busiest sensor: 4.6 s in an hour.
- Suppressed replies: 3,825. Delayed rounds: 0. Stall: none.
- The median commit reaches 50% / 90% / the last of the gateways after 0.504 / 0.640 / 0.668 s.
- Wall time: 1,953 s; limit 1,396 s, the CPU time over 6 cores. Seconds: clips 27, start 25, reports and labels 718, first contacts and rounds 880, release 60, rollout 228, check 16.
- Computing the release took 59.5 s of wall time.
- CPU seconds: cloud 2,614, gateway 1,924, sensor 3,627, other 173, controller 36.
- Largest process, MB: cloud 884, gateway 143, sensor 674, controller 1,144.
- 50% / 90% / the last of the sensor workers finish their steps in 1,125 / 1,194 / 1,218 s. Percent of their time: computing 32, waiting for gateways, disk or a core 28, waiting for other workers 5, waiting for the controller and the cloud 35.
