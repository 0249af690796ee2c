# A dead cloud node and blank witnesses stopped the log for good

## Found

An independent test of the rounds replaced a gateway's key while a cloud node was down. Nothing committed afterwards, so `nodes
replace` of that cloud node could not commit either. Wiping over 40% of the gateways had the same effect.

## Cause

The [rule for blank witnesses](wiped-witness-forks-log.md) required the third cloud node whenever fewer than 60% of the
witnesses were admitted, since one of the two others might have an old disk. Nothing could stand in for a node whose key was lost.

## Fix

A disk becomes old only across a boot. A node that has led or passed a read barrier since its boot has thus forgotten nothing, and
two such nodes are a plain Paxos quorum. They now finish phase 1 and the leadership check without the third, and so admit the
blank witnesses, also while they recover an unfinished entry. The first remedy, which refused `nodes replace` and `nodes add` of a
gateway in that state, is removed.

spin refuted three simpler versions, which remain as cases of `spec/check`. A commit may not use blank witnesses even between two
such nodes, because the peer's copy may be lost by then. A peer must not catch up while a copy that it has lost still counts for
the entry in flight. And the peer must hold its promise at the same instant as the witnesses
([details](lost-promise-forks-log.md)).

If one of the two has restarted, no unattended exit is safe: they are in exactly the state of a run in which the restarted node
has an old disk, and the third holds an entry that only the wiped gateways witnessed. So `nodes override-quorum` accepts one cloud
node, which then counts like a node that answers with an empty disk; `status` names the command. Its ballot admits the witnesses
before it commits, since the next ballot needs them. It still waits for an entry that any witness names. This also gives an
override of most gateways, and a restore after disk loss, an exit when a cloud key is lost, which they never had.

## Cost

One field in the cloud nodes' status. With a cloud node down, a commit that needs a blank witness waits one more round trip for
its admission.

## Test

`tests/consensus/test_blank_witnesses.py`, the two tests of new witnesses in `tests/consensus/test_log.py`, and
`tests/cli/test_lost_cloud_node.py` on real processes.
