# Hours and radio time at full size, before and after

## The questions for more machines

One run of 1,000,000 sensors fills a machine of 32 cores for about 20 minutes. Separate machines, one per run, must answer two questions:

1. How many hours and radio seconds do `metro.toml` and `full_size.toml` take on three new seeds, with 0.4.0 and with the new coordination, and at what accuracy?
2. Does the faster schedule keep its promises at that size in a storm, and in a second schedule?

Each run had a VM of its own, with 8 cores for a million sensors and 6 for 200,000. Hours and radio seconds are simulated, so they do not depend on that.
Seeds 4001 to 4003 led to changes, so the results are for 4004 to 4006, which nothing had used. They are of commit bf2cc593, one run per seed.

## Results

| Seeds 4004 / 4005 / 4006 | 0.4.0 | 0.5.0 | Limit; goal |
|---|---|---|---|
| `metro.toml`: hours | 18.5 / 28.3 / 22.1 | **9.08 / 10.01 / 9.27** | 8; 4 |
| Radio seconds | 1.47 / 1.57 / 1.50 | 0.87 / 0.88 / 0.87 | 1.25; 0.7 |
| Accuracy | 93.29 / 92.25 / 92.16 | 93.20 / 92.44 / 92.24 | 0.3 less |
| Recall at 1% | 72.1 / 68.5 / 66.5 | 71.7 / 68.0 / 67.0 | 1.5 less |
| `full_size.toml`: hours | 5.91 / 6.13 / 6.13 | 3.65 / 3.65 / 3.64 | 4; 2.5 |
| Radio seconds | 1.53 / 1.52 / 1.52 | 0.99 / 0.97 / 1.01 | 1.4; 0.8 |
| Accuracy | 93.46 / 93.79 / 93.43 | 93.56 / **93.48** / 93.14 | 0.3 less |
| Recall at 1% | 84.3 / 86.4 / 84.4 | 84.8 / 85.9 / 84.1 | 1.5 less |

No run had a violation or a delayed round. The hours of 0.4.0 omit its first reports: on seed 4001, counting them added 0.3 h to `metro.toml` and 1.7 h to `full_size.toml`.
Most of that 1.7 h was the simulator's own second pass over the fleet, so the table's smaller difference is the product's gain.

**[A second schedule](time-tables/metro-second-schedule.md)** of `metro.toml` took 10.94 and 10.96 h from `retrain` (limit 12; goal 4), and 0.66 and 0.67 radio seconds, on seeds 4004 and 4005. The run of 4006 was stopped in its last rollout.
The releases existed after 6.2 and 7.0 h, with accuracies of 93.26 and 92.54. Stages were off, and no labels were imported first: many new labels bring back the full wait, for about 15.5 h in all.
The simulator fixes the number of rounds, so that schedule had 36 labelled and 24 review rounds. 0.4.0's second schedule was not run at this size.

**The storm** (`metro_storm.toml`, seed 4004) took 9.09 h and 0.90 s, and reached 93.33 and 71.6, without a violation or a delayed round. Its busiest channel had 23%, and its busiest gateway 8.5% of an hour.
The attackers cast at most 25% of a round's votes, against 21% without faults. An earlier storm had shown [62%](bugs/failover-withholds-labels.md), which no check had noticed.

## Where the time goes

The full tables are for `metro.toml` [before](time-tables/metro-before.md), [after](time-tables/metro-after.md) and [in the storm](time-tables/metro-storm.md), and for `full_size.toml`
[before](time-tables/full-size-before.md) and [after](time-tables/full-size-after.md). Those of 0.4.0 are for seed 4001, with the new accounting, and the others for 4004.

| Phase | Hours before; after | Limit now | 50% / 90% / last district now | Mean gateway idle: before; after | Busiest gateway idle now |
|---|---|---|---|---|---|
| `metro.toml`: until round 1 | 5.65; 5.64 | 2.27 | 5.35 / 5.36 / 5.44 | 83; 89% | 43% |
| Labelled rounds | 9.14; 1.32 | 0.07 | 1.29 / 1.30 / 1.31 | 93; 89% | 37% |
| Review rounds | 3.26; 1.85 | 0.10 | 1.83 / 1.83 / 1.85 | 85; 78% | 42% |
| Rollout | 0.72; 0.26 | 0.01 | 0.26 / 0.31 / 0.34 | 80; 70% | 66% |
| Total | 18.79; 9.08 | 2.44 | | | |
| `full_size.toml`: until round 1 | 3.17; 1.72 | 1.16 | 1.50 / 1.53 / 1.63 | 94; 95% | 28% |
| Rounds | 4.08; 1.75 | 0.18 | 1.73 / 1.74 / 1.75 | 93; 88% | 10% |
| Rollout | 0.33; 0.17 | 0.01 | 0.15 / 0.20 / 0.26 | 73; 72% | 49% |
| Total | 7.60; 3.65 | 1.34 | | | |

The tails are short. The last 1% of the sensors are last because they slept through five wakes in a row.

## What each change gains

Each figure is for that change alone. Its journal has the method, which is a smaller fleet or the planner unless it says otherwise.

| Change | Gain | Cost |
|---|---|---|
| [Shorter periods](round-period.md) | About 9.5 h of `metro.toml`, by the planner | Attackers in the largest districts have 2 to 3 points more of their best round |
| [Smaller cohorts; fewer rounds](round-counts.md) | 2.2 h; 1.7 h, likewise | About 0.05 points |
| [A smaller release](release-size.md) | About 0.35 to 0.4 radio seconds, as the change in broadcast listening at full size | 0.2 points with complete labels |
| [A later release against the held one](release-deltas.md) | 0.1 s | |
| [Fewer lost windows](broadcast-timing.md) | 130 to 190 s of the rollout | |
| [No first handshake](early-fetch.md) | 0.09 s, for sensors without a clip | |
| [An early start](early-start.md) | 4.5 h of a later schedule | 0.015 to 0.026 s of polls on every idle day (calculated), which no schedule's figure includes |
| [Work that yields to a commit](background-work.md) | Two thirds of the commit's p99 | An alarm can wait for a second |
| [Cheaper reports](report-throughput.md) | Half of a first report's CPU time | |

## What failed

- **A shorter first contact.** Without handshakes, 3.4 h sufficed in the simulator, and `metro.toml` took 6.0 h with cohorts of 400. But a real sensor that has recorded a clip needs the handshake, and two large districts then [collapsed](early-fetch.md). The plan keeps 5.4 h.
- **Cohorts of 400, with a first version of the smaller release.** They looked free in process, and lost 0.6 points and 1.7 to 2.5 of recall in both real runs.
- **A faster simulator.** Its profile is flat. We only stopped the attack from generating its clips twice, and a regional outage from running on one worker. The storm now takes 39 minutes on 8 cores, against 30 without faults.

## Attacks

An independent test paired the code before and after these changes in 76 cases, in process, on seeds 4011 to 4017. Cells are the release's change, with its standard error.

| Sensors | Pairs | Accuracy | Recall at 1% | Triggered recall | Triggered false alarms |
|---|---|---|---|---|---|
| 1,000 | 21 | -0.09 ± 0.05 | -0.40 ± 0.14 | -1.3 ± 1.8 | -4.4 ± 2.5 |
| 20,000 to 200,000 | 35 | -0.27 ± 0.03 | -0.65 ± 0.12 | -0.6 ± 1.9 | -2.0 ± 3.3 |
| 4,000 to 100,000, few labels | 18 | -0.01 ± 0.07 | -0.89 ± 0.49 | +2.1 ± 4.9 | +0.2 ± 2.7 |

The worst loss to an attack was 2.42 points, against 2.44. Attackers in the smallest and the largest districts changed the triggered recall by +0.8 ± 2.7 and +3.2 ± 4.4.
From 100,000 sensors on, a backdoor is stronger in the last *version*, by 6.1 ± 1.7 points, which the release removes (+2.0 ± 2.5). The old cohort with a period of 600 s undid that on two of three seeds.
With `backdoor_pooled+largest+scaled+s0.15+full_size` on seeds 4001 to 4003, `benchmarks.learning.schedules` showed only 1.5, -0.1 and 1.5 points, and at most 0.3 in the release. But `suspects` listed 4, 0 and 0 of the 6 attacked districts, against all of them with 800 invitations and 600 s: fewer votes leave those colluders below the outlier limit. We did not go back to the longer rounds, which cost 2 hours and more.
The independent test had no outage, no later release, no attacker who makes contact first, and only some kinds of attack.

## What stands in the way

| Obstacle | Measurement | What it would take |
|---|---|---|
| First contacts are unslotted, and the whole fleet gets the largest district's time | 5.64 of 9.08 h, in which the mean gateway idles for 89%. Rounds on top of them would need 12% of the largest gateway's time, of 9% | A time per district, or first contacts at both gateways (an estimated 4.1 h) |
| Every voter downloads its version | A review saturates at 2 effective votes per second; the busiest gateway of `full_size.toml` idles for 10% | Broadcast versions save a calculated 0.4 to 0.8 h, but one forged fragment would overload a round |
| A sleeping sensor learns of a release only at its poll | A later schedule takes the poll interval of 11 h | An hourly beacon, for 1.1 s of radio a day |
| The release's bytes | 0.57 of 0.87 s. Below 700 bytes it loses 0.2 to 0.3 points | Fewer than 189 fixed bytes, or a smaller network |
| 400 gateways share the cores and the disk of one host | Witnesses and fan-out are half of a commit | Separate machines |
