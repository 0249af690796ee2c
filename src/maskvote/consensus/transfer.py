"""Chunked transfer of entries and parts between cloud nodes, one request at a time."""

from maskvote.consensus.chain import compute_hash, is_entry_intact
from maskvote.consensus.storage import LogStorage
from maskvote.protocol.keys import get_cloud_name
from maskvote.protocol.log_messages import Entries, Entry, FetchEntries, FetchPart, PartChunk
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
    entries: list[Entry] = []
    size_bytes = 0
    for entry in storage.iterate_committed(request.start_index):
        entries.append(entry)
        size_bytes += len(entry.record) + ENTRY_OVERHEAD_BYTES
        if size_bytes >= CHUNK_SIZE_BYTES:
            return Entries(entries, None)
    return Entries(entries, storage.accepted)


class Fetcher:
    """Each `fetch_*` method returns its result if this node has it, and otherwise requests the next chunk."""

    def __init__(self, host: Host, storage: LogStorage) -> None:
        self._host = host
        self._storage = storage
        self._is_backing_off = False
        self._part_hash = b""
        self._part_data = bytearray()
        self._peer_accepted: Entry | None = None
        self.source: int | None = None
        self.target: Entry | None = None

    def fetch_committed(self, peer: int, index: int) -> Entry | None:
        """Store the chain up to the committed entry `index`, and that entry's parts."""
        if self._storage.tail.index < index:
            self._send_request(peer, FetchEntries(self._storage.tail.index + 1))
            return None
        entry = self._storage.read_entry(index)
        return entry if entry is not None and self.fetch_parts(peer, entry) else None

    def fetch_accepted(self, peer: int, entry_hash: bytes) -> Entry | None:
        entry = self._peer_accepted
        if entry is None or entry.hash != entry_hash:
            self._send_request(peer, FetchEntries(self._storage.tail.index + 1))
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

    def _send_request(self, peer: int, request: FetchEntries | FetchPart) -> None:
        if self.source is None and not self._is_backing_off:
            self.source = peer
            self._host.send(get_cloud_name(peer), request)

    def handle_reply(self, peer: int, reply: Entries | PartChunk) -> None:
        has_progressed = self._add_entries(reply) if isinstance(reply, Entries) else self._add_chunk(reply)
        if peer == self.source:
            self.source = None
            self._is_backing_off = not has_progressed

    def handle_tick(self) -> None:
        self._is_backing_off = False

    def _add_entries(self, reply: Entries) -> bool:
        previous = (self._storage.tail, self._peer_accepted)
        if not self._storage.extend_chain(reply.committed):
            self._host.counters["rejected_broken_chain"] += 1
        elif reply.accepted is not None and is_entry_intact(reply.accepted):
            self._peer_accepted = reply.accepted
        return previous != (self._storage.tail, self._peer_accepted)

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
