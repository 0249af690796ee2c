# Training 200,000 sensors in the simulator

## Problem

`simulate` generated every clip before the run and visited every sensor in every round. At 200,000 sensors, 6.4 million clips would
take about two CPU hours and 11 GB, although a default schedule casts 48,000 votes.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Training clips | Generated from (seed, sensor) when a sensor votes | Sharing some thousand clip sets gives identical votes, which the rule sees as clusters |
| Labels | Drawn without the waveforms, and imported through the cloud as at most two ranges per sensor | Giving them to the sensors directly would leave their radio time unmetered |
| Test clips | Ten from each of 4,000 evenly spaced sensors | A fixed number per district would overweight the tiny ones |
| Sleeping sensors | One timer each in an event queue ([shared channel](shared-channel.md)) | A loop over the fleet per round |
| Sensors' disks | One file per process, synced once per step | A sync per exchange; a simulated reboot loses no write anyway |
| Repeated runs | An optional cache of features, keyed by the fleet, the family's source and the features of five fixed clips | A version number, which someone would forget to raise |

The cache is off by default because it takes 57 kB per sensor that votes. Generating clips was 75% of a large district's worker time
during the rounds.

## Runs

`maskvote simulate scenarios/full_size.toml`, on 32 cores that other jobs kept three to five times oversubscribed, so the wall times are
upper bounds. No run had a violation or a delayed round. The target is a pooled CNN on 16,000 sensors' clips, less 3 points
(`benchmarks/pooled_baselines.py builtin --full-size`).

| Commit, seed | Version 0 | Last version | Release | Target | Radio: mean, worst sensor, worst hour (s) | Busiest channel | Hours to 99% | Districts listed: attacked; honest | Minutes |
|---|---|---|---|---|---|---|---|---|---|
| 5bddf9c, 11 | 89.5 | 94.2 | 94.0 | | 1.14, 6.9, 3.7 | 48% | 7.8 | 134 of 135; 0 | 17 |
| 27981c1, 901 | 89.4 | 93.9 | 93.3 | 93.2 | 1.10, 7.1, 4.4 | 47% | 7.5 | 124 of 124; 3 of 276 | 23 |
| 27981c1, 902 | 90.8 | 94.2 | 93.6 | 92.9 | 1.09, 7.1, 3.6 | 42% | 7.7 | 107 of 107; 0 | 24 |
| bea0dea, 902 | 90.8 | 94.3 | 93.7 | 92.9 | 1.38, 7.4, 4.0 | 44% | 7.7 | 105 of 107; 0 | 15 |
| bea0dea, 903 | 90.3 | 93.8 | 93.6 | 93.0 | 1.32, 7.6, 5.1 | **51%** | 7.3 | 120 of 123; 0 | 15 |
| bea0dea, 904 | 89.4 | 93.8 | 93.3 | 93.1 | 1.32, 7.5, 5.0 | **59%** | 7.3 | 126 of 128; 0 | 16 |
| bea0dea, 902, 10% loss | 90.8 | 94.3 | 93.7 | 92.9 | 1.58, 9.2, 6.0 | 45% | 7.8 | 105 of 107; 0 | 15 |

The first run had no cache, and took 3,020 CPU seconds in the sensors, 1,070 in the gateways and 160 in the cloud: 2.2 minutes of 32
cores. All processes together peaked at 14.5 GB. Between the two commits the release gained its backdoor defense and a bias toward version 0, and
its loss against the last version rose from 0.2 to 0.6. Seed 901's thin margin and its three honest districts, of 9 to 19 sensors, led to changes,
so it is no longer a held-out seed.

Seeds 903 and 904 exceed the channel's limit of 50%. Their plans have a period of 100 s, against 120 s or more in the other runs. Both do so in the
rollout's first period, and 904 also in training. The plan let votes take 22% of a channel on average, and the busiest of 400 channels in 70 rounds
reaches more than twice its mean. With 16%, the period is 130 to 160 s:

| Seed | Release | Radio: mean, worst sensor, worst hour (s) | Busiest channel | Hours to 99% |
|---|---|---|---|---|
| 902 | 93.8 | 1.40, 7.4, 4.1 | 43% | 8.5 |
| 903 | 93.6 | 1.32, 7.3, 3.8 | 46% | 8.1 |
| 904 | 93.4 | 1.38, 7.5, 3.7 | 47% | 7.9 |
| 904, 10% loss | 93.4 | 1.57, 9.5, 5.8 | 49% | 8.0 |
| 905, first run after the change | 93.5 | 1.38, 7.0, 4.0 | 46.5% | 8.1 |
| 906 | 93.7 | 1.32, 7.5, 3.8 | 47% | 8.1 |
| 907 | 93.8 | 1.39, 7.6, 3.8 | 46% | 7.9 |

That keeps the limit, and gives up the goal of 8 hours.

### With the final rule

`python -m benchmarks.full_size DIR`, on unused seeds. Their pooled CNNs reach 95.7, 95.8 and 96.4, so the targets are 92.7, 92.8 and 93.4.
The `adaptive` runs are from 43496d3 and the others from 1627925 with the sensors' store of 5f41ae5; the rule and the release are the same. The machine was
oversubscribed up to 12 times, except for the `tuned_material` runs, which ran later at a7d12b7, three at once. All but the `adaptive` runs had cached clips and wrote to tmpfs. `failures` kills the leader and the largest
gateway for good in round 10. An attack-free run of seed 913 stopped at its start, because three gateways got no free UDP port; other jobs held thousands. It was repeated.

| Case | Seed | Loss | Accuracy | Recall | Mean radio, s | Worst hour | Worst sensor | Channel, % | Hours | Attacked districts | Listed | Honest listed | Delayed | Minutes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| adaptive | 911 | 0.29 | 92.77 | 93.0 | 1.34 | 3.8 | 7.6 | 45.3 | 8.3 | 127 | 125 | 0 | 0 | 26.1 |
| adaptive | 912 | -0.06 | 93.49 | 91.3 | 1.34 | 4.1 | 7.6 | 47.5 | 7.9 | 107 | 105 | 0 | 0 | 28.0 |
| adaptive | 913 | -0.07 | 94.22 | 91.5 | 1.34 | 3.8 | 7.5 | 42.3 | 8.9 | 150 | 147 | 0 | 0 | 27.8 |
| failures | 911 | 0.24 | 92.83 | 92.6 | 1.35 | 3.8 | 7.6 | 56.6 | 8.3 | 127 | 125 | 0 | 0 | 23.8 |
| loss | 911 | -0.01 | 93.08 | 92.7 | 1.52 | 5.1 | 9.0 | 47.5 | 8.4 | 127 | 125 | 0 | 0 | 9.0 |
| none | 911 | 0.00 | 93.06 | 93.0 | 1.34 | 4.0 | 7.6 | 48.4 | 8.3 | 0 | 0 | 0 | 0 | 21.8 |
| none | 912 | 0.00 | 93.42 | 91.3 | 1.34 | 3.7 | 7.6 | 45.7 | 7.9 | 0 | 0 | 0 | 0 | 11.7 |
| none | 913 | 0.00 | 94.15 | 91.7 | 1.35 | 3.8 | 7.5 | 42.5 | 8.9 | 0 | 0 | 0 | 0 | 10.8 |
| relabel_material | 911 | 0.12 | 92.94 | 92.6 | 1.35 | 4.0 | 7.6 | 48.2 | 8.3 | 127 | 0 | 0 | 0 | 21.2 |
| relabel_material | 912 | 0.31 | 93.11 | 91.1 | 1.34 | 3.7 | 7.6 | 47.9 | 7.9 | 107 | 0 | 0 | 0 | 9.1 |
| relabel_material | 913 | 0.22 | 93.93 | 91.5 | 1.35 | 3.8 | 7.5 | 42.5 | 8.9 | 150 | 0 | 0 | 0 | 22.2 |
| tuned_material | 911 | 0.09 | 92.97 | 92.4 | 1.35 | 4.0 | 7.7 | 47.9 | 8.3 | 127 | 0 | 0 | 0 | 7.2 |
| tuned_material | 912 | 0.06 | 93.36 | 91.4 | 1.34 | 4.2 | 7.6 | 47.7 | 7.9 | 107 | 0 | 0 | 0 | 7.2 |
| tuned_material | 913 | 0.10 | 94.05 | 91.5 | 1.35 | 3.8 | 7.5 | 42.3 | 8.9 | 150 | 0 | 0 | 0 | 7.2 |

Seed 911 passes by 0.1: its last version has 93.3, and the release loses 0.5 of that. With its largest gateway dead, the busiest channel stays at 35% in the
rounds, but reaches **57%** in the rollout. Every sensor still got the release, and every acknowledged vote was counted.

## What limits the speed

Each exchange is a round trip between two processes, and a channel has one at a time. First contact and the rollout make about
35,000 of them in a row for the largest district. On a busy machine each waits for the scheduler: those two phases took half of the first run.

The rollout also waited for the disk, since every sensor stored its own copy of the release: 4.2 GB in all. The simulated sensors' store now keeps
equal values once.

No CPU time was gained. In a run of 10,000 sensors, features took 26% of the samples and waveforms 11%. A load test's profile is flat: the sensors' protocol
and the channel's events, then the gateways' requests and syncs. Rebuilding the heap of channels, the largest avoidable part, is about 5% of the sensors' time.

Five rounds of `scenarios/load/full_size.toml` on an otherwise idle 32-core VM, alternating with 0.1.0, took over 200, over 200 (both stopped there, with
a contended host) and 158 s, against 53, 59 and 44 s. In the last pair a round took 16 s against 5, the release and its rollout 53 s against 3, and the
preparation 10 s against 2; the CPU time was 2,100 s against 780.

## Limits and goals with 0.2.0 and 0.3.0

`python -m benchmarks.full_size DIR` trains the whole fleet on 400 gateway processes, with default settings, the same share of
attackers, and the `builtin` family. The target's CNN has 16,000 sensors' clips, and radio time includes listening.

| | Seeds 911 / 912 / 913 | Limit | Goal |
|---|---|---|---|
| Accuracy under the worst of three attacks | 92.8 / 93.1 / 93.9 | 92.7 / 92.8 / 93.4 | 2 more |
| Its loss against the attack-free run | 0.3 / 0.3 / 0.2 | 1.5 | 0.5 |
| Mean radio seconds per sensor | 1.34 in each | 2.5 | 1.5 |
| with 10% loss, seed 911 | 1.52 | 3.3 | |
| Worst sensor's seconds: one hour; whole job | 4.2; 7.7 | 20; 60 | 10; 20 |
| Busiest channel in any period | 48 / 48 / 43% | 50% | |
| with the leader and the largest gateway dead, seed 911 | **57%**, in the rollout | 50% | |
| Hours until 99% hold the release | 8.3 / 7.9 / 8.9 | 24 | 8 |
| Attacked districts listed under `adaptive`; honest ones | 98% in each; 0 | 80%; 1% | 99%; 0 |
| The run itself, three at once on 32 cores with cached clips | 7 minutes, 15 GB | 30, 64 | 10 |

The table is from 0.2.0. With 0.3.0, `scenarios/full_size.toml` gives 93.3% on its default seed, with 1.3 s per sensor, 8.4 h, and 48% of the busiest channel.
The two weak attacks get no district listed. No run had a violation. The memory is from [earlier runs](full-size-simulation.md).
