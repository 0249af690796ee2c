"""A Paxos log whose quorums are two cloud nodes plus 60% of the gateways (docs/reference/quorum-log.md)."""
