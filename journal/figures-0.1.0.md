# The figures of 0.1.0

This was docs/reference/benchmarks.md at f7e13b8 (0.1.0). "Current" means that commit, which has the commands and the other pages named here.
[Benchmarks](../docs/reference/benchmarks.md) has today's figures.

All figures are from 32-core AMD EPYC VMs and synthetic signals. The baseline is `5a35549`, the first commit that ran the
whole job.

| What | Measured with | Page |
|---|---|---|
| Accuracy, and pooled and local baselines | 1,000 training sensors, in one process | Learning |
| Radio seconds to target, against the baseline commit, FedAvg, FedPM and sign voting | 1,000 training sensors, on the real cluster | Radio efficiency |
| Loss under attack | 1,000 training sensors, in one process | Robustness, all cases |
| Latency, CPU and memory | 200,000 protocol-level clients, on one machine | below |
| Latency and faults with a 50 ms round trip | 200,000 protocol-level clients, on 16 machines | Separate machines |
| A million sensors, slow backhauls | Protocol-level clients | [below](#growth) |
| Cohorts | Protocol-level clients | Simulation |

Nothing was trained with 200,000 sensors. That accuracy and attack loss carry over to such a fleet is an extrapolation.

## Radio and attacks

These results are deterministic for a seed, so each commit ran once on each of three seeds. The baseline ran its own 40 rounds on today's signals.

Radio efficiency has both commits' tables. The current one reaches the target in all 12 runs, and the
baseline ends at it in one.

Points of accuracy lost to 10% of the sensors, as the mean (worst) of seeds 401 to 403. The baseline ran each case as a scenario file with
`maskvote simulate`, and `f107847` with `python -m benchmarks.attacks.sweep --cases CASE`. The baseline was not run on the whole suite, so its
worst loss is at least this; Robustness has the current one.

| Case | Baseline | Current |
|---|---|---|
| `hide_material+target2+s0.15` | 1.2 (5.3) | -0.1 (0.0) |
| `hide_material+target2+s0.15+smallest+r60` | 9.1 (14.4) | 0.3 (0.4) |
| `relabel_material+target2+smallest+r60` | 8.3 (10.7) | 0.2 (0.5) |

## Serving

    python benchmarks/headline_figures.py latency failures training
    taskset -c 0-5 python benchmarks/headline_figures.py throughput

Latency is from the deadline until every live gateway has stored the new version. It uses 400 gateway processes and districts of
1 to 7,000 sensors, with 40% missing and a burst at the deadline. Failures strike as the reports are requested. The two commits ran
alternately, three times each, on a VM that ran nothing else, with OpenBLAS's AVX2 kernels. The current commit is `f107847`. The latency
runs used `16a5744`, which lacks only a check on model files that no node calls.

| | Baseline | Current | Target |
|---|---|---|---|
| Latency, median, s | 0.59 / 0.40 / 0.44 | 0.18 / 0.21 / 0.22 | |
| Latency, p99, s | 1.32 / 0.50 / 0.59 | 0.28 / 0.28 / 0.27 | 2; 0.5; twice the bare transport (**missed**) |
| Leader killed, s | 1.01 | 0.56 / 0.43 / 0.39 | 1.5 |
| Leader paused, s | 1.54 | 1.14 / 1.40 / 1.24 | 1.5 |
| Largest gateway killed, s | 0.58 | 0.43 / 0.30 / 0.25 | 1.5 |
| Largest gateway paused, s | 0.92 | 0.66 / 0.68 / 0.62 | 1.5 |
| 1,000 clients on 2 gateways, µs | 318 / 329 / 311 | 254 / 257 / 236 | half of Flower's |
| 1,000 clients on 20 gateways, µs | 727 / 722 / 641 | 423 / 362 / 442 | half of Flower's (**missed** twice) |
| `maskvote simulate`, 40 rounds, whole command, s | 23.4 / 24.4 / 23.8 | 11.8 / 12.0 / 12.3 | half the baseline (**missed** twice) |
| The same, `wall_seconds` of `summary.json`, s | 21.8 / 22.9 / 22.3 | 11.2 / 11.4 / 11.7 | |

![The table above as a plot](images/serving.png)

- Each latency run has 20 rounds and 2.4 million counted votes, and `maskvote verify` found no violation.
- The VM's host was busy during the baseline's first latency run: its cores waited 783 s for it, against 1 to 38 s in the other five.
- Each commit runs its own load generator. The current one does less bookkeeping just after the deadline, which is part of the gain.
- Two of the baseline's three failure runs did not finish in 100 s; its simulator can stall after a pause.
- The µs rows are the CPU time of all gateways and cloud nodes per vote, including encryption, two durable copies and both filter
  passes. At full size it is 330, 426 and 415 µs (baseline 810, 596 and 681), including start-up, on saturated cores.
- `maskvote simulate` is 1.98, 2.04 and 1.93 times as fast as the baseline.
- The largest gateway peaked at 122 MB (baseline 188 MB), and the cloud leader at 432 MB (baseline 274 MB).

### Reference points

The bare transport moves a round's bytes over TLS between as many processes, with no logic. Each run followed a current latency run.

| `python benchmarks/bare_transport.py` | Median, ms | p99, ms | Our p99 over this p99 |
|---|---|---|---|
| The leader serves every gateway | 69 / 74 / 76 | 101 / 101 / 99 | 2.7 / 2.8 / 2.8 |
| The same with a round's syncs, `--fsync` | 70 / 83 / 78 | 126 / 128 / 118 | 2.2 / 2.2 / 2.3 |
| Followers relay for four gateways in five, `--relay` | 47 / 56 / 50 | 67 / 82 / 72 | 4.1 / 3.4 / 3.8 |

[The journal](serving-performance.md) has the roofline, and `python -m benchmarks.round_trace` shows where a round's time goes.

Flower 1.42 in streaming mode, with 1,000 clients and without TLS, disk or filter, takes 911, 720 and 739 µs of server CPU per update
(`taskset -c 0-5 python benchmarks/flower_rounds.py --payload-bytes 228`). Each run followed a current throughput run. maskvote takes
3.6, 2.8 and 3.1 times as many votes per CPU second with 500 sensors per gateway, as in the target fleet, and 2.15, 1.99 and 1.67 times
with 50. These ratios depend on the VM: on another one Flower took as little as 595 µs.

### Growth

`python benchmarks/headline_figures.py growth`: 3 rounds of each fleet, alternately, at `f107847`. No run had a violation.

| | 200,000 sensors, 400 gateways | 1,000,000 sensors, 2,000 gateways | Factor |
|---|---|---|---|
| Median latency in s | 0.27 / 0.22 / 0.23 | 1.23 / 1.08 / 0.99 | 4.4 to 4.9 |
| p99 latency in s | 0.34 / 0.26 / 0.25 | 1.67 / 1.44 / 1.11 | 4.5 to 5.5 |
| Cloud CPU seconds, with start-up | 17 / 13 / 13 | 71 / 59 / 56 | 4.2 to 4.5 |
| Gateway CPU seconds, during the rounds | 180 / 157 / 152 | 967 / 901 / 894 | 5.4 to 5.9 |
| Peak memory of the cloud leader | 362 MB | 1,239 MB | 3.4 |
| Peak memory of the largest gateway | 122 MB | 122 MB | 1.0 |
| Backhaul per round: median gateway, largest gateway | 101 kB, 1.6 MB | 106 kB, 1.9 MB | |
| Backhaul per round: all cloud nodes, sent and received | 50 MB | 240 to 246 MB | 4.8 to 4.9 |

The target is a factor of at most 5. Gateway CPU **missed** it in all three runs, by 8% to 17%, and p99 latency in one, by 9%.
The cloud's bytes count a relayed message on each hop.

### A backhaul of 20 kbit/s

One district has 7,000 sensors and four have 500, with 40% missing, the default timeouts and a 600 s period. Latency is from the
deadline until every gateway has the new version. Backhaul describes the mechanisms.

    python benchmarks/headline_figures.py slow_backhaul   # burst
    python -m benchmarks.slow_backhaul --seed 2           # paced; also seeds 3 and 4

The burst runs real processes for two rounds. It sends a round's votes within seconds and then passes the deadline. The paced runs
use the same state machines for three rounds in simulated time, and sensors wake when their gateway tells them to, as in a deployment.

| Three runs each, at `f107847` | Burst | Paced |
|---|---|---|
| Latency of round 1, s | 187 / 187 / 188 | 142 / 142 / 142 |
| Latency of later rounds, s | 190 / 190 / 190 | 142 / 142 / 142 |
| Time that those bytes need on the line, s | 170 | 141 |
| Votes counted | all 10,906 | all, about 5,400 a round |
| Votes acknowledged as `saved` | **under 1%** | all |
| Median gateway, per round | 120 / 120 / 119 kB sent and received | 149 to 164 kB sent, with headers |
| Largest gateway, per round | 619 / 619 / 619 kB sent and received | 1.3 to 1.4 MB sent, with headers |

- A line copies at most 10 votes a second, so most of a burst is acknowledged as `received`. Those sensors send their vote to the
  standby too, which spends radio time in place of backhaul bytes.
- Five districts of 500 take 46 s in round 1 and 48 to 49 s in round 2, and 164 kB per gateway. All 3,010 votes count, and under 2% are
  `saved` (three runs of `maskvote load-test` on `scenarios/load/slow_backhaul.toml` with `timeouts.deployed = true`).
- Paced rounds take 29 s at 100 kbit/s. At 10 kbit/s they take 284 s, and a quarter of round 1's votes are not counted (one run
  each, `--seed 3 --bits-per-second RATE`).
- With the default timeouts the baseline lost sessions and leaders, and did not finish the burst's two rounds in 28 minutes.

No burst run had a violation. They are limited by the throttle, and ran side by side. The figures for five districts of 500 and for other rates are from `3d8cc1a`.
