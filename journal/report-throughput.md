# The throughput of reports and labels

## Problem

The first reports and labels of 200,000 sensors took 408 s on each cloud node's one thread, while 91% of the machine was idle. That was over half of the wall time of `scenarios/full_size.toml`.
A morning's report for 90 nights cost 5 to 11 ms, so a backlog of 1,000,000 sensors took hours.

Sampling a cloud node showed two different causes. A first report spent its time in NumPy's overhead on tables of one or two rows: resolving two label ranges took 0.3 ms, twice per derivation.
A record of 90 nights has a flat profile of interpreted Python, of which dating is 35 to 70%.

## The limit

This is the time inside SQLite, zlib, HMAC and Ed25519, by the same sampling. A first report with labels needs 0.13 ms, of which the leader's signature is 0.06, or 27 s for 200,000 sensors.
A report for 90 nights needs 0.3 ms, of which compression is 0.16.

## Changes

| Change | Gain by itself |
|---|---|
| Resolve disjoint labels in plain Python; keep one AES context; apply a table's predictors by one product; append a new report without sorting; skip reads of absent rows | A first report's merge and derivation: 2.05 to 0.83 ms. Within the noise for 90 nights |
| Analyze a backlog in up to four worker processes | On the event loop, a derivation of 90 nights: 3 to 9 ms to 0.3 to 0.7. Of a first report: 0.4 to 0.3 |
| Pause for seven times a step's duration while uploads are queued | 23.8 to 22.0 s of the leader's CPU for 20,000 sensors, where the sensors are the bottleneck. It mainly protects the uploads from [large records](report-shares.md). [New suspect reports suspend it](bugs/deferred-reports-starve-backlog.md) |

A worker computes a pure function of the record, the label rows, the time zone and the time. The node reads those inputs again when the result arrives, and uses it only if they are equal and the same nights count.
Otherwise it repeats the analysis. Events, checkpoints, the rule and the signature stay on the event loop and read the current state, so no worker needs a key or can undo an alarm.
Up to 256 queued sensors, and in each step the next new suspect reports, are derived on the event loop, since a process takes 0.3 s to start.

## Results

All ran on 8 cores that other work kept busy, so wall times understate what idle cores give. "Before" is commit 1326050d.

`python -m benchmarks.report_costs --sensors 200`, alternately with seeds 4001 to 4003, in ms of CPU per sensor:

| Report | Merge: before; now | Derivation: before; now | Its part on the event loop, in a backlog |
|---|---|---|---|
| First, with labels | 0.42 to 0.53; 0.22 to 0.28 | 1.03 to 1.20; 0.34 to 0.62 | 0.25 to 0.32 |
| 90 nights of stamps | 1.6 to 1.8; 1.1 to 1.5 | 3.2 to 4.8; 3.1 to 3.6 | 0.32 to 0.33 |
| 90 nights of files | 1.6 to 2.0; 1.6 to 2.0 | 6.5 to 7.5; 6.2 to 8.3 | 0.34 to 0.41 |
| The same, with labels | 1.6 to 2.2; 1.5 to 1.9 | 7.5 to 9.1; 7.2 to 9.8 | 0.39 to 0.66 |

With seed 4001, the digests of the stored rows, summaries, events and signed pages are equal in all four cases. The [model test](model-test.md) found no difference in 9 seeds with every
small record sent to a delayed worker, nor in 9 with nearly every record large.

Until `simulate` had delivered the labels of 20,000 sensors, the leader used 47 s of CPU before and 22 s now (one run each, seed 7). With 100,000 it now uses 106 s.

`python -m benchmarks.report_backlog --sensors 3000`, alternately, listed 85, 73 and 81 leaks a second before, and 115, 127 and 134 now. The twelve workers had no idle core there.
With 5,000 sensors, each node's own process used 27 to 34 s of CPU before, and 6 s now.

## Not built

| Option | Why not |
|---|---|
| Dating only the latest nights | A scan's date depends on earlier and later scans, and on the whole journal's schedule, so the results would change |
| Evaluating the alarm in the worker too | It saves 0.1 ms, but a peer's event or checkpoint would then invalidate the result, and three nodes work through a backlog in about the same order |
| Merging in the workers | The cursor shares a transaction with the merged rows, so every upload would wait for a process |
| A second codec in plain Python for small records | Two encoders would have to agree on every byte |

## What stands in the way

- The event loop still needs about 1 ms per first report with labels, 8 times the limit. No line has over a tenth of it, apart from SQLite: syncs are 12 to 16% of its wall time, since each step rewrites a summary's page of 32 kB.
- `simulate` imports the labels after the reports, so a sensor that was derived in between is derived twice.
- For 90 nights the merge bounds a node at about 500 sensors a second. A third of it is the archive's dating, on the event loop.
- The analysis of 90 nights costs as much CPU as before. Only compiled or vectorized dating would change that.
- A restore of 1,000,000 sensors was not measured again.
