"""Chunked transfer of a snapshot between cloud nodes, one request at a time."""

from collections import defaultdict
from collections.abc import Collection, Container

from maskvote.consensus.chain import compute_hash, is_entry_intact
from maskvote.consensus.election import TICKS_PER_TIMEOUT
from maskvote.consensus.snapshot import LOST_HASH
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

# Every other message of a session queues behind a chunk. Its size therefore doubles after a reply within one
# election timeout, and halves after one that took more than two.
MIN_CHUNK_SIZE_BYTES, CHUNK_SIZE_BYTES = 2**18, 4 * 2**20
ENTRY_OVERHEAD_BYTES = 512


def _measure_entry(entry: Entry) -> int:
    return len(entry.record) + ENTRY_OVERHEAD_BYTES


def build_fetch_reply(storage: LogStorage, request: FetchEntries | FetchPart) -> Entries | PartChunk:
    chunk_size_bytes = min(request.chunk_size_bytes, CHUNK_SIZE_BYTES)
    if isinstance(request, FetchPart):
        data = storage.parts.get(request.part_hash)
        stop = request.offset + chunk_size_bytes
        if data is None:
            return PartChunk(request.part_hash, request.offset, None, True)
        return PartChunk(request.part_hash, request.offset, data[request.offset : stop], stop >= len(data))
    entries, absent_indexes, size_bytes = [], [], 0
    for index in request.indexes:
        if (entry := storage.read_entry(index)) is None:
            absent_indexes.append(index)
            continue
        entries.append(entry)
        size_bytes += _measure_entry(entry)
        if size_bytes >= chunk_size_bytes:
            break
    return Entries(entries, absent_indexes, storage.accepted)


class Fetcher:
    """Each `fetch_*` method returns its result if this node has it, and otherwise requests the next chunk.

    `absent_indexes` has, by peer, the entries that it did not have when it was last asked for them.

    Only `live_peers` are asked. A request is never repeated within its session, since it cannot be lost there
    and the link may only be slow.
    """

    def __init__(self, host: Host, storage: LogStorage, live_peers: Container[int]) -> None:
        self._host, self._storage, self._live_peers = host, storage, live_peers
        self._request_ages_ticks: dict[int, int] = {}  # by peer, of its unanswered request
        self._chunk_sizes_bytes: defaultdict[int, int] = defaultdict(lambda: MIN_CHUNK_SIZE_BYTES)
        self._is_backing_off = False
        self._part_hash = b""
        self._part_data = bytearray()
        self._peer_accepted: Entry | None = None
        self.absent_indexes: defaultdict[int, set[int]] = defaultdict(set)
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
        storage, snapshot = self._storage, self._storage.trace_snapshot(head)
        indexes = set(snapshot.list_missing_indexes(storage.links)) - self.absent_indexes[peer] - {head.index}
        indexes = {index for index in indexes if snapshot.hashes[index] != LOST_HASH}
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
        """A partly copied part comes first, since a large one can take longer than the next entry."""
        is_resumed = (
            self._part_hash in entry.part_hashes.values() and self._part_hash not in self._storage.parts
        )
        part_hash = self._part_hash if is_resumed else self._storage.find_missing_part(entry)
        self.target = None if part_hash is None else entry
        if part_hash is not None:
            if part_hash != self._part_hash:
                self._part_hash, self._part_data = part_hash, bytearray()
            self._send_request(
                peer, FetchPart(part_hash, len(self._part_data), self._chunk_sizes_bytes[peer])
            )
        return part_hash is None

    def request_entries(self, peer: int, indexes: Collection[int]) -> None:
        """The newest come first, since each entry has the hash of its predecessor."""
        newest = sorted(indexes, reverse=True)[:MAX_FETCHED_ENTRY_COUNT]
        self._send_request(peer, FetchEntries(newest, self._chunk_sizes_bytes[peer]))

    def _send_request(self, peer: int, request: FetchEntries | FetchPart) -> None:
        is_waiting = any(other in self._live_peers for other in self._request_ages_ticks)
        if peer in self._live_peers and not is_waiting and not self._is_backing_off:
            self._request_ages_ticks[peer] = 0
            self._host.send(get_cloud_name(peer), request)

    def handle_reply(self, peer: int, reply: Entries | PartChunk) -> None:
        has_progressed = (
            self._add_entries(peer, reply) if isinstance(reply, Entries) else self._add_chunk(reply)
        )
        if (age_ticks := self._request_ages_ticks.pop(peer, None)) is not None:
            self._is_backing_off = not has_progressed
            self._adapt_chunk_size(peer, reply, age_ticks)

    def _adapt_chunk_size(self, peer: int, reply: Entries | PartChunk, age_ticks: int) -> None:
        size_bytes = self._chunk_sizes_bytes[peer]
        reply_size_bytes = (
            sum(map(_measure_entry, reply.committed))
            if isinstance(reply, Entries)
            else len(reply.data or b"")
        )
        if age_ticks > 2 * TICKS_PER_TIMEOUT:
            self._chunk_sizes_bytes[peer] = max(MIN_CHUNK_SIZE_BYTES, size_bytes // 2)
        elif (
            age_ticks <= TICKS_PER_TIMEOUT
            and size_bytes <= reply_size_bytes
            and size_bytes < CHUNK_SIZE_BYTES
        ):
            self._chunk_sizes_bytes[peer] = 2 * size_bytes

    def handle_tick(self) -> None:
        self._is_backing_off = False
        for peer in self._request_ages_ticks:
            self._request_ages_ticks[peer] += 1

    def forget_peer(self, peer: int) -> None:
        """Call when a session starts or ends."""
        self.absent_indexes.pop(peer, None)
        self._request_ages_ticks.pop(peer, None)
        self._chunk_sizes_bytes.pop(peer, None)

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
