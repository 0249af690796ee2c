# A walk through the documentation

The question was whether an operations engineer can run the system from `docs/` alone. The walk followed `deployment.md` and
`operations.md` in a fresh clone (commit 37248a9), without knowledge of the source and with ordinary mistakes added. The affected
steps were walked again after the fixes (fd35bfc).
The machine, a 32-core AMD EPYC VM, had a load average of 50 to 90 from other jobs, so the times are upper bounds.

## Steps

| Step | Time | First walk |
|---|---|---|
| `make install`, with a package cache | 8.5 s | The guide did not say to activate `.venv` |
| `example`, `init` | 13 s, 2.0 s | Worked |
| `start`, to the end of training | 2 min 40 s for 40 rounds | Worked |
| `status`, `rounds`, `votes`, `audit`, lists | 0.6 to 1.2 s | Worked |
| `suspects` | 0.8 s | **0 of 12 tampered sensors, and one honest district** |
| `sensors revoke`, `rollback`, `backup`, `restore`, `download` | 0.7 to 1.3 s | Worked |
| `predict` of 400 clips, `export`, compiling the C | 1.9 s, 3.1 s | Worked |
| `nodes replace cloud-1`, until healthy | 1.3 s + 2.5 s | Worked |
| `restore --after-disk-loss` | 0.7 s | **Reported healthy, but no sensor could ever vote again** |
| `nodes override-quorum` | 1.0 s | Committed; nothing named the districts that had lost both gateways |
| A separate `maskvote sensor` with new clips and labels | next round | **Ignored clips in the directory that the guide named** |
| The dashboard in headless Chromium | | Worked; a district named `Süd <b>東京` stayed text |
| The example of `python-api.md` | 10 s | Worked |

These mistakes got a clear message and status 2 to 4: a mistyped command, sensor, node, version or credential path; swapped
input files; a model as a backup and the reverse; a truncated backup; `init`, `start`, `enroll`, `backup` or a node run
twice; a stopped cluster; a read-only operator's `pause`; UTF-16 and Latin-1 files. A fleet file with a byte-order mark, a
title row, semicolons and non-ASCII names was read correctly under `LC_ALL=C`.

## A backup older than a cloud key

The walk took a backup, replaced cloud-1, lost all three disks and restored: the guide's own order. The restored registry had
key set 0. Gateways and sensors held key set 1, and rightly refuse an older one, so they stayed on version 49 while the cloud
was on 60. `status` said `healthy`, 5 of 5 gateways up, because it counted any gateway that said it was serving. The
existing tests took their backup after the replacement. The guide advised that too, but did not say what would happen otherwise.

| Option | Why or why not |
|---|---|
| Let gateways accept an older key set after a restore | It would bring back a stolen key |
| Replay the replacements from a record in `authority/` | Needs the offline root key's directory, and a timeout leaves a gap in the record |
| Take the key set from the witnesses | They have the keys, but not the nodes' generations and addresses |
| **Operators remember the newest cloud registry, and the restore commits it** | Chosen. It is root-signed, needs one entry, and also solves the next problem |

Separately, a gateway now counts as `catching_up` if it lacks a version that is 5 s old, and under 60% of them up is
`stalled`. So an operator without that record sees the failure, and can repeat `nodes replace`. Both paths are in
`tests/cli/test_cloud_replacement.py`. That test exposed one more trap: with empty disks, the nodes no longer know a peer's
new address. The refusal now prints the `cloud_addresses` line to set.

At that time no node could lead the restored log if all three keys were replaced after the last backup. A restore has since taken the
keys [from the witnesses](recovery-ballot.md), and an independent test of 0.2.0 restored such a cluster in two of two runs.

## The client accepted a replaced certificate

It checked only the root's signature. It now refuses a generation below the one in `known-clouds.json`, and asks two nodes for
their status, since a replaced node would not report its own replacement. The first version asked all three in daemon threads.
It was dropped untested, because such a thread can be inside OpenSSL at exit or at a fork. The requests are sequential, and
nodes reported as down come last.

## The rehearsal found no suspects

| Rule | Tampering of 12 in 150 sensors | Tampered listed | Honest listed |
|---|---|---|---|
| 37248a9 | Each inverts its own labels | 0 | One district of 12, with trust 0 in most rounds seen |
| b8b85a9 | The same | 0; the most distrusted one ranked 18th | 0 |
| fd35bfc (final) | All hold one sensor's clips, inverted; seeds 1 and 2 | 12 and 12 | 0 and 0 |

The last row changes the example, and is not a gain of the filter. Independent inversion stays within the honest sensors'
variation, and the guide now says that it is mostly missed; it was not walked again under the final rule. The idea came from
an accident: the walk gave its own sensor a copy of another's clips, and both reached deviations of 7 to 10.

With review rounds the list was empty again, for two reasons. Twenty review votes, which use the teacher's labels, diluted the mean deviation from about 11 to 6; any sensor that
lies only in labelled rounds left the list that way. The rule now keeps the evidence from the start of the review. That alone still listed none of the 12, since the limit is 12.2: on seed 1 the copied sensor had only one label
(13 to 14 in process, against 22 to 23 with both labels). The example now copies the sensor with the most even labels. Lowering the limit was not tried, since it would list honest sensors with unusual clips.

## The first dashboard request after enrolling 200,000 sensors

It took 1.12 s, while the leader derived the sensors' keys in slices of about 16 ms. A request passes through the event loop
many times, and can wait for a slice each time. Three changes went in together, and the machine's load did not allow measuring
each alone: slices of 1,000 keys instead of 4,000, log scans that yield every 5 ms instead of every 8 records, and templates
compiled at start. One run of `benchmarks/operator_scale.py` then gave 0.14 s, with 0.10 s of CPU on the busiest node. In that
run `maskvote status` missed the limit of 1 s, at 1.02 to 1.11 s: 0.07 s of requests, and the rest Python's start without
cached bytecode. The earlier runs with cached bytecode took 0.5 s.

## Smaller findings

| Finding | Change |
|---|---|
| Bundles use `recordings/ID/`, and the guide said `recordings/` | The guide. The sensor then went from 0 to 32 to 33 clips, each within a round. |
| After `retrain`, the cluster was `stalled` with no explanation, since sensors sleep for up to 48 periods. Its next rounds had 36 to 52 of 138 votes. | `status`, `retrain` and the guide say so, and advise a pause |
| With 3 of 5 gateways dead, the reason was "0 of 5 reported votes", whose row in the guide does not lead to the override | The lost quorum comes first |
| `nodes add` with one gateway down silently cost the quorum | Node commands print the resulting health. A refusal would make a one-gateway cluster impossible to extend. |
| Districts whose gateways were all revoked did not affect the health | `degraded`, with their names |
| `sensors enroll` refused a file with a new district and an existing one without gateways | Accepted |
| `districts assign` said to issue the district's bundles, which took a list of its sensors | `sensors bundle --district` |
| With `LC_ALL=C PYTHONUTF8=0`, CSV had `S\xfcd`, and a non-ASCII argument gave a traceback | CSV and JSON are always UTF-8; the argument gets a message |
| No `--version`; a bundle's directory gave "Is a directory"; the other role's bundle gave a list of keys | Added, accepted, and named |

Left as they are: repeating `revoke` or `rollback` commits another entry, `rollback 0` releases the untrained mask, and
`predict MODEL clip.wav` says that the file is not UTF-8 CSV.

## Rolling restart after budget pacing

Once sensors paced their budget, `benchmarks/rolling_restart.py` counted 967 of 1,600 votes and had one delayed round. None was late
or lost: its 10 s rounds demand 60 times the real airtime, so sensors skipped rounds, as designed. With the bit rate scaled by the
same factor, it counted 1,800 of 1,800 with no delay.

## A second walk, after the new learner and trust rule

This walk repeated the README and the rehearsal in a fresh clone (95fb32f), pinned to 2 cores at a load average of about 45.
`make demo` took 40.5 s with its installation (64.5 CPU seconds), of which 27.3 s were the simulation. The rehearsal's schedule took
83 s, and `suspects` listed exactly the 12 tampered sensors on seeds 1 and 2. Every link, anchor, path and test name in `docs/`
resolved, and every experiment ran. Stale were the default round count, the watchdog's factor, the list of signal families, the
dashboard's screenshot, and the export and recording-format figures, which were measured again. Two tables of `node.toml` became one.

## A third walk, before 0.1.0

This walk used fresh clones of 6e1c433, each pinned to 2 cores, at a load average of about 45.

| Step | Time | Result |
|---|---|---|
| `make demo` with its installation; again | 44 s; 29 s | 93.7%, no violation |
| `make test` with its installation | 12 min 29 s | 1,775 passed, none skipped |
| `simulate scenarios/faults/every_fault.toml` | 62 s | All 25,541 votes counted |
| `example`, `init`, and the rehearsal's schedule | 6.1 s, 1.8 s, 88 s | `suspects` listed exactly the 12 tampered sensors, also on seed 2 |
| The rehearsal's other commands, `retrain`, `sensors rotate`, `operators issue`, `restore --after-disk-loss` | 0.4 to 2.2 s each | Worked |
| `simulate --recordings` with 45 sensors, `verify`, `export` | 10.5 s, 2.9 s, 2.7 s | One clip scored 3.3728 in `predict` and ONNX, and 3.3713 in C from 16-bit samples |
| The example of `python-api.md` | 7.6 s | Worked |

Every link, anchor and test name resolved. Every experiment produced results, most on a reduced workload, and the three patches
applied and ran. `sensor_resend` and `learning.restart` were stopped after their first rows. The four switches that are off by default
have their comments.

| Finding | Change |
|---|---|
| The learning sweep's help said `variant=NAME`, which raises a `ValueError` | It shows the quotes. Each of the 11 variants changes the result |
| The mask correction had moved the recording-format accuracies by up to 1.2 points, and the levels from 4.5 to 4.7 kB per sensor | Measured again |
| `fault-simulation.md` said that P6 starts again after a sensor's disk rolls back, and `deployment.md` did not name the start marker | Both describe the marker. The seeded schedules still run without one |
| `operations.md` promised a gap in the version numbers after every disaster restore. A backup of the last entry leaves none | The guide |
| `promises.md` had neither the mask correction nor slow lines | Added, with their tests |

The systemd units, `nodes override-quorum` and a separate `maskvote sensor` were not walked again.

## A fourth walk, to a first alarm, before 0.2.0

The rehearsal was followed in a fresh clone, with the docs alone up to `export`. Alarms appeared 3 minutes after `start`: 7 of the 8
leaks, and no false one. With the `init` options of 0.1.0's guide they took 4.5 minutes and showed 6 leaks, and `evaluate`
reached 94.8% after 7 minutes. `suspects` named 10 of the 12 tampered sensors and no other. Times in this section come from a
32-core machine that other jobs kept fully busy.

| Finding | Change |
|---|---|
| Before the first release, `alarms` said `Leaks: 0` although no sensor could detect one | It says so |
| `example` did not mention `orders.csv`; `status` showed `step 30 of 5`; a stalled run had a training duration | Corrected |
| `status` began with `stalled`; `evaluate` lags one wake behind the alarms; `trusted add` cannot recognize swapped labels in a file with one label | Correct behavior that the docs omitted |
| With a 20 kbit/s backhaul, 255 sensors printed nothing for 2 minutes. A round takes 80 s, against about 38 s in 0.1.0 | `simulate` says that the throttle runs in wall-clock time. Running it in simulated time would hide the queues that such a scenario tests |

These needed no change:

- 13 scenarios and 6 manifests at the edges: one sensor, a silent district, periods of 5 s and a day, one clip per sensor, no
  validation or test rows, empty labels. Those that cannot train exit with status 2 or 3 and name the cause.
- Every option and summary key of 0.1.0 exists, and all its scenario files load. Its 9 fault scenarios and 3 of its radio
  scenarios were run, with `model.width = 8`, and pass.
- 249 re-saved variants of the label file, fleet file, manifest and scenario gave no silent misreading.
- `simulate` runs from a wheel and from a git URL.

### Every command at ten times the size

Wall seconds, one run each, before the changes below except where marked *. The two large clusters had 8 gateways, districts
of 500, width 8 and no running sensor.

| Command | 150 sensors | 200,000 | 2,000,000 |
|---|---|---|---|
| `init` | 12 | 10 | 55 |
| `status`, `configure`, `alarms`, `evaluate`, `labels status` | 0.5 to 0.9 | 0.7 to 1.3 | 0.7 to 4.2 |
| `labels import`, a row for half of the sensors or more | 1.5 | 2.0 | 30 |
| `labels list`, `sensors list --csv` | | 2.2, 2.3 | 15, 17 |
| `sensors revoke`, up to a tenth of the fleet | 0.9 | 1.1 | 12 |
| `sensors rotate`, `move`, `enroll`, `bundle` | | 1.5 to 2.5 | 7 to 36* |
| `backup`, `restore`, `rollback`, `download`, `trusted add` | 0.8 to 1.7 | 0.8 to 1.6 | 1.2 to 3.2* |
| `nodes replace` | | 1.7 to 2.3 | 7 to 15* |

The Python API is linear: `predict_manifest` takes 0.6 and 7.0 CPU seconds for 1,000 and 10,000 clips, `predict_waveform` 14 and
140 ms for 10 and 100 s, and `run_scenario` 13 and 36 s for 40 and 400 sensors.

The worst gap was importing 1,000,000 labels with distinct times (`python -m benchmarks.field.scale --districts 20 --rows 1000000`).

| Change | Before | After |
|---|---|---|
| Parse each hour once, and add the minutes. A fast path for ISO 8601 would have helped one format only | 39 CPU seconds to read the file | 12 |
| Compact the label table only if that frees a quarter, or at a limit. It was replicated whole for each import | Five imports: median 41 s, worst 83 s, 12 elections | 23 s, 28 s, 2, with the changes in the next row |
| Index names in steps, and look keys up without copying the gateway's table | `sensors revoke` of one of 2,000,000: 5.6 s | 2.6 s |
| Format tables by column, and cache times | 175 ms for 20,000 alarms | 54 ms |
| Skip labels that end before an alarm starts | 33 ms for 500,000 labels, 437 ms for 5,000,000 | 5 ms, 50 ms |
| Build only the named command's parser | 19 ms | 4 ms |

At 2,000,000 sensors on 8 gateways, a fleet change still causes elections, and `sensors rotate` took 19 s before and 36 s after:
the leader's largest cost is now writing to its links, where each gateway gets 500,000 keys. Every command committed.
