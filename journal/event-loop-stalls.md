# What blocks a cloud node's event loop, and what each command takes

## Problem

Importing 1,000,000 labels could cause an election. A follower suspects a leader that is silent for 750 ms, and for 75 ms around a
large fleet's deadline. `python -m benchmarks.operator_scale --trace` runs every operator command and GET route, and records each *stall*:
an interval of over 20 ms in which a cloud node ran no timer. Stalls here count only the time in which the process had a core.

## Changes

| Cause at 200,000 sensors | Its share of a stall before | Change |
|---|---|---|
| Building and encoding 2,000,000 reply rows. A thread did not help, since `tolist` and the encoder hold the GIL | 1,300 ms, and an election | Rows are produced lazily, and every JSON reply is encoded and sent in slices |
| Decoding and hashing an import | 330 ms | A process decodes any command over 5 MiB. It is not the release worker, which can be busy for many seconds |
| Collecting each gateway's label rows | 250 ms | `take`, which copies structured rows 20 times as fast as indexing; steps bounded by sensors |
| Building all assignments, twice each | 150 ms or more | Built once, 60,000 sensors per step |
| Encrypting a 17 MB part for both followers, with heartbeats queued behind it | 135 ms | Followers fetch parts over 8 MiB in chunks, and a large frame is written in slices |
| 16,384 alarms per entry | 120 ms | 4,096 |
| Writing a backup's largest piece | 65 ms | Slices |
| A command's work on its sensors, keys or trusted clips | Grows with the command | A thread computes it. The result is used if the parts that it read are unchanged |

With 32 gateways or more, a command also lets a round that is within 2 s of its deadline close first.

Two stalls remain above the aim of 50 ms. Preparing a round takes 100 to 250 ms after each version, at any fleet size, and follows the
fast heartbeats; it is in every row below that creates a version. Hashing and storing one large part, an import's rows or the key table, takes 60 to
110 ms. Splitting an import over several entries would remove that, but needs staged rows to keep P8; it was not built.

The slowest read was `labels list`. Escaping by batch and formatting times with NumPy cut its client's CPU for 1,000,000 rows from
6.3, 6.3 and 9.0 s to 4.3, 4.1 and 4.1 s, in alternate runs.

## Every command and route

One run each, on 32 cores that other jobs oversubscribed two to four times, so an idle machine is faster. The clusters had 5 and 400
gateways; the run before the changes had 40, and less competing load. An import has 750 or 1,000,000 rows, and a fleet command names 1% of the sensors.
The only elections at 200,000 sensors were the ballots that a restore or a change of the witnesses needs.

| Command or route | 150 sensors, s | 200,000, s | Stall before, ms | Stall now, ms |
|---|---|---|---|---|
| `example` | 8.54 | 9.91 | 0 | 0 |
| `init` | 14.08 | 18.01 | 0 | 0 |
| `status --wait` | 2.03 | 14.07 | 170 | 96 |
| `rollback 0` | 1.10 | 2.27 | 184 | 106 |
| `download` of a pending release | 43.19 | 50.02 | 0 | 38 |
| `labels import FILE` | 1.40 | 24.93 | 363 | 77 |
| `labels import FILE` again | 1.00 | 25.65 | 248 | 167 |
| `labels status` | 1.27 | 2.70 | 23 | 117 |
| `labels list --csv` | 1.67 | 20.33 | 1308 | 36 |
| `status` | 0.99 | 0.71 | 34 | 32 |
| `configure` | 1.05 | 0.56 | 0 | 17 |
| `alarms` | 1.00 | 1.05 | 27 | 29 |
| `alarms --csv` | 1.02 | 1.27 | 24 | 30 |
| `evaluate` | 1.02 | 0.90 | 0 | 26 |
| `rounds` | 0.47 | 0.69 | 0 | 22 |
| `suspects` | 1.25 | 0.85 | 0 | 29 |
| `votes` | 0.98 | 0.86 | 22 | 27 |
| `audit` | 0.95 | 0.97 | 0 | 27 |
| `sensors list --csv` | 1.33 | 1.98 | 34 | 30 |
| `districts list` | 0.97 | 0.94 | 0 | 24 |
| `nodes list` | 1.25 | 1.07 | 0 | 32 |
| `operators list` | 1.39 | 0.93 | 0 | 25 |
| `pause` | 1.37 | 1.13 | 0 | 27 |
| `resume` | 1.08 | 1.24 | 0 | 31 |
| `configure --rounds 50` | 1.11 | 1.27 | 311 | 118 |
| `sensors revoke` | 0.93 | 2.99 | 293 | 159 |
| `sensors reinstate` | 1.47 | 4.62 | 284 | 129 |
| `sensors rotate` | 2.02 | 9.77 | 236 | 137 |
| `sensors move` | 3.29 | 9.95 | 186 | 130 |
| `sensors enroll` | 2.86 | 11.14 | 342 | 219 |
| `sensors bundle` | 2.03 | 5.84 | 24 | 36 |
| `districts assign` | 1.17 | 2.07 | 132 | 89 |
| `sensors bundle --district d1` | 3.02 | 7.14 | 91 | 59 |
| `trusted add` | 3.08 | 3.41 | 25 | 31 |
| `retrain` | 1.67 | 1.86 | 99 | 157 |
| `download` | 1.23 | 1.31 | 119 | 23 |
| `operators issue` | 1.67 | 2.18 | 0 | 29 |
| `operators revoke` | 1.11 | 1.31 | 0 | 31 |
| `operators recover` | 1.67 | 1.92 | 0 | 29 |
| `renew` | 1.45 | 0.70 | 0 | 12 |
| `backup` | 1.63 | 1.58 | 76 | 27 |
| `restore` | 1.63 | 3.78 | 204 | 119 |
| `/dashboard` | 0.11 | 0.80 | 100 | 36 |
| `/v1/overview` | 0.04 | 0.47 | 0 | 28 |
| `/v1/status` | 0.04 | 0.23 | 0 | 32 |
| `/v1/local-status` | 0.03 | 0.04 | 25 | 12 |
| `/v1/rounds` | 0.04 | 0.12 | 0 | 25 |
| `/v1/districts` | 0.03 | 0.13 | 0 | 20 |
| `/v1/suspects` | 0.04 | 0.11 | 0 | 21 |
| `/v1/votes` | 0.04 | 0.42 | 0 | 53 |
| `/v1/sensors` | 0.03 | 0.18 | 25 | 26 |
| `/v1/audit` | 0.04 | 0.18 | 0 | 27 |
| `/v1/operators` | 0.04 | 0.16 | 0 | 27 |
| `/v1/registry` | 0.04 | 0.18 | 0 | 26 |
| `/v1/configuration` | 0.03 | 0.18 | 0 | 30 |
| `/v1/shared-clips` | 0.04 | 0.19 | 0 | 27 |
| `/v1/alarms` | 0.03 | 0.26 | 22 | 27 |
| `/v1/alarm-events` | 0.04 | 0.14 | 24 | 21 |
| `/v1/evaluation` | 0.03 | 0.37 | 0 | 25 |
| `/v1/labels` | 0.04 | 2.83 | 1207 | 26 |
| `/v1/label-progress` | 0.04 | 0.24 | 0 | 30 |
| `/v1/model` | 0.03 | 0.11 | 0 | 22 |
| `/v1/backup` | 0.07 | 0.42 | 60 | 27 |
| `/v1/pair-keys` | 0.03 | 0.14 | 0 | 29 |
| `restore --after-disk-loss` | 3.26 | 13.45 | 300 | 193 |
| `nodes add` | 1.87 | 4.86 | 186 | 220 |
| `nodes replace` | 1.90 | 4.46 | 258 | 187 |
| `nodes revoke` | 1.89 | 4.18 | 280 | 123 |
| `nodes override-quorum` | 1.70 | 2.85 | 213 | 118 |

At 2,000,000 sensors, two runs were stopped after their first commands, with stalls of 1 to 2.7 s and repeated elections. The longest came from
searching a gateway's whole roster for each alarm report, which a lookup of the district has replaced. An independent test of 0.2.0 then ran 2,000,000 sensors in
4,000 districts on 10 gateways, none of the sensors running. Changes to 20,000 sensors, an import of 990,000 rows, a backup, a restore and
`nodes replace` took at most 16 s each, without an election. That size has not been timed with running sensors.

## A wrong guess

Two cloud nodes ended during one run, which looked like a fault of the sliced assignments, and their logs were lost. The recorder's signal
handler could change a counter while it was read, which ends a node; that was reproduced alone and fixed. The next full run lost no node,
and 400 fault schedules passed with one assignment per step and nearly every part fetched.

## Commands with 1,000,000 sensors

`python -m benchmarks.operator_scale --sensors 1000000 --districts 200` times every command and route. With all nodes on 2 shared cores, the dashboard's pages take 0.1 to 0.9 s with 1,000 alarms,
and **2.2 to 4.9 s** while the nodes are busy after a release. The limit is 2 s. The slowest commands there are `restore --after-disk-loss` (102 s), `backup` (70), an import of 1,000,000 labels (18),
`labels list` (16), and a rotation of 10,000 keys (11).

`python -m benchmarks.field.scale --districts 60` has 1,000,000 sensors and 20,000 alarms. It times each command five times, while the nodes derive an import of 100,000 labels.
With all processes on 2 shared cores, against a target of 2 s:

| | Median | Worst |
|---|---|---|
| `alarms`, in any format; `evaluate` | 1.6 to 1.9 s | 2.7 s |
| `alarms acknowledge`, `assign`, `close`, `reopen`; `sensors show`, `update` | 1.0 to 1.3 s | 2.4 s |
| The dashboard's pages | 0.3 to 1.3 s | 1.7 s |
| `sensors list` of one district; of all; of all as CSV | 1.6; **6.9; 11.9 s** | 1.9; 7.5; 12.8 s |
| `labels import` | 5.3 s | 6.6 s |

### Again, on contended cores

Both benchmarks ran once more, with 60 gateways, on 4 cores that other programs also used (load average 40 to 80 on 32 cores). The limit of 2 s is missed. No run on an idle machine exists.

| `field.scale`, five repetitions | Median | Worst |
|---|---|---|
| `alarms`, in any format; `evaluate`; `alarms --events` | 3.2 to 3.6; 3.8; 5.0 s | 8.1; 7.6; 7.7 s |
| `alarms acknowledge`, `assign`, `close`, `reopen`; `sensors show`, `update` | 1.7 to 2.9 s | 4.9 s |
| The dashboard's alarm, sensor and cluster pages | 1.5, 0.8, 2.6 s | 3.5 s |
| `sensors list` of one district; of all; of all as CSV | 5.2; 8.8; 18.9 s | 8.1; 21.8; 36.5 s |

| `operator_scale`, one run each, in seconds | 1,000 sensors | 1,000,000 |
|---|---|---|
| `/v1/backup`; `backup`; `restore --after-disk-loss` | 0.06; 2.8; 5.0 | 85; 60; 63 |
| The first `labels import`, of 5,000 or 1,000,000 rows; `labels list --csv` | 1.1; 2.8 | 22; 21 |
| `sensors rotate` of a hundredth; `sensors enroll` of one | 1.7; 1.1 | 10; 6.7 |
| `sensors list --csv`, without locations | 0.8 | 6.9 |
| The dashboard's pages, after a release | 0.1 to 0.2 | 2.6 to 3.9 |
| `status`; `alarms`, after a release | 0.7; 0.7 | 3.1; 3.1 |

Measured causes, and fixes that are designed but not built:

| Cause | Fix |
|---|---|
| The complete `sensors list` costs its client 3.3 s of CPU, and 9.2 s as CSV, for 9 or 13 million Python cells | Send packed columns. Format each distinct value of the repetitive columns once, and join strings instead of calling `csv` |
| A follower that derives alarms spent 551 of 681 profile samples in `_update_sensors`, 389 of them dating batches. Requests slow only the routine queue | Slow the urgent queue too while a request runs, or date in a worker process |
| Every command costs about 0.5 s of CPU before it does any work, of which importing Typer and its Pydantic takes 0.2 s | None yet |
