"""Copies from the peers what is damaged on this node's disk, and describes what is still damaged."""

from collections.abc import Mapping

from maskvote.consensus.storage import LogStorage
from maskvote.consensus.transfer import Fetcher
from maskvote.protocol.log_messages import Status

# An entry that a peer lacked is requested again after this many ticks, since that peer may have repaired it.
# The number is odd, so the two peers take turns.
RETRY_TICK_COUNT = 31


class Repairer:
    """It sends at most one request per tick, so a catch-up or a commit goes first."""

    def __init__(self, storage: LogStorage, fetcher: Fetcher, live: Mapping[int, Status]) -> None:
        self._storage, self._fetcher, self._live = storage, fetcher, live
        self._tick_count = 0

    def handle_tick(self) -> None:
        storage, fetcher = self._storage, self._fetcher
        if not self._live:
            return
        self._tick_count += 1
        peer = sorted(self._live)[self._tick_count % len(self._live)]
        if storage.incomplete_index is not None:
            if (head := fetcher.fetch_committed(peer, storage.incomplete_index, None)) is not None:
                storage.commit(head)
        elif (
            storage.damaged_indexes - fetcher.absent_indexes[peer] or self._tick_count % RETRY_TICK_COUNT == 0
        ):
            fetcher.request_entries(peer, storage.damaged_indexes)

    def list_damaged_indexes(self) -> list[int]:
        incomplete_index = self._storage.incomplete_index
        return sorted(self._storage.damaged_indexes) + (
            [] if incomplete_index is None else [incomplete_index]
        )

    def is_lost(self, index: int) -> bool:
        """Return whether every live peer has answered that it lacks the entry too."""
        return bool(self._live) and all(index in self._fetcher.absent_indexes[peer] for peer in self._live)
