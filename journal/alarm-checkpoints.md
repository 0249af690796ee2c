# Alarm checkpoints

Events merge by set union, so whatever one node derives, all get. Each node had its own cursor of the evaluated nights. A node that had been stopped, wiped or restored therefore
evaluated past nights with the scores of a later release, and [ended an open alarm everywhere](bugs/returning-node-ended-alarms.md).
Options without a number were only reasoned.

| Option | Result |
|---|---|
| Derive the history from the reports alone | Every node agrees, but each release rewrites the past, and with it IDs and closures |
| An empty node evaluates only the latest night | A node that was merely stopped has the same bug. It also loses the alarms of reports that no node has evaluated |
| Only the leader evaluates | No alarm without a quorum |
| Put the cursor into the sensor's row of events | Every sensor gets a row, and the row changes each night. Only sensors with alarms have one now |
| **A replicated table of (night, last event), merged by maximum** | 6 bytes per sensor |

A node adopts a checkpoint only once it has the event that the checkpoint names. Otherwise a node that died between replicating the two tables would make the others skip an alarm's start.
The prototype named the event by its `sequence`. That count includes silences, and two nodes can give one event different counts, so the surviving version might never reach the checkpoint's.
The alarm's number and step are the event's identity. A backup reads the checkpoints before the events, so it has the events of each.

A plain maximum would keep a night that wrong clocks have dated years ahead, and hide all true checkpoints until then. As for contacts, a checkpoint in the future loses the merge, and a node with an unconfirmed clock publishes none.

The checkpoint did not help a paused node, which read the gateways' queues before its peers' tables. The directed test failed until a pause made a node pull from a peer first ([catching up](catching-up.md)).

The first start after an upgrade fills the table from the stored cursors. A backup of 0.4.0 has none, so its restore evaluates the last three days' arrivals as before.

| CPU time on a loaded machine, with SQLite, one run | 1,000 sensors | 1,000,000 sensors |
|---|---|---|
| The first start's migration | 1 ms | 313 ms |
| Its check at a later start | 0.1 ms | 64 ms |
| Reading and advancing one checkpoint | 38 µs | 44 µs |
| Merging a row of 64 sensors | 21 µs | 20 µs |

## The end of a rollout

During a rollout the cursor stays, so that the derived rule can evaluate those nights. When the rollout ends, only the sensors whose nights could change an alarm are derived again.
At first the cursor of the others advanced only with their next night, which [let a second release alarm on past nights](bugs/second-release-alarms-on-past-nights.md). The sweep now advances it.
