# When a cloud node has caught up

Reports and alarm events merge by union, outside the log, so the log cannot tell a node that it has them all. 0.4.0 asked whether every open exchange was finished. That is true without
any exchange, and the answer was kept until the process ended. An independent test got a backup with 11,251 of 200,000 records by cutting two links for 2 s.

## The rule

A *pass* is the evidence. The node sends a request, the peer announces its changed digests and then a marker, and the node pulls every bucket that differs. The marker has the
peer's state, its commit index and its gateways' cursors at the request. Later changes do not count, because under load some bucket always differs.

| State | Meaning | The node may |
|---|---|---|
| Incomplete (stored) | Its disk started empty, or the log was restored since | Serve the log. It leaves the gateways' queues unread for up to an hour |
| Complete (stored) | It has been current, but has restarted, or was paused or without a live peer for 5 s, by its own clock or a current peer's | Derive and list alarms as not current, if it has been current since its boot and has heard no current peer for 5 s |
| Current | One of the conditions below holds | Everything |

A node becomes current after:

1. a pass over a current peer;
2. passes over both peers, since no other copy exists, unless all three are incomplete and the log awaits a backup's pages; or
3. a pass over its only peer, if one of the two is complete, and the third has been awaited for 15 s. A third node that is current, or whose pass has begun, is awaited for as long as it is connected.

A current follower takes over from a leader that is not. A backup also needs a new pass over every live peer, since a report counts as saved on any one node.

## Options

| Option | Result |
|---|---|
| Require one connected peer, in memory | Two empty nodes complete each other, also after a restart in mid-copy. The state must be stored |
| A stored flag alone | It covers an empty disk, and neither an old disk nor a pause |
| Wait for all connected peers, as before | A second copying or paused peer delays the node for nothing, once a current one has been read |
| Stop deriving whenever the node is not current | A lone node then lists no new leak, against P12. So would three nodes that stall together, for the length of a pass |
| Stop deriving for a fixed time after a pause | At a million sensors a pass outlasts any time that P12 allows. Yielding only to a current peer needs no such time |
| Let the election prefer current nodes | It changes the consensus code. The takeover that operators' commands already use costs one more election |
| Clear the flag once the log has started from its genesis | A node that is wiped before the first entry sees the same log. The node that accepts `bootstrap` clears it, and tells its peers until it is first current |

All were rejected by reasoning, and not built. The cases are tests in `tests/reports/test_catch_up.py`.

An independent test of the first version found two faults. A node that a hypervisor had paused with its clocks [stayed current](bugs/suspended-node-stays-current.md), and one that ended during each start
[blocked the other two](bugs/restarting-node-blocks-catch-up.md).

## Cost

With 100,000 sensors, while the gateways delivered two mornings on busy cores, a restarted follower refused to list alarms for 10 s, and a backup took 38 s, most of it for its passes. Each ran once.
The other two nodes answer meanwhile. At 200,000 sensors and without that load, an empty node took 26 to 39 s, and a backup 4 to 25 s.

## What remains

Two nodes with old disks, whose third is away, take each other for current. They get the same messages as two nodes that were merely stopped, and must then go on.
The gateways' queues of 16 days close that gap, as far as they reach.

## Digests and the window

Whole digest arrays had to be rationed, to one per 8 s at a million sensors, and still filled a link of 128 kbit/s. Changed buckets with one receipt per message need no rate.
Two open requests of 32 rows each would need 16,000 round trips for a million records. The window now grows to 32 while replies queue for under 0.1 s, and a node asks its two peers for different buckets.

## Alarms before records

In a backlog the nodes hardly exchange records, so after a restart each had to merge all that differed, at 350 a second, before it listed an alarm: 113 s at a million sensors. And with under 60% of the gateways, no
restarted node began a pass at all, since the log's start needs its witnesses.

A node must not derive without its peers' events and checkpoints, because it would evaluate past nights again, and number its alarms differently. It can do without their records: every node lacks some in a backlog,
and its own cursors bring them from the gateways. So the same three conditions now apply twice: to the pass over the two alarm tables, for deriving and listing, and to the whole pass, for everything else.
Starting a silence, deriving the fleet's rule and judging a stage still need the whole pass, since they conclude from what is absent.

Without the witnesses, the first pass still runs, and the log must reach each peer's commit index. At least one peer must have a complete copy, so a lone restarted node lists nothing: its disk may be old, and
would then accept a revoked credential. Two old disks without the third node list their old alarms, marked as not current.
