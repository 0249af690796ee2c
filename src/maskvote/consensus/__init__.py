"""A Paxos log whose quorums are two cloud nodes plus 60% of the gateways (docs/reference/quorum-log.md).

A ballot is (counter, node, random boot ID). `maskvote.protocol.log_messages` defines the messages of these
steps:

- Phase 1: a peer promises the ballot, and names its last entries. Witnesses promise it, and return any later
  header.
- End of phase 1: that peer repeats its promise, in the same boot. Witnesses repeat theirs, on the same
  session.
- Adoption: the candidate copies what it lacks, and proposes the highest named entry again.
- Phase 2: the leader and one peer sync the entry; the peers also sign its version. Witnesses then get its
  header, and sync it.
- Commit: the leader announces the entry's hash.
- Leadership check: a peer echoes a sequence number. Witnesses say that they know no higher ballot.

These rules complete the protocol:

- A proposal includes up to 2 MiB of parts. Peers fetch the others in chunks of 256 KiB to 4 MiB, sized to the
  link's rate.
- The witnesses of slot i are the gateways enrolled in entry i - 1. When they change, the leader starts a new
  ballot. So does a candidate that learns of any change of the nodes, since a replaced key may have answered
  its phase 1.
- Once a node refuses a gateway's key, that key's replies no longer count. A restore that has proposed its
  entry with such a promise starts again.
- A witness that starts with an empty disk is blank. The leader admits it with its latest header, after a
  leadership check that began later. A quorum that needs a blank witness needs all three cloud nodes. For
  phase 1 and that check two suffice if both have caught up since their boot, because a disk cannot become old
  under a running node. Two nodes that have booted with empty disks and have not caught up yet also suffice:
  they start a cluster that was bootstrapped.
- Headers are signed, so a witness can deny what it has seen, but cannot invent a ballot or an entry. It
  refuses a replaced key.
- A read on any node waits for a leadership check that began after it, and for the entries that the leader had
  then. A node that has booted does the same before it serves. Concurrent checks share one round trip.
- A read also passes without any gateway, once a peer has echoed it and both nodes have caught up since their
  boot. It waits for the higher commit index. It needs the third node too if either has accepted an entry from
  that one, and has not seen it commit.
"""
