# Where the missed speed limits come from

Wrong answers come before speed, and some were open. So these causes are measured, and **none of the changes below is built**. Their gains are estimates.
Since then, the [commit latency](background-work.md) and the gateway's imports have been changed.

## Commit latency

`python -m benchmarks.round_trace --rounds 10 --scenario scenarios/load/full_size_cohort.toml`, on an idle 32-core VM, alternately. The limit for p99 is 0.25 s.

| | 0.3.0 | ba07450 |
|---|---|---|
| p99, s | 0.70 / 0.25 / 0.27 | 0.57 / 0.62 / 0.67 |
| Median, s | 0.24 / 0.19 / 0.21 | 0.31 / 0.32 / 0.33 |
| The whole run, CPU s | 1,434 / 1,197 / 1,257 | 1,584 / 1,523 / 1,464 |

The 0.70 is one round, in the run whose host was busiest. The loss is background work of the reports, which shares the event loop with the commit. CPU ms between a deadline and the last gateway's version:

| Step | 0.3.0 | ba07450 | Change to try |
|---|---|---|---|
| Merging `BucketRows`: leader; both followers | | 51 to 68; 58 to 94 | Request no bucket from the early pass until the version is out, for at most a second or two. Announcing digests less often would slow `is_synchronized` |
| `TimeToken` to 400 gateways: followers; gateways | | 12 to 29; 47 to 93 | Defer it likewise. The simulated clock jumps past a minute at each deadline, so a deployed cluster meets this less often |
| `build_change` | 89 to 114 | 99 to 110 | It is 40% of the limit, so the goal of 0.12 s needs a cheaper `combine_tallies` |
| `propose` | 1 | 7 to 8 | Not traced further |

In the slow rounds, the witnesses' requests leave 100 to 190 ms after the aggregation, against about 10 in 0.3.0. Without these steps we expect 0.3.0's figures, which are at the limit.

## A gateway's memory

`python -m benchmarks.gateway_footprint` gives 132 MB, against a limit of 80. Imports alone take 104 MiB. In the order of importing:

| Import | MiB | Change to try |
|---|---|---|
| Python and Typer | 17 | |
| The operator's commands | 8 | Register only the command that runs |
| NumPy, TLS, uvloop, SQLite, cryptography, msgspec | 28 | |
| aiohttp and the Prometheus client | 13 | Import `runtime/metrics.py` only with a `metrics_bind_address` |
| `scipy.special` | 18 | Import it in the two functions of `release/gate.py` that use it |
| `scipy.spatial`, which loads `linalg` and `sparse`, and maskvote itself | 20 | Likewise in `model/clip_copies.py` |

A gateway calls neither SciPy module. Together that is about 50 MiB, which would just reach the limit. The goal of 50 MB is below the remaining imports.
With those changes the benchmark gives 90 MB, of which the imports take 68, so the limit is still missed.

## A gateway's idle backhaul

It is 43 MB a day, of which 9 are payload, against a limit of 10. Both ends of five sessions send a keepalive every 2.5 s, and each costs 26 bytes, a TCP header and an acknowledgment. By arithmetic:

| Option | MB a day | |
|---|---|---|
| `link_timeout_s = 50` on every node | 9 | Needs no code, but a busy session also fails later |
| Intervals that grow with the time since the last message | 3 | Only on a day without sensors: each contact is a message |
| Only the dialer probes, after one `link_timeout_s` of silence, or two between partners; a message is acknowledged within 2.5 s, and starts the present timeout | 7, and 1 for time tokens | Preferred |

With the third, an outage that makes a peer forget a session outlasts the probe's interval, so a gateway returns as soon as today. Failovers do not use this timeout.
Only the status of a silently dead, idle peer changes later: after 20 s, not 10.

## The simulator

`scenarios/metro.toml` with 20,000 sensors in 4 districts, sampled through its 73 rounds on a loaded machine: 50% of the samples are in generating clips, of which 70% extract features and 30% synthesize waveforms.
Review rounds cause that, since each invites new sensors. The nodes have 21%. The rollout, which dominates with a million sensors, was not reached, so **the full run's 33 to 41 minutes are not explained**.
`MASKVOTE_CLIP_CACHE` saves the clips' share in a repeated run.

## Enrolling with many gateways

4,000 gateways could not connect on the loaded machine, so this profile has 1,000, and 499,000 sensors. An enrollment took the leader 0.9 to 1.7 CPU s and the command 0.6, mostly in imports.
Over four enrollments and four revocations, the leader's samples are spread widely:

| Step | Share |
|---|---|
| Writing to the gateways' sessions | 22% |
| Reading from them | 20% |
| Syncs | 9% |
| The sweep of the alarms, which runs anyway | 7% |
| Preparing the round again, after `--now`; on a follower, 24% | 7% |
| Building and encoding the entries | 5% |

So the time is the number of exchanges with every gateway: two entries and a revocation list, and with `--now` an update and a preparation. Committing the keys in the enrollment's own entry would remove one of three.
