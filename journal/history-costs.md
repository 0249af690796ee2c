# A change costs its own size, not that of its history

## Problem

Independent tests found [four symptoms](bugs/cost-grows-with-history.md) of one habit: a table that grows for years was one value, which each change or read handled whole.
A benchmark with ten years of history, `python -m benchmarks.field.history`, showed more of them.

## Tables in the log

| Option | |
|---|---|
| Expire old actions and command IDs | Not built. The audit trail and "exactly once" cover every command |
| The labels' chunks, which absorb smaller ones | Not built. An entry then rewrites chunks that have not changed, and [patches](part-patches.md) already make an append cost its own size |
| **Chunks that are sealed at 8 MiB** | Each entry names every part, and a command's entry is permanent, so the chunks are large. The part of 0.4.0 is chunk 0, and needs no conversion |

- An action's long texts are stored once, for all alarms of the command and for their later actions. Each alarm used to have its own copy at each action, which was 5 MB for the largest command.
- `Operations` keeps the latest 256 command IDs, and the others are lines of a chunked part. A lookup is `bytes.find`, so it needs no index in memory.
- The index of the actions, the joined label rows and the ranges in force are extended from their predecessors.
- A compaction decodes the manifest once, and checks only the entries that it can have changed.

With 365,000 commands, a command took 0.20 s of the event loop and 0.39 s with a compaction. It now takes 0.02 and 0.11 s, of which about half is decoding the manifest.

## Labels

A closure resolves only its own sensors' rows. It cannot then know the number of all ranges. Storing that count in the log would have needed a migration, and a closure
that is refused because of other sensors' imports helps nobody. So the limit of 10,000,000 now applies only to imports.

An import resolved the table up to ten times. It now does so once, in blocks that fit the cache, and then handles only the ranges near its own rows. With 9,000,000 stored rows, the results are equal:

| Imported rows | Before | After |
|---|---|---|
| 1,000,000 | 22.5 s of CPU | 2.3 s |
| 200,000 corrections | 11.3 s | 1.4 s |
| 2 | 4.0 s | 1.3 s |

## Events

| Option | |
|---|---|
| Sort again only if an event has changed | Not enough: in a large fleet one changes all the time |
| Serve `sensors show` without the stream | Not built. Its events have cursors, which depend on all earlier events |
| Buckets by day, sorted on demand | Not built. One sensor's cursors touch hundreds of them |
| **Sorted blocks with prefix sums** | 16 bytes per event. A cursor's digest is a sum, so an update replaces only the blocks in which a sensor's events differ, and old cursors stay valid |

A node builds the stream's index in the background after its start. The history's pages use a second one, which their first read builds.

Groups need the alarms that overlap in time and space. Omitting the silences is not enough, since a noisy fleet has millions of past leak alarms. A limit in time fails for one old alarm, and a limit
in space for 20,000 open ones. So a search over the sensors' positions applies both, and the grouping runs on the sensors that it reaches. In a crowd it falls back to all sensors with any alarm.

## Scans of the log

A finished schedule keeps its version number, so `sensors show`, `rounds` and `releases list` decoded every later command, and each boot did so on the event loop to find a `resume`.
They now skip the entries that hold nothing but a routine command. The first attempt learned those in a background scan, which read ten years of entries from disk a second time and was still running half a minute later.
The log now classifies each entry when it loads or writes it.

## Results

The fleet has 1,000,000 sensors, 10,000,000 events, 10,000,000 label rows and 365,000 commands. All nodes and the client shared three cores of a busy host. Each command ran nine times, and there was no election.

| Command | Median, two runs | First, which was also the worst in the second run |
|---|---|---|
| `alarms` | 0.85 / 0.49 s | 0.83 / 2.26 s |
| `sensors show` | 0.57 / 0.43 s | 1.64 / 1.31 s |
| `alarms close` | 0.60 / 0.51 s | 2.49 / 1.88 s |
| `alarms --history --limit 100` | 0.52 / 0.34 s | 0.45 / 4.34 s |
| The dashboard's sensor page | 2.76 / 0.27 s | 2.20 / 0.38 s |

The first run preceded the last changes: the sensor page still ranked every closed alarm, and other reads had built the history's index. The first commands followed the nodes' start-up work at once, and the first closure also archived all command IDs.

With 20,000 open alarms and a short history, `alarms` took at most 1.9 s, of which 0.6 to 1.0 s was the command's start in that run. With 1,000,000 silent alarms it printed all of them in 90 s, beside a test run on the same cores.

Nearly an hour of fuzzing on the code before these changes ended no node: 31 minutes of 14 coverage-guided targets, and 1,300 seeds of `tests.fuzz.extreme_messages` from 4001.
The targets that run whole nodes are slow under coverage, so `command` had only 710 inputs, and `lying_gateway` 192.

## What remains

- A commit copies the dictionary of the retained entries' hashes, and a closure copies the table of the closures' labels. A node verifies every entry at its start.
- `alarms --status closed` ranks all closed alarms, and `sensors revoke` of over 16 sensors downloads up to 2,000,000 events for its warning.
- `sensors list` of 1,000,000 sensors takes 2.9 s, and 9 s as CSV, mostly in the client. Formatting CSV by columns gained nothing (3.6 and 3.7 s of CPU against 3.6 and 4.4), and was removed.
