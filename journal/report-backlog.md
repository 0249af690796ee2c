# Draining a backlog of reports

## Problem

A run [on separate machines](multi-machine.md) ended with about 145 acknowledged batches undelivered, 225 s after a restore. New leaks had waited up to 239 s, and labels for the whole backlog.

## Was anything lost?

I repeated the situation on real processes: 2,000 sensors with 72 nights in the cloud, 48,000 reports of 16 days in three gateways' queues, and a round trip of 100 ms. Sensors sent about 2,400
more reports meanwhile, and a cloud node and a gateway were killed three times. Once the cursors stood still, each node's database was compared with the queued and the acknowledged batches.

| One run each, on a heavily shared machine | 0.4.0 | Now |
|---|---|---|
| Batches that a node lacks, of 33,459 | 0 | 0 |
| Until all three nodes had read all queues | 792 s | 272 s |
| From a new leak's receipt to its listing, 12 times | 1.6 to 19.4 s | 1.0 to 2.3 s |

That run's record is gone, so its own 145 batches cannot be checked. But the same code loses none in the same situation, and needs far longer than that run lasted.
A deterministic test adds power cuts and lost cloud disks.

## Causes and choices

| Cause | Choice | Rejected |
|---|---|---|
| A round trip of 0.25 s meant a slow line, also if the cloud node was only busy: 640 bytes, then a pause of up to 5 s | The receipt says how long the upload has waited in the node | A higher threshold would take the rounds' share of a slow line |
| One upload in flight, and the gateways take turns | A second, urgent upload, which the node serves in alternate steps | Putting the backlog's own alarms in it too: a tenth of a fleet would fill it |
| The gateway does not know who has labels | The node names those sensors while a backlog lasts, the latest labels first | Newest reports first: a label can concern any of the 16 days |
| Sensors took turns with one report each | 16 at a time, which the cloud merges at the cost of one | |
| After three days without a night, every sensor is urgent for the derivation | New suspect reports first, up to about 7 per sensor and hour; older suspects and labelled sensors take turns with the rest | |

I first fixed only the uploads, and new leaks still took 4 to 17 s: they waited for the derivation of the 2,000 sensors before them.

Replaying by sensor instead of by arrival would merge 16 days at once. It was not built, since the cursor could not advance until the end, and backups now carry the cursors.
