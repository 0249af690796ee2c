# The sensor's side of reports

The sensor of 0.3.0 inferred nights from wall clocks and file names. That took 44 fixes and left 21 known issues, and 58 of 1,000 random histories had a wrong list of alarms.
It now sends stamped batches, and the cloud dates them.

## Results

`python -m tests.field.random_histories`, seeds 3,001 to 4,000, at commit 48bf033. Tuning used seeds below 240. An upgrade counts as a restart, and label ranges run from midnight to midnight.

| Recorder | Wrong lists | Continuing leaks missed | Wrong labels of 19,736: 7-day; 1-day ranges | No label |
|---|---|---|---|---|
| Stamps, running sensor | 1 | 0 | 0; 0 | 0.8%; 1.5% |
| Plain files, three quarters with `--once` | 29 | 0 | 15; 20, in 5 histories | 8%; 30% |

A prototype that never trusted file times had no wrong label, but left 24% and 91% without one. The wrong labels that were examined came from a clock that was wrong
by less than the time between two scans. Where the sensor shares that clock, 0.3.0 measured the error, so this was a regression, which [the wall clock in each batch](labels-by-position.md) repaired.
Comparing the wall clock with the counter on the sensor was rejected untried: an early or late wake looks like a step.

## Handing over a clip

| Option | Result |
|---|---|
| A command or socket of the sensor | Rejected: the recorder's user cannot read the configuration, and a `--once` sensor is not running |
| The uptime in the name | Rejected: it changes names that `labels.csv` and ring buffers use |
| **A file with the boot ID and uptime** | Chosen: one `cat`. An import uses the same file, so it survives the loss of the state |

## Radio

The allowance is 0.03 s a day. By the layouts, a daily report and token at both gateways needs 0.032 to 0.04 s. So quiet batches reach the second gateway two at a time, and its token is renewed weekly.
Metered with three clips a night, in one batch (`tests/sensor/test_reports.py`):

| | Stamps | Plain files |
|---|---|---|
| Running | 0.0206 s | 0.0254 s |
| `--once` | 0.0254 s | 0.0299 s; 0.0307 s with a count of loud clips in every batch |

A device that boots for each stamped clip sends a report for each, and a leaking sensor adds wakes. Neither was metered.

## What failed

- Stamped batches spanned boots, which merged two nights after a power cut: 2 wrong lists in 40.
- Only the first loud clip of a night was urgent. The cloud then waited for the rest, or raised an alarm that two quiet clips should have prevented.
- A `--once` sensor kept a stamped batch open, so that boot got no token, and its clip no label.
- Copies of old quiet clips, one a day, supported each other's offset, and outvoted a live recorder's leak.
- Eight timeouts halved the datagram size 12 times in 128 hours at 30% loss. Requiring 24 once a retry has succeeded gave none.
