# Reads in an outage

Each read waited for a leadership check by 60% of the gateways. With 3 of 7 gateways down and all cloud nodes up, `alarms`, `download` and `backup` failed,
and a fresh dashboard had no alarms. A storm cuts gateways off, and also bursts pipes.

The witnesses exist because a cloud node cannot tell that it has booted from an old disk. That doubt ends once it has caught up: a disk does not become old under a running process.

| Option | Result |
|---|---|
| Serve every read from the local copy, marked as not current | A backup or a model could silently lack an acknowledged command. Kept only for `alarms`, whose data has no order |
| The leader's check without witnesses, if it and a peer have caught up | Needs a leader. None can be elected without the gateways, so reads would stop with the next cloud failure |
| The higher commit index of two caught-up nodes | Wrong: spin finds, in 14 states, an entry that the third node has committed and that the second has only accepted |
| That, but wait while either has an accepted entry | Safe, but a command that an operator tries during the outage stays accepted, and would block all reads until the gateways return |
| Wait only if the accepted header's proposer is absent | Wrong: 30,145 states. A new leader proposes a dead leader's committed entry again, which replaces the header, and then loses the gateways |
| **Wait only if any proposer of that slot is absent** | Chosen. No violation in five configurations of 1.6 to 6.8 million states, with empty and old cloud disks, wiped witnesses and overrides |

Both barriers run for each read, and the first to pass counts. The witnessed one still detects silent gateways on an idle cluster, and only it lets a node catch up after its boot.
The new one adds three fields to the cloud nodes' status, and no message.

The model has no key replacement. A replaced node's old machine could pair with a node that has missed the replacement, so the code also requires equal key generations,
and a node whose own key is replaced takes no part.

## What still fails

- The leader dies with an entry in flight, and the gateways are gone. The two others cannot tell whether it was acknowledged.
- Two of the three cloud nodes are down, or have restarted during the outage.

In both cases a node that has caught up still answers `status` and `alarms`.

## Why no read passes after two restarts

In history A, two nodes restart while the gateways are down, and the third has every entry. In history B, those two commit an entry with the gateways while the third is paused. The gateways go down,
and both nodes return with disks from before that entry, which the log tolerates. All disks and messages are then the same, and the entry is only at the gateways, so a read in B must fail. That covers the test, which has no gateway up.

It does not cover an outage that leaves 41 to 59% of the gateways, since any such set meets every quorum. A read could ask them for their highest header. This was not built: with 55% up, the sets share 15% of the gateways
instead of 20%, and with 41% almost none, so a few old or lying gateways would give a stale read where today's tolerance promises a right one.

`meet_every_quorum` shows that case as an expected failure, also for an entry in flight.
