# A sensor's share of a node's time

## Problem

Each report decoded and encoded its sensor's whole record, and the derivation then dated all of it. A tampered sensor can fill 4,096 batches with 62 kB of radio. It then cost each cloud node
21 times the CPU of an ordinary report, with stalls of up to 1 s. The brief allows 20,000 such sensors.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Cap a sensor's batches per day | It drops acknowledged data, and a recorder with 96 boots a day is legitimate |
| A fixed rate limit at the gateway | It refuses reports while the cloud is idle, and a lying gateway ignores it |
| Append to the replicated row | Each change is pulled and merged by two peers, and queues a derivation |
| Force the merge when the waiting reports reach a limit, and hold the upload meanwhile | A district's honest reports would wait behind it |
| **Defer in a local table, pause the sensor at its gateways, and refuse only in congestion** | Chosen |

## The first design

- A cloud node merges at once while a record is small and its sensor within 2% of the time. Otherwise the report goes to a local table, in the cursor's transaction, and all of
  that sensor's waiting reports later share one merge. Large records get 15% together, and those with a suspect batch another 15%. The derivation and the peers' merges follow a change of the row, so they are paced too.
- Costs are counts of facts at 25 µs each, not measured times, so the deterministic simulation repeats.
- At 4,096 waiting batches the node names the sensor to its gateways, which stop acknowledging. At 8,192 it merges regardless, which costs no more than those reports' own size.
- Many small records can still saturate the cloud. A gateway that has been behind for 5 s with every cloud node therefore refuses the sensors that have exceeded their own rate.
- A backup appends the waiting reports to the record's row, and omits the cursors of their gateways.
- A merge that raises an exception leaves its reports in the same table, and is tried again after 10 minutes.
- The gateway's conflict check compared a report with up to 512 decoded ones. Rows now have their batches' checksums, and only the first row with each number is read.

## Results

Both ran on real processes, on a machine with about twice as many runnable threads as cores.

One sensor filled its record within its budget, and then sent 150 small reports. A report cost 3 times an ordinary one's CPU, against 21 times before.

500 of 5,000 sensors sent 300 loud reports of 64 batches a second, as much as about 6,500 sensors' budgets allow. In the first version, each sensor's first 8 reports had priority,
and the first two new leaks took 42 and 13 s. Priority now ends at a weight, which one such report exceeds: 11 leaks then took 1.3 to 2.7 s. There was no election.
The nodes stayed busy throughout, and the gateways refused over half of the flood. 20,000 such sensors in a fleet of 200,000 were not run.

An independent test showed that five stamped clips a night make every honest record large. With one queue, a new leak in a fleet of 1,000 was then unlisted after 90 s, against 1 s in 0.4.0.
Suspect batches therefore have their own queue. Giving them strict priority would let tampered sensors starve the quiet nights of all others.

A second test then filled that queue with ordinary uncertain clips: 104 s in a fleet of 2,000. We doubled the size of a small record, to seven clips a night. That only moves the limit, and doubles what a tampered sensor below it costs per merge.
The pacing should use a node's idle time, which needs another design.

## The second design

Large records merged at 2.7 sensors a second, also on an idle node. The pacing also missed its aim: the expensive part is the derivation, 0.1 to 0.2 s for a full record, and a peer's row caused one without any pacing.

| Option | Why not |
|---|---|
| Keep the shares, and also merge whenever the node is idle | A fourth fix. Each derivation still blocks the event loop, and a faster peer's rows would overload the leader |
| Keep deferred reports only in memory, and hold the gateway's cursor | A tampered sensor would hold a district's queue, and a backup would lack those reports |
| **Queue the derivation by the record's size, and run it in a worker** | Chosen |

- The record store only decides when a sensor's 2% allow its next merge, with one timer. Its heap, its two queues and the shares of 15% are gone.
- A large record waits in one of three queues, whatever has changed it. They take turns: those that an import, a rule or a start requires, those with a suspect batch, and the rest. Reads, readiness and label delivery await only the first.
- A turn merges the sensor's deferred reports, and hands the record to a [worker](report-throughput.md). So merges are paced by the workers, and need no estimate.
- They use every idle worker, and one job beside a backlog of small records or an operator's request. While uploads are queued, all derivation gets an eighth of the event loop, by measured time. All of it waits during a commit.
- A backup makes the peers [merge what they have deferred](bugs/backup-omits-deferred-reports.md).

`python -m benchmarks.report_backlog --large --sensors 500`, alternately on 8 saturated cores, listed 2.7 leaks a second in all three runs before, and 21, 39 and 26 now. With 1,000 sensors and less contention it was 61.
One sensor with a full record now stalls a node for at most 0.11 and 0.2 s, and other districts' leaks took at most 0.8 s (two runs each).

A [later change](report-storm.md) has fixed the following. Each queue was first in, first out. Tampered sensors with full, loud records therefore delay an honest large record's leak by one turn each, about 0.04 s with four workers, which is an hour for 100,000 (estimated).
Small records do not wait for them. Archiving a full record dates it on the event loop, once per 512 batches. A fleet with 10% tampered sensors was not run.
