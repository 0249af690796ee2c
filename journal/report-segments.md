# Reports as a log and a table

On machines of its own, a cloud node of 0.5.0 stored 1,300 reports a second and evaluated under 900, while one core can check 430,000 MACs. It wrote 43 kB for each report of 40 bytes, since each one rewrote a row
on a page of its own. Each new night decoded, dated and encoded all 90 nights of its sensor, in 4.3 ms. An ordinary morning fits in that, and recovery does not: one day's replay for a million sensors took 25 minutes.

## The design

The aim is 30,000 to 200,000 reports a second, stored and evaluated. Nothing that a quiet report needs at once may then cost more than about 30 µs, and nothing on the event loop more than 5 µs.

| Layer | Holds | Cost | State |
|---|---|---|---|
| Segments | Each upload as it was admitted, until its reports are merged | The report's size | Built |
| [Night table](night-table.md) | 91 nights of every sensor, for the rules and the operators | One cell per night | Built, with previews |
| Records | Each sensor's facts, from which all else can be derived again | The record's size, in the background | As before |

Records stay the authority, and the nodes still compare them, so there is one rule for dates and one for alarms. What changes is who waits for them: only a sensor with a loud night, an alarm or labels.

The last step is not built. Records, summaries and nights would move from rows into immutable files of 4,096 sensors, each named by the hash of its content. A wiped node, a backup and a restore would copy
those files and the segments, and derive only the tail. That replaces the backup's pages, their staging and the records' buckets. With it a merge can wait for days, and rewrite one file for all of its sensors.

## Segments

A block has one upload: a header, a row of 9 bytes for each report, and the reports with what the node knew at their arrival. In memory, each entry has 15 bytes and links to its sensor's previous one.
Both the block and each entry have a checksum, since a merge reads single entries.

The store has each segment's synced size, in the transaction that moves the gateways' cursors, and the file is synced first. A start opens a new file, and reads only that many bytes of each old one.
So no parser has to tell a torn tail from damage: the first is beyond the size, and the second within it. Damage resets the cursors, since the gateways keep 16 days.

| Question | Chosen | Rejected, by reasoning unless it has a number |
|---|---|---|
| Files or rows | Files | One row per block would get the store's checksums and transactions. But a sensor's 24 reports of 16 days lie in 24 blocks of 75 kB, and SQLite reads a whole row |
| When to check the MACs | Before the append, in a worker if the upload is large | After it. Forged reports and those with an unknown key would then occupy the disk, and need a queue of their own |
| Arrival proofs | One per report, as before, and computed in the worker | One per upload. A replay cuts the queue differently, and 0.5.0's gateways keep theirs per report |
| Which reports pass through | All | Only those of a backlog, as with the deferred rows. That leaves two paths, of which the rare one runs in the emergencies |
| Which entries are merged | A bit each, saved within seconds. Merging a report twice changes nothing | A position per sensor, which costs a further page for each merge |
| A peer's pending reports, for a backup | It sends them, and they join this node's segments as a set | It merges them all first, as in 0.5.0, on its event loop |
| Copying all segments to the peers | No: every node reads every gateway, and the records spread what only one was given | It triples the disk and the merges |
| The window | The gateway grows it while its uploads queue neither on the line nor in the node | A fixed 4 × 1,024. With 4,000 gateways, that is 4 GB in the node |

The rows' digests covered compressed bytes, so nodes with different deflate libraries pulled equal records at each connection. Hashing the content at a start would decompress 12 kB for each sensor.
Instead a record now begins with the digest of its content, and only one that an earlier release has written is decompressed.

## What failed

The window first measured its delay against the lowest round trip of the whole session. After the route became 80 ms longer, it never grew again. It now forgets that minimum whenever the backlog ends.

At 1,000,000 sensors, a restarted node took 48 s to load its records' digests beside a backlog, and answered no peer's pass before that. Now it loads the alarm tables first, and a pass over those needs no others.
After all three nodes were killed in such a backlog, one listed alarms 2 s after its port opened, in one run.

## Results

`python -m benchmarks.report_storm replay` has three cloud nodes with 90 nights of each sensor, and a round trip of 80 ms. All processes shared 20 cores with other work, at load averages of 35 to 90.
The ranges cover the three nodes. The times count from the first stored report.

| Sensors; reports | Code | Runs | Stored, per second | Evaluated, per second | CPU time of a node's process | Longest delay of a new leak |
|---|---|---|---|---|---|---|
| 40,000; 120,000 | Before | 2 | 1,500 to 1,600 | 580 to 830 | 71 to 91 s | 2.3 s |
| 40,000; 120,000 | After | 3 | 9,900 to 18,000 | 7,600 to 13,000 | 3.6 to 5.2 s | 2.5 s |
| 200,000; 600,000 | After | 1 | 30,000 | 21,000 | | 2.7 s |
| 1,000,000; 1,500,000 | After | 1 | about 20,000 | 99% as soon as stored; it was stopped before the last 0.1% | | 3.8 s |

The runs of 40,000 alternated, with `--gateways 8 --days 2` and the seeds 6001 to 6003. The earlier code's run with 6002 was stopped after 420 s without a result. The aim of 30,000 is not met for the evaluation.

## What remains

- A record that is pulled from a peer outdates its sensor's preview, so the sensor is derived again before the background's turn. At 1,000,000 sensors that queued 96,000, and made the tail above.
- Any API request slows such routine work to about 80 sensors a second, and the benchmark polls `/v1/events` without a pause.
- Reports that are pending at a restart get no preview, and take as long as before. Suspect sensors overtake them.
- The packages grew by about 1,000 lines. The update scheduler can go only once the records are files.
