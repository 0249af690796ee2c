"""A cloud node's acceptor and learner: it stores proposed entries, and learns which are committed."""

from collections.abc import Mapping

from maskvote.consensus.storage import LogStorage
from maskvote.consensus.transfer import Fetcher
from maskvote.protocol.log_messages import Accept, Status


class Acceptor:
    def __init__(self, storage: LogStorage, fetcher: Fetcher) -> None:
        self._storage, self._fetcher = storage, fetcher
        self._offered: Accept | None = None

    def learn_commit(self, entry_hash: bytes) -> None:
        """Commits are named by hash, so they are valid from any peer and under any ballot."""
        accepted = self._storage.accepted
        if accepted is not None and accepted.hash == entry_hash:
            self._storage.commit(accepted)

    def handle_accept(self, message: Accept) -> None:
        self.learn_commit(message.entry.parent_hash)
        if message.ballot == self._storage.promised and message.entry.index > self._storage.committed.index:
            self._storage.add_parts(message.parts)
            self._offered = message

    def advance(self, live: Mapping[int, Status], leader: int | None) -> bool:
        """Take the next step that the state allows. Return True if one was taken."""
        return self._catch_up(live, leader) or self._accept_offer()

    def delete_unused_parts(self) -> None:
        offered = None if self._offered is None else self._offered.entry
        self._storage.delete_unused_parts((offered, self._fetcher.target))

    def _catch_up(self, live: Mapping[int, Status], leader: int | None) -> bool:
        if not live:
            return False
        # A follower asks only a serving leader, whose Accept may be in transit when the other follower
        # commits. A leader in phase 1 may itself need the entries from this node.
        peer = max(
            live, key=lambda index: (index == leader and live[index].is_serving, live[index].commit_index)
        )
        if live[peer].commit_index <= self._storage.committed.index:
            return False
        entry = self._fetcher.fetch_committed(peer, live[peer].commit_index, live[peer].commit_hash)
        if entry is not None:
            self._storage.commit(entry)
        return entry is not None

    def _accept_offer(self) -> bool:
        """Accept only once this node holds the entry's predecessors and parts, so each copy is complete."""
        if self._offered is None:
            return False
        storage, ballot, entry = self._storage, self._offered.ballot, self._offered.entry
        if ballot == storage.promised and entry.index > storage.committed.index:
            if self._offered.is_restore:
                is_complete = self._fetcher.fetch_snapshot(ballot.node, entry)
            else:
                is_next = entry.parent_hash == storage.committed.hash
                is_complete = is_next and self._fetcher.fetch_parts(ballot.node, entry)
            if not is_complete:
                return False
            storage.accept(ballot, entry)
        self._offered = None
        return True
