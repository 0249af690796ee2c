"""A Paxos log whose quorums are two cloud nodes plus 60% of the gateways (docs/quorum-log.md)."""
