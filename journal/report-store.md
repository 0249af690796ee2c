# Moving and storing reports

In 0.3.0 alarms went through the log. With 5 of 12 gateways down no alarm was logged for 300 simulated seconds, although the cloud had the leak's scores. If the
sensor's gateways also restarted, they refused it until their boot check, which needs the same quorum. Reports need no order, so they left the log. The budget is
2 GB for 90 days of 1,000,000 sensors, or 22 bytes per sensor and day. Options without a figure were only reasoned.

## Who remembers what was delivered

| Option | Result |
|---|---|
| The gateway marks each report as delivered | Wrong once a cloud node returns with an old disk |
| The gateway resends everything to a restarted cloud node, as it did statuses | 400,000 reports from a gateway of 25,000 sensors, at each restart |
| **The cloud node stores a cursor in the transaction of the reports** | Chosen. An old disk, an empty one and a restore need no code of their own |

A gateway with an old disk reuses sequence numbers. A cursor therefore names a boot, and the gateway limits it to where its next boot began.

A node whose log is behind may lack a report's key. A quarantine would need a quota and a second admission path, and refusing the upload would let one new sensor
block its district's alarms on a lone node. The node stores the other reports, holds its cursor, and reads again once it has a leader.

## Between cloud nodes

Gateways alone cannot refill a disk: they keep 16 days, and a late copy has a late arrival, which widens the bounds of its labels. A stream of changes per peer would be
a second store. Nodes instead compare sums of row hashes for buckets of 32 sensors, and merge whole rows. Contacts, alarm events, damage and backups use the same table type.
The price is that each report rewrites a 32 kB page, about 1.5 MB/s with the WAL at 23 reports a second (computed).

## Packing

Bytes for 91 days of `benchmarks.report_store`, as means of 30 sensors:

| Coding of each column's differences | `capture` | `once` |
|---|---|---|
| Byte planes, zlib | 1,000 | 1,664, or 1.96 GB in SQLite before the summaries |
| The same, with planes of high entropy stored raw | 899 | 1,535 |
| Byte planes, LZMA, which some Python builds lack | 878 | 1,478 |
| Bit planes, zlib | 916 | 1,514 |
| **Bit planes of the deviation from the median difference, zlib** | 861 | 1,414 |

Predicting a file time from its stamp was a wrong guess: the recorder is regular and the wakes are not, so it cost 80 bytes. The first generator reported to both
gateways daily, as a sensor does only while its nights are suspect; byte planes then took 1,886 bytes. Several batches a night exceed the budget in `once` mode (computed).
Scores of earlier releases are not kept, since the alarm events record what they caused.

## Time

Tokens cannot use a key from the log, which an empty or upgraded node lacks. A table from token to minute would cost 49,000 HMACs at each start, so a token shows
its minute's low bits. A gateway's guess of a future token succeeds with a probability of 3 in 2^20.

0.3.0 sorted all gateways' clocks for each status report. Now only cloud nodes exchange readings, and ask 15 gateways when they disagree. A reading is a reply
to a request: pushed readings would look like two agreeing, late clocks to a node that was paused.

Expiry by the cloud's clock would erase every record after one jump of most clocks. A record instead keeps its latest 91 days with an arrival.

## What failed

- The current journal was that with the latest arrival, in whole minutes. A sensor that lost its state within that minute got the old journal's
  label pages, and 5 of 600 fault schedules ended without labels. A Lamport clock in the record now breaks the tie; 800 schedules then passed.
- The first receipt named a gap once. A sensor follows one gap a day, so a second one was forgotten. It now stays until the sensor goes back.
- Dropping a conflicting report was planned. A sensor believes one conflict a month, so after a second restore of its disk its leak would have been hidden. Both contents are kept.

## Size and speed

Both use 18 heavily shared cores. `python -m benchmarks.report_store --recorder R` stores 91 days of 1,000,000 generated sensors, with one batch a night (seeds 3001 and 3011).
The derived summaries add 72 bytes per sensor.

| Recorder | Record | Disk | CPU per report, without the alarm rule | Start: verifying; then indexing in the background |
|---|---|---|---|---|
| `capture`: one boot, and a stamp for each clip | 855 bytes | 1.00 GB | 2.1 ms | 6; 14 s |
| `once`: a boot for each wake, and file times | 1,514 bytes | 1.77 GB | 2.3 ms | 9; 17 s |

Records stay on disk; memory has 49 bytes per sensor for digests and contacts. `backup` and `restore` hold the whole file in memory.

`python -m benchmarks.alarm_latency` runs 11 gateways as real processes. With 5 of them or two cloud nodes down, `alarms` listed a leak 0.5 to 0.8 s after its receipt,
and after 0.8 to 1.3 s if its gateway was killed and restarted in between (three runs).
