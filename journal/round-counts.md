# How many rounds and votes a large fleet needs

**Problem.** `scenarios/metro.toml` ran 70 labelled and 25 review rounds of 800 invitations. Its teacher had 93.8% after 11 rounds, and 94.0% after 70.

**Decision.** From 200,000 sensors on, a round invites 560. If at most a fifth of the sensors have a label, the optimizer retracts three quarters of the teacher's change.
Such a fleet gets 25 labelled and 35 review rounds. Other fleets keep their 70. Up to 1,000 sensors, nothing changed.

## Method

`python -m benchmarks.learning.schedules` trains in process, with the fleet's real districts, invitations and rule. Its sensors share 2,500 sites, because generating clips took 90% of a run.
Schedules are written labelled/review/cohort. Cells are changes against 70/25/800 or 70/0/800 with unlimited channels, as accuracy / recall at 1% false positives.
*Version* is the last version at its best threshold, and *release* the deployed mask, from before the release was halved. Single runs differ by about 0.15 / 1 from noise.

## Few labels

`hide_pooled+part+metro+field+unlabelled98`. The recall of seeds 1 and 4003 is only about 30 to 40% with any schedule, and on seed 4003 without attackers too.

| Schedule | Hours of rounds, seed 1 | Version, seeds 1, 2, 3 | Release, seeds 4001, 4002, 4003 |
|---|---|---|---|
| 70/25/800, at the earlier period | 16.9 | | |
| 12/12/400 | 1.0 | -0.09, -0.52, -0.40 | |
| 12/20/400 | 1.3 | -0.49, -0.31, -0.21 | |
| 20/25/250 | 1.3 | +0.02, -0.17, -0.18 | |
| 20/20/800 | 3.2 | -0.26, -0.12, -0.16 | |
| 30/25/400 | 2.3 | -0.13, -0.04, -0.02 | |
| 35/25/400 | 2.5 | | -0.53, -0.27, -0.16 / -3.8, +0.2, +2.6 |
| 35/25/560 | 3.3 | | -0.42, -0.15, -0.10 / -3.4, -1.5, +2.1 |
| 30/30/560 | 3.3 | | -0.15, -0.02, -0.04 / -0.5, -0.9, +2.1 |
| 20/35/400 | 2.3 | | -0.47, +0.21, +0.15 / -1.6, -1.0, +9.4 |
| 25/35/400 | 2.5 | | -0.59, -0.09, -0.31 / -2.5, -1.0, -2.9 |
| **25/35/560** | 3.3 | | -0.06, -0.07, +0.09 / -0.2, -1.2, +5.7 |

We first chose 35/25/400 from the tuning seeds, and were wrong: on real processes, seed 4001 lost 0.8 points in its last version.
We then chose with seeds 4001 to 4003 in view, so the last rows are not independent results.
A cohort of 400 would save 0.8 h. Its two runs with 35 review rounds lost 0.18 points on average, so we kept 560.

We expected the teacher's rounds to be the loss. They matter least. Version accuracy on seeds 2 and 3 when every labelled sensor sends `informed_noise`:

| 35/25/400 | 70/25/400 | 35/25/560 | 35/25/800 | 25/35/400 |
|---|---|---|---|---|
| -0.52, +0.01 | -0.11, -0.11 | -0.12, +0.07 | -0.02, +0.19 | -0.12, +0.12 |

With 15% labelled and no attackers, 30/25/400 changed the version by -0.15 and -0.02.

## Complete labels

`adaptive+part+full_size`. Every schedule below has the shortest period, 90 s.

| Schedule | Version, seed 1 | With `independent_a`, seed 2 | Seeds 4001, 4002, 4003 |
|---|---|---|---|
| 30/0/500 | -0.19 / -0.6 | -0.30 / -1.7 | |
| 45/0/560 | -0.16 / -0.5 | -0.18 / -0.2 | |
| 60/0/400 | -0.14 / -0.6 | -0.05 / -0.6 | -0.19, -0.26, -0.08 |
| 60/0/560 | | | -0.21, -0.17, -0.10 |
| **70/0/560** | | | -0.05, -0.11, -0.03 |
| 80/0/560 | | | -0.05, -0.13, -0.14 |

Here nothing is retracted, and rounds count. On `field` without a review, 30/0/500 lost 0.83 / 4.1. With one, 60/25/500 changed three runs by -0.11, -0.11 and +0.20.

We did not stop on the trusted clips' error. It needs 50 rounds to show a plateau, and the gains in question are smaller than 400 clips can resolve.

## Attackers in the largest and smallest districts

One tuning seed each. Cells are the version's accuracy / recall.

| Attack | Fleet, schedule | Change |
|---|---|---|
| `min_max+largest`; `+smallest` | `full_size`, 60/0/560 | 0.00 / +0.1; -0.08 / -0.4 |
| `gateway_2_votes+target2+largest` | The same | -0.09 / +0.2 |
| `backdoor_pooled+largest+scaled+s0.15` | `full_size`, 70/0/560 | +0.09 / +0.2. The release's triggered recall went from 88.9 to 88.5 |
| `preserve_errors+largest` | `metro`, 25/35/560 | +0.03 / +0.5 |
| `hide_pooled+smallest` | The same | +0.02 / +0.3 |

Fewer votes make `suspects` noisier. It listed 4 of the backdoor's 6 districts in place of 5, and up to 1.3% of the honest districts in place of 0.5%.
Under `adaptive` and `hide_pooled`, the share of the attacked districts that it listed did not fall.
