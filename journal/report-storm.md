# The report path with a million sensors

## Question

Does a morning of 1,000,000 sensors at 1,000 reports a second list its leaks within 10 s, and does a restore of that fleet meet its limits?
Six shared cores cannot run three cloud nodes, their workers, 40 gateways and that load, so one borrowed machine with 32 cores answered it. Two runs usually shared it, and its one disk.

`python -m benchmarks.report_storm` is an independent test's load script, extended. A delay runs from the request that got a leak's receipt to the first page of `/v1/events` that has it. A forwarder polls too.

## Problem

Each node read about 130 reports a second. After 500 s the p99 of the delay was 113 s, and rising. The event loop merged each report (1.3 ms), each loud one twice more, and then each peer's copy of that row.

## The limit

The sensors need 1,000 s to send their 1,100,000 reports. Merging and analyzing a record takes about 5 ms, so each node needs five cores to keep up, and its event loop has 0.9 ms per report.

## Changes, in order

Each row is one run with 1,000,000 sensors, unless it says otherwise. Several changes share a run, so only the profiles tell their gains apart.

| Change | Result |
|---|---|
| In a backlog, store each report as deferred; up to eight workers merge and analyze in one job. Take sensors in ascending runs, which share pages. Pull the peers' rows slowly while the workers are busy | About 600 to 850 reports a second. The p99 was 6 s until 28,000 leaks, then 60 s, with five needless elections |
| Merge an upload's contacts at once (10% of the samples); unpickle nights without Python frames (11%); call a line slow only after three samples | 300,000 sensors: it keeps up until the kill, and the p99 is 10.7 s |
| Count a full upload of small reports as a sample, since such a line stayed slow for good; let a peer's row replace its ancestor without a merge; a [faster search for groups](bugs/groups-in-rain.md) | The p99 was 4.6 s until 26,000 leaks, then 32 s, with one needless election |
| Divide long chains of alarms in a process; keep 24 requests for events open; collect garbage less often (113 to 27 µs per result); sweep less often beside a backlog | All checks pass |

The collapse always began at about 28,000 leaks, where the alarms join into one chain. We first blamed the scrubber and the other run's disk traffic. But each poll then held the GIL for most of a second,
the polled node's replies from its peers waited, and its window took that for a slow link. It ended 2,000 events behind its peers.

Tampered sensors with full, loud records delayed an honest large record by over 200 s, since that queue was first in, first out. Every second turn now goes to the sensor that has sent the least in this hour.

| Not built | Why not |
|---|---|
| Discard a worker's merge if another report has come | A gateway that repeats one report would hide that sensor's leak |
| Serve only sensors without an alarm first | Tampered sensors can send loud batches that never raise one |
| Send only the recent nights back from a worker | The rule's run and the alarm's start can reach back to any night |
| Cache the groups between polls | A peer's earlier time for an event reorders the alarms, so it needs a rollback |

## Results

The first three ran on the borrowed machine, and the others on six shared cores at 300 reports a second. Each ran once, with seed 4001. The leader and a gateway die in every morning.

| Run | Delay: median; p99; maximum | Other results |
|---|---|---|
| A morning of 1,000,000 sensors | 4.1; 8.1; 11.6 s | All 100,000 leaks after 1,006 s, and all reports on three nodes after 1,154 s. One election, nothing lost, 2.0 GB |
| 200,000, of which 10% send full, loud reports and 2% have large records | 3.4; 8.3; 22 s | One election. It was stopped with 200,000 reports unread, at 500 a second, so it did not check for losses |
| A restore of 1,000,000, whose backup lacks one of the queues' 16 days | 1.6; 2.3; 3.6 s | Backup 49 s, restore 150 s, replay of 1,500,000 reports 672 s. A second backup waited for it. Nothing lost, 2.0 GB |
| 40,000, with 10% tampered | 1.7; 5.3; 21 s | Nothing lost. The p99 of the large records was 9.5 s |
| 30,000, rescoring 16 nights | 1.5; 3.0; 3.1 s | Nothing lost |
| 60,000, after three days without the cloud | 1.6; 3.5; 4.7 s | Nothing lost |
| 30,000, all silent after three days without radio | 2.9; 5.8; 8.0 s | Nothing lost |

The second and third preceded the last row of changes. With all of 1,000,000 sensors silent, `alarms` took 37 s on six overloaded cores, and did not time out.

With every report deferred and merged by a worker, 2,500 schedules of the deterministic simulation and 12 seeds of the [model test](model-test.md) passed. That needed a local change to the check of saved reports, which reads only the records: without it, 11 schedules flagged a report that was deferred.

## What stands in the way

- A replay runs at about 2,300 reports a second, on the event loop. A backup that lacks all 16 days would need nearly three hours (estimated), and `backup` stops waiting after one. A replay by sensor would authenticate as many reports.
- The node that clients poll falls behind in the regular uploads, by 280,000 reports at the end of the morning. Each poll still gathers all chained alarms.
- The workers merge fewer reports than arrive, so hundreds of thousands stay deferred until the load ends. They are durable, and in backups.
- The three nodes together write about 370 MB a second, since each changed row rewrites a page of 32 kB.
- The delivery of a new label during a replay was not measured at this size.
