"""Chunked transfer of a snapshot between cloud nodes, one request at a time."""

from collections import defaultdict
from collections.abc import Collection

from maskvote.consensus.chain import compute_hash, is_entry_intact
from maskvote.consensus.storage import LogStorage
from maskvote.protocol.keys import get_cloud_name
from maskvote.protocol.log_messages import (
    MAX_FETCHED_ENTRY_COUNT,
    Entries,
    Entry,
    FetchEntries,
    FetchPart,
    PartChunk,
)
from maskvote.runtime.host import Host

CHUNK_SIZE_BYTES = 4 * 2**20
ENTRY_OVERHEAD_BYTES = 512


def build_fetch_reply(storage: LogStorage, request: FetchEntries | FetchPart) -> Entries | PartChunk:
    if isinstance(request, FetchPart):
        data = storage.parts.get(request.part_hash)
        stop = request.offset + CHUNK_SIZE_BYTES
        if data is None:
            return PartChunk(request.part_hash, request.offset, None, True)
        return PartChunk(request.part_hash, request.offset, data[request.offset : stop], stop >= len(data))
    entries, absent_indexes, size_bytes = [], [], 0
    for index in request.indexes:
        if (entry := storage.read_entry(index)) is None:
            absent_indexes.append(index)
            continue
        entries.append(entry)
        size_bytes += len(entry.record) + ENTRY_OVERHEAD_BYTES
        if size_bytes >= CHUNK_SIZE_BYTES:
            break
    return Entries(entries, absent_indexes, storage.accepted)


class Fetcher:
    """Each `fetch_*` method returns its result if this node has it, and otherwise requests the next chunk.

    `absent_indexes` has, by peer, the entries that it did not have when it was last asked for them.
    """

    def __init__(self, host: Host, storage: LogStorage) -> None:
        self._host = host
        self._storage = storage
        self._is_backing_off = False
        self._part_hash = b""
        self._part_data = bytearray()
        self._peer_accepted: Entry | None = None
        self.absent_indexes: defaultdict[int, set[int]] = defaultdict(set)
        self.source: int | None = None
        self.target: Entry | None = None

    def fetch_committed(self, peer: int, index: int, entry_hash: bytes | None) -> Entry | None:
        """Store the snapshot of the committed entry `index`, whose hash may be unknown."""
        head = self._storage.read_entry(index)
        if head is None or entry_hash not in (None, head.hash):
            self.request_entries(peer, [index])
            return None
        return head if self.fetch_snapshot(peer, head) else None

    def fetch_snapshot(self, peer: int, head: Entry) -> bool:
        """An old entry that is damaged at `peer` does not hold up the copy. It is repaired later."""
        if not self.fetch_parts(peer, head):
            return False
        missing = self._storage.trace_snapshot(head).list_missing_indexes(self._storage.links)
        indexes = set(missing) - self.absent_indexes[peer] - {head.index}
        if indexes:
            self.target = head
            self.request_entries(peer, indexes)
        return not indexes

    def fetch_accepted(self, peer: int, entry_hash: bytes) -> Entry | None:
        entry = self._peer_accepted
        if entry is None or entry.hash != entry_hash:
            self.request_entries(peer, [])
            return None
        return entry if self.fetch_parts(peer, entry) else None

    def fetch_parts(self, peer: int, entry: Entry) -> bool:
        part_hash = self._storage.find_missing_part(entry)
        self.target = None if part_hash is None else entry
        if part_hash is not None:
            if part_hash != self._part_hash:
                self._part_hash, self._part_data = part_hash, bytearray()
            self._send_request(peer, FetchPart(part_hash, len(self._part_data)))
        return part_hash is None

    def request_entries(self, peer: int, indexes: Collection[int]) -> None:
        """The newest come first, since each entry has the hash of its predecessor."""
        self._send_request(peer, FetchEntries(sorted(indexes, reverse=True)[:MAX_FETCHED_ENTRY_COUNT]))

    def _send_request(self, peer: int, request: FetchEntries | FetchPart) -> None:
        if self.source is None and not self._is_backing_off:
            self.source = peer
            self._host.send(get_cloud_name(peer), request)

    def handle_reply(self, peer: int, reply: Entries | PartChunk) -> None:
        has_progressed = (
            self._add_entries(peer, reply) if isinstance(reply, Entries) else self._add_chunk(reply)
        )
        if peer == self.source:
            self.source = None
            self._is_backing_off = not has_progressed

    def handle_tick(self) -> None:
        self._is_backing_off = False

    def forget_peer(self, peer: int) -> None:
        self.absent_indexes.pop(peer, None)
        if self.source == peer:
            self.source = None

    def _add_entries(self, peer: int, reply: Entries) -> bool:
        absent, links = self.absent_indexes[peer], self._storage.links
        has_progressed = not absent.issuperset(reply.absent_indexes) or any(
            entry.index not in links or links[entry.index].hash != entry.hash for entry in reply.committed
        )
        absent.update(reply.absent_indexes)
        absent.difference_update(entry.index for entry in reply.committed)
        if not self._storage.add_entries(reply.committed):
            self._host.counters["rejected_broken_chain"] += 1
            return False
        if (
            reply.accepted is not None
            and reply.accepted != self._peer_accepted
            and is_entry_intact(reply.accepted)
        ):
            self._peer_accepted, has_progressed = reply.accepted, True
        return has_progressed

    def _add_chunk(self, chunk: PartChunk) -> bool:
        if chunk.part_hash != self._part_hash:
            return True
        if chunk.data is None or chunk.offset != len(self._part_data):
            return False
        self._part_data += chunk.data
        if chunk.is_last:
            data, self._part_data = bytes(self._part_data), bytearray()
            if compute_hash(data) != chunk.part_hash:
                self._host.counters["rejected_part_hash"] += 1
                return False
            self._storage.add_parts({chunk.part_hash: data})
        return True
