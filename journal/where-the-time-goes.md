# Where the time goes

## Problem

A first study of the main job patched the sensor's link and a dozen files of the simulator, so nobody could repeat it after a change.
It also found that the simulator's own figures were too kind in two places, and that no run had ever measured a later schedule.

## Method

```sh
python -m benchmarks.time_table scenarios/metro.toml --seed 4001 OUTPUT_DIRECTORY --schedules 2
```

It prints the tables as Markdown, and saves them as `time-table.md` and `time-table.json`. `--report-only` repeats the analysis
without the run. `scenarios/metro_storm.toml` is the same fleet with faults. Hours and radio seconds are simulated, and depend only
on the seed unless there are faults. Commits and the simulator's own costs are in wall time.

| Phase | From | To | A district finishes at |
|---|---|---|---|
| Reports before the labels | The first datagram | The label import | Its last report |
| Wait for round 1 | The import, or `retrain` | One period before the first deadline | |
| Labelled rounds, review rounds | The previous phase's end | Their last deadline | Its last answered vote |
| Release computation | The last deadline | The gateways hold the release | |
| Rollout | Then | 99% of the sensors hold it | 99% of its sensors |
| First contact, or first poll after `retrain` | The import, or `retrain` | 99% have had a fetch answered | 99% of its sensors |

The first five add up to the total. The last is concurrent, because rounds may start before it ends. The shares and the radio seconds of
a phase include all traffic in its interval, whichever phase caused it.

**The limit** is the necessary downlink airtime of the district that needs most, divided by the share of frames that arrive and by the duty
cycle. Necessary are one reply per sensor with its labels; per round, one broadcast of the median version and a receipt per counted vote;
and six broadcasts of the release. All phases share the duty cycle, so the total's limit sums them within each district. It uses the run's own
sizes and number of rounds, so it falls when they do. A later schedule's limit omits the wait for the sensors' polls.

**Shares** are measured per gateway, until 90% of the districts have finished. At a duty cycle of 10%, each second of transmission requires
nine of silence, and the rest is idle. Reception overlaps both.

**Why the last were last:** the sensors are grouped by their rank of finishing. Each group shows when its first wake was due, and how many
wakes, windows and requests it had lost until it finished.

**Message kinds.** A frame without OSCORE is a handshake. Any other belongs to its sensor's latest request, whose kind follows from the
sections of its reply. The kinds add up to the independent meter's figure, which the test checks. A request's duration includes its
handshake and its retries at one gateway.

**A second schedule** starts with the operator's `retrain`, after the first rollout and an idle time of one to two longest sleeps, drawn from the
seed. Its hours and radio seconds count from that command. Stages are off, since simulated sensors have no nights to compare. So the figure is for
a release that goes to the whole fleet at once, and production adds the nights of its stages. `python -m benchmarks.second_schedule` runs only this,
without tracing.

## How to record it

| Option | Result |
|---|---|
| Calls in the sensor's link, as in the first study | Rejected: production code would carry a benchmark's trace |
| The history alone | It has every datagram, but neither its direction and kind nor the requests and missed wakes |
| More tables in the history | Rejected: every run and every `verify` would load them |
| The benchmark wraps a few methods before the simulator forks | Chosen. Workers append 18 bytes per frame and 34 per request to files after each step, and the analysis starts once the cluster has ended |

The wrappers depend on private names, so a test runs the command, and compares its results with those of an untraced run.
In one load test of 32,000 sensors with a district of 25,000 (seed 4001), tracing left hours and radio seconds identical. It took the workers from 107
to 112 CPU seconds and wrote 9 MB, and the analysis needed 0.2 GB. That district's limit for first contacts was 2.22 h, against the first study's 2.27.

## What is counted now

| Before | Now |
|---|---|
| The labelled sensors' handshakes and reports preceded time 0, and took a whole boot window and 10 minutes | Hours count from the first datagram |
| That was 1.7 h in `full_size.toml`, but 5.5 h for the 2% of `metro.toml` that have labels | Reports come at the rate of first contacts, so the window shrinks with the labelled share. A fully labelled fleet is unchanged |
| Computing the release was free | The leader holds its result back while the sensors run for a fixed time per distillation step. The table shows the measured time beside it |
| The radio figure was documented as ending at the release | It still covers the whole run, as in 0.4.0, and is documented so. The figure at 99% stands beside it |

Counting from the first datagram alone would have added 5.5 h to `metro.toml` that no gateway needs, so the reports' window changed with it.
Compare only runs that have both changes.

Charging the measured wall time of the release was rejected, since a seed would no longer give the same run. The computation's interval is the start of
the rollout's first period: as a period of its own, a few exchanges within its seconds would count as the busiest channel.
