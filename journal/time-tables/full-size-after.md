# full_size.toml with 0.5.0

The output of `benchmarks.time_table` ([method](../where-the-time-goes.md), [summary](../speed-at-full-size.md)), on one VM of 6 cores.

200,000 sensors in 400 districts, of which 20,000 attack; seed 4004; round period 90 s.

| Schedule | Rounds | Release | Hours to the release | To 50% | To 99% | Radio seconds | Of those, to 99% | Accuracy | Recall at 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 70 | 70 | 3.48 | 3.50 | 3.65 | 0.987 | 0.882 | 93.56 | 84.82 |

- Schedule 1, the attackers' share of the counted votes: 12.9% in the first round, 13.1% on average, 16.0% at most.
- Violations: none.

## Schedule 1

A gateway's shares are percent of the time until 90% of the districts had finished: transmitting / receiving / silent for its duty cycle / idle.

| Phase, in hours | Start | Took | Limit | 50% / 90% / last district | Mean gateway | Busiest gateway | Sizes of the last districts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, concurrent | 0.00 | 1.50 | 1.16 | 1.50 / 1.53 / 1.63 | 0.6 / 0.8 / 5.0 / 94.5 | 7.9 / 12.6 / 71.1 / 21.0 | 48, 6, 86 |
| Wait for round 1 | 0.00 | 1.72 |  |  | 0.5 / 0.7 / 4.6 / 94.9 | 7.2 / 11.4 / 65.2 / 27.6 |  |
| Labelled rounds (70) | 1.72 | 1.75 | 0.18 | 1.73 / 1.74 / 1.75 | 1.2 / 0.6 / 11.0 / 87.8 | 9.0 / 4.3 / 81.1 / 9.8 | 7,000, 7,000, 7,000 |
| Release computation | 3.47 | 0.01 |  |  | 0.4 / 0.1 / 3.2 / 96.5 | 7.4 / 0.2 / 66.8 / 25.8 |  |
| Rollout | 3.48 | 0.17 | 0.01 | 0.15 / 0.20 / 0.26 | 2.8 / 0.1 / 25.6 / 71.6 | 5.1 / 0.6 / 46.2 / 48.6 | 106, 105, 102 |
| **Total** |  | **3.65** | **1.34** |  |  |  |  |

| Sensors by rank; means per sensor | Finished, h | Median first wake, h | Median district | Missed wakes | Failed requests | Listening spans | Unicast releases | Behind a failed gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First contact, 0% to 50% | 0.77 | 0.38 | 2,038 | 0.57 | 0.00 | 0.00 | 0.00 | 0.00 |
| First contact, 50% to 90% | 1.37 | 1.05 | 2,038 | 0.61 | 0.00 | 0.00 | 0.00 | 0.00 |
| First contact, 90% to 99% | 1.50 | 1.42 | 2,038 | 0.60 | 0.00 | 0.00 | 0.00 | 0.00 |
| First contact, 99% to 100% | 1.74 | 1.48 | 2,207 | 2.34 | 0.00 | 0.00 | 0.00 | 0.00 |
| Rollout, 0% to 50% | 0.02 | 0.01 | 2,119 | 0.00 | 0.00 | 1.98 | 0.01 | 0.00 |
| Rollout, 50% to 90% | 0.08 | 0.02 | 1,963 | 0.78 | 0.00 | 1.97 | 0.01 | 0.00 |
| Rollout, 90% to 99% | 0.17 | 0.02 | 1,764 | 2.65 | 0.00 | 1.91 | 0.05 | 0.00 |
| Rollout, 99% to 100% | 0.27 | 0.02 | 1,600 | 4.70 | 0.00 | 1.68 | 0.16 | 0.00 |

| Radio seconds per honest sensor | Total | Wait for round 1 | Labelled rounds (70) | Release computation | Rollout | Afterwards |
| --- | --- | --- | --- | --- | --- | --- |
| Votes | 0.050 | 0.001 | 0.049 | 0.000 | 0.000 | 0.000 |
| Failed fetches | 0.001 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Release by unicast | 0.008 | 0.000 | 0.000 | 0.000 | 0.007 | 0.001 |
| Versions | 0.127 | 0.000 | 0.127 | 0.000 | 0.000 | 0.000 |
| Labels | 0.079 | 0.001 | 0.041 | 0.000 | 0.000 | 0.037 |
| First polls | 0.087 | 0.087 | 0.000 | 0.000 | 0.000 | 0.000 |
| Polls at the standby | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Idle polls | 0.063 | 0.009 | 0.001 | 0.000 | 0.000 | 0.052 |
| Handshakes | 0.054 | 0.053 | 0.000 | 0.000 | 0.000 | 0.000 |
| Carrier sense | 0.040 | 0.022 | 0.008 | 0.000 | 0.000 | 0.010 |
| Broadcast listening | 0.479 | 0.000 | 0.000 | 0.000 | 0.474 | 0.005 |
| **Total** | 0.987 | 0.173 | 0.227 | 0.001 | 0.482 | 0.105 |

## Whole run

| Single requests | Count | Failed | Median, s | p99, s |
| --- | --- | --- | --- | --- |
| Votes | 33,983 | 41 | 0.29 | 3.49 |
| Failed fetches | 1,202 | 1,202 | 38.34 | 45.35 |
| Release by unicast | 3,334 | 0 | 0.53 | 3.92 |
| Versions | 33,360 | 0 | 0.84 | 4.22 |
| Labels | 169,011 | 0 | 0.10 | 5.65 |
| First polls | 200,000 | 0 | 0.14 | 10.73 |
| Polls at the standby | 154 | 0 | 0.09 | 3.38 |
| Idle polls | 202,674 | 0 | 0.06 | 3.42 |
| Commits, in wall time | 70 | 0 | 0.29 | 0.67 |

- Busiest channel: 30.3% of a period. Busiest gateway: 9.7% of an hour. Busiest sensor: 5.4 s in an hour.
- Suppressed replies: 2,285. Delayed rounds: 0. Stall: none.
- The median commit reaches 50% / 90% / the last of the gateways after 0.289 / 0.347 / 0.360 s.
- Wall time: 1,080 s; limit 843 s, the CPU time over 6 cores. Seconds: clips 21, start 16, reports and labels 430, first contacts and rounds 352, release 31, rollout 218, check 12.
- Computing the release took 30.6 s of wall time.
- CPU seconds: cloud 1,297, gateway 1,536, sensor 2,063, other 132, controller 28.
- Largest process, MB: cloud 982, gateway 143, sensor 706, controller 972.
- 50% / 90% / the last of the sensor workers finish their steps in 665 / 719 / 738 s. Percent of their time: computing 33, waiting for gateways, disk or a core 31, waiting for other workers 8, waiting for the controller and the cloud 28.
