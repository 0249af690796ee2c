"""A cloud node's durable Paxos state: the promise, the accepted entry, the chain and the current parts."""

from collections.abc import Iterable, Iterator, Mapping

import msgspec

from maskvote.consensus.chain import compute_hash, is_entry_intact, is_successor
from maskvote.errors import InputError, StorageError
from maskvote.protocol.log_messages import NULL_BALLOT, Ballot, Entry, Header
from maskvote.runtime.host import Host

STATE_TABLE = "log_state"
ENTRY_TABLE = "log_entries"
PART_TABLE = "log_parts"
PROMISED_KEY, ACCEPTED_KEY, COMMIT_KEY = range(3)
SCAN_ROW_COUNT = 16


class DamagedEntryError(Exception):
    """This node's copy of a committed entry is damaged. Another node, or a later attempt, may have it."""

    def __init__(self, index: int) -> None:
        super().__init__(f"log entry {index} is damaged on this cloud node, and is not repaired yet")
        self.index = index


_encode = msgspec.msgpack.encode


def _decode_entry(row: bytes) -> Entry:
    try:
        return msgspec.msgpack.decode(row, type=Entry)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise _create_damage_error(str(error)) from error


def _get_part_key(part_hash: bytes) -> int:
    return int.from_bytes(part_hash[:8]) >> 2


class LogStorage:
    """Parts are addressed by content, so each is written once, when it is accepted.

    The node holds every part of `committed` and of `accepted`. `tail` is the last entry of the stored chain:
    it is above `committed` only during catch-up, while its parts are missing.
    """

    def __init__(self, host: Host, genesis: Entry, genesis_parts: Mapping[bytes, bytes]) -> None:
        self._host = host
        self._store = host.store
        self.parts: dict[bytes, bytes] = {}
        self._staged_hash: bytes | None = None
        self.promised = NULL_BALLOT
        self.accepted: Entry | None = None
        self.accepted_header: Header | None = None
        self.committed = self.tail = genesis
        commit_row = self._store.get(STATE_TABLE, COMMIT_KEY)
        if commit_row is None:
            self.add_parts(genesis_parts)
            self._store.put(ENTRY_TABLE, 0, _encode(genesis))
            self._store.put(STATE_TABLE, COMMIT_KEY, _encode(0))
            return
        try:
            self._load(msgspec.msgpack.decode(commit_row, type=int), genesis)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise _create_damage_error(str(error)) from error

    def _load(self, commit_index: int, genesis: Entry) -> None:
        stored_genesis, committed = self.read_entry(0), self.read_entry(commit_index)
        if stored_genesis is None or committed is None:
            raise _create_damage_error(f"entry 0 or entry {commit_index} is missing")
        if stored_genesis.hash != genesis.hash:
            raise InputError("state_directory holds a log that does not start with the entry in genesis_file")
        self.committed = self.tail = committed
        self._store.delete(ENTRY_TABLE, commit_index + 1)
        self.parts = {compute_hash(data): data for _, data in self._store.scan(PART_TABLE)}
        if (row := self._store.get(STATE_TABLE, PROMISED_KEY)) is not None:
            self.promised = msgspec.msgpack.decode(row, type=Ballot)
        if (row := self._store.get(STATE_TABLE, ACCEPTED_KEY)) is not None:
            self.accepted_header, self.accepted = msgspec.msgpack.decode(row, type=tuple[Header, Entry])
        for entry in (committed, self.accepted):
            if entry is not None and (not is_entry_intact(entry) or self.find_missing_part(entry)):
                raise _create_damage_error(f"entry {entry.index} or one of its parts does not match its hash")

    def read_entry(self, index: int) -> Entry | None:
        if index == self.committed.index and index > 0:
            return self.committed
        row = self._store.get(ENTRY_TABLE, index)
        return None if row is None else _decode_entry(row)

    def iterate_committed(self, start_index: int) -> Iterator[Entry]:
        stop_index = self.committed.index + 1
        for start in range(start_index, stop_index, SCAN_ROW_COUNT):
            for _, row in self._store.scan(ENTRY_TABLE, start, min(start + SCAN_ROW_COUNT, stop_index)):
                yield _decode_entry(row)

    def find_missing_part(self, entry: Entry) -> bytes | None:
        return next((digest for digest in entry.part_hashes.values() if digest not in self.parts), None)

    def add_parts(self, parts: Mapping[bytes, bytes]) -> None:
        for part_hash, data in parts.items():
            if part_hash not in self.parts:
                self.parts[part_hash] = data
                self._store.put(PART_TABLE, _get_part_key(part_hash), data)

    def stage_part(self, part_hash: bytes, data: bytes) -> None:
        """Keep a part that no entry names yet, until the next one is staged."""
        self._staged_hash = part_hash
        self.add_parts({part_hash: data})
        self._host.call_after_sync(lambda: None)  # Otherwise the entry's own sync would have to write it.

    def promise(self, ballot: Ballot) -> None:
        self.promised = ballot
        self._store.put(STATE_TABLE, PROMISED_KEY, _encode(ballot))

    def accept(self, ballot: Ballot, entry: Entry) -> None:
        self.accepted, self.accepted_header = entry, Header(entry.index, ballot, entry.hash)
        self._store.put(STATE_TABLE, ACCEPTED_KEY, _encode((self.accepted_header, entry)))
        self._host.record_event("entry_accepted", index=entry.index, hash=entry.hash)

    def extend_chain(self, entries: Iterable[Entry]) -> bool:
        """Append entries that are known to be committed. Return False at the first that breaks the chain."""
        for entry in entries:
            if entry.index > self.tail.index:
                if not (is_successor(entry, self.tail) and is_entry_intact(entry)):
                    return False
                self._store.put(ENTRY_TABLE, entry.index, _encode(entry))
                self.tail = entry
        return True

    def commit(self, entry: Entry) -> None:
        """Make `entry` the committed state. It is in the stored chain or follows it; its parts are held."""
        if entry.index > self.tail.index:
            self._store.put(ENTRY_TABLE, entry.index, _encode(entry))
            self.tail = entry
        self.committed = entry
        self._store.put(STATE_TABLE, COMMIT_KEY, _encode(entry.index))
        if self.accepted is not None and self.accepted.index <= entry.index:
            self.accepted = self.accepted_header = None
            self._store.delete(STATE_TABLE, ACCEPTED_KEY, ACCEPTED_KEY + 1)
        self._host.record_event("log_committed", index=entry.index, hash=entry.hash)

    def delete_unused_parts(self, pending_entries: Iterable[Entry | None]) -> None:
        if len(self.parts) == len(set(self.committed.part_hashes.values())):
            return
        unused = {part_hash: None for part_hash in self.parts if part_hash != self._staged_hash}
        for entry in (self.committed, self.accepted, *pending_entries):
            for part_hash in entry.part_hashes.values() if entry is not None else ():
                unused.pop(part_hash, None)
        for part_hash in unused:
            del self.parts[part_hash]
            self._store.delete(PART_TABLE, _get_part_key(part_hash), _get_part_key(part_hash) + 1)


def _create_damage_error(reason: str) -> StorageError:
    return StorageError(
        f"the log in state_directory is damaged ({reason}); move the directory away and restart the node, "
        "which then copies the log from its peers"
    )
