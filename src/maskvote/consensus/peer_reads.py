"""The read index of two or three cloud nodes that have caught up since their boot, without any witness.

Such a node has forgotten nothing, and each committed entry was accepted by two nodes, so one of them has
committed or accepted it. An entry that is only accepted blocks the read if an absent node may have committed
it. spec/quorum_log.pml verifies this (PEER_READS), and journal/reads-in-an-outage.md has the alternatives.
"""

from collections.abc import Mapping

from maskvote.protocol.log_messages import Header, Status


class SlotProposers:
    """A later ballot replaces the accepted header, but may not know that an earlier one has committed it."""

    def __init__(self) -> None:
        self._commit_index = 0
        self._nodes: tuple[int, ...] = ()

    def record_header(self, commit_index: int, accepted: Header | None) -> tuple[int, ...]:
        """Return Status.slot_proposers."""
        if commit_index != self._commit_index:
            self._commit_index, self._nodes = commit_index, ()
        if accepted is not None and accepted.ballot.node not in self._nodes:
            self._nodes += (accepted.ballot.node,)
        return self._nodes


def list_read_echoes(live: Mapping[int, Status]) -> dict[bytes, int]:
    return {status.boot_id: status.read_sequence for status in live.values() if status.read_sequence}


def list_read_quorums(node_index: int, own: Status, live: Mapping[int, Status]) -> list[list[Status]]:
    """Return each set of peers that together with this node holds every committed entry."""
    if not own.is_caught_up or own.key_generation is None or own.forked_peers:
        return []
    # A replaced node's old machine may still run, and knows nothing of the entries that the new one accepts.
    peers = {
        index: status
        for index, status in live.items()
        if status.is_caught_up and status.key_generation == own.key_generation and not status.forked_peers
    }
    groups = [{index: status} for index, status in peers.items()] + [peers] * (len(peers) > 1)
    return [
        list(group.values())
        for group in groups
        if all({node_index, *group}.issuperset(status.slot_proposers) for status in (own, *group.values()))
    ]


def find_read_indexes(node_index: int, own: Status, live: Mapping[int, Status]) -> list[tuple[int, int]]:
    """Return (the last read that a quorum has echoed, its highest commit index) for each quorum."""
    return [
        (
            min(status.read_echoes.get(own.boot_id, 0) for status in peers),
            max(status.commit_index for status in (own, *peers)),
        )
        for peers in list_read_quorums(node_index, own, live)
    ]
