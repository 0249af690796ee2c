"""A cloud node's durable Paxos state: the promise, the accepted entry and the committed snapshot.

Every row is verified when it is read. A damaged row counts as absent, which the protocol tolerates like an
old disk, and the node then copies it from a peer.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

import msgspec

from maskvote.consensus.chain import compute_hash, is_entry_intact
from maskvote.consensus.patched_parts import select_layers
from maskvote.consensus.snapshot import (
    MANIFEST_PART,
    Link,
    Manifest,
    Snapshot,
    get_link,
    read_manifest,
    trace_snapshot,
)
from maskvote.errors import DamagedRowError, InputError
from maskvote.protocol.log_messages import NULL_BALLOT, Ballot, Entry, Header, Natural
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import Store, scan_intact_rows

STATE_TABLE = "log_state"
ENTRY_TABLE = "log_entries"
PART_TABLE = "log_parts"
LOG_TABLES = (STATE_TABLE, ENTRY_TABLE, PART_TABLE)
PROMISED_KEY, ACCEPTED_KEY, COMMIT_KEY, BOOTSTRAP_KEY = range(4)

_encode = msgspec.msgpack.encode


class DamagedEntryError(Exception):
    """This node's copy of a committed entry is damaged. Another node, or a later attempt, may have it."""

    def __init__(self, index: int) -> None:
        super().__init__(f"log entry {index} is damaged on this cloud node, and is not repaired yet")
        self.index = index


def _decode_row(row: bytes | None, row_type: Any) -> Any:
    try:
        return None if row is None else msgspec.msgpack.decode(row, type=row_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def read_row(store: Store, table: str, key: int, row_type: Any) -> Any:
    """Return the decoded row, or None if it is absent or damaged."""
    try:
        return _decode_row(store.get(table, key), row_type)
    except DamagedRowError:
        return None


def _verify_entry(entry: Entry | None, index: int) -> Entry | None:
    return entry if entry is not None and entry.index == index and is_entry_intact(entry) else None


def _get_part_key(part_hash: bytes) -> int:
    return int.from_bytes(part_hash[:8]) >> 2


class LogStorage:
    """Parts are addressed by content, so each is written once, when it is accepted.

    `parts` has every part of `committed` and of `accepted`. `links` are the intact entries on the disk, and
    `damaged_indexes` those of `snapshot` that it lacks. If the last committed entry or one of its parts was
    damaged at the start, the node runs from the genesis, and `incomplete_index` is that entry's index.
    `routine_indexes` are the entries whose record `is_routine` accepted at its last load or write.
    """

    def __init__(
        self,
        host: Host,
        genesis: Entry,
        genesis_parts: Mapping[bytes, bytes],
        is_routine: Callable[[bytes], bool] = lambda record: False,
    ) -> None:
        self._host, self._store, self._genesis = host, host.store, genesis
        for table in LOG_TABLES:
            migrate_table(self._store, table)
        self.parts = {compute_hash(data): data for _, data in scan_intact_rows(self._store, PART_TABLE)[0]}
        self.links: dict[int, Link] = {}
        self._is_routine, self.routine_indexes = is_routine, set[int]()
        for index, row in scan_intact_rows(self._store, ENTRY_TABLE)[0]:
            if (entry := _verify_entry(_decode_row(row, Entry), index)) is not None:
                self._add_link(entry)
            else:
                self._store.delete(ENTRY_TABLE, index, index + 1)
                host.record_event("entry_damaged", index=index)
        if 0 not in self.links:
            self._write_entry(genesis)
        elif self.links[0].hash != genesis.hash:
            raise InputError("state_directory holds a log that does not start with the entry in genesis_file")
        self.promised: Ballot = read_row(self._store, STATE_TABLE, PROMISED_KEY, Ballot) or NULL_BALLOT
        self.accepted: Entry | None = None
        self.accepted_header: Header | None = None
        # An accepted entry with a damaged part, which the repair of its parent may supply.
        self._incomplete_accepted: tuple[Header, Entry] | None = None
        self._load_accepted()
        self.snapshot = trace_snapshot(genesis, genesis_parts, self.links)
        self.committed = genesis
        self._last_manifest: tuple[bytes, Manifest] | None = None  # with its entry's hash
        self.damaged_indexes: set[int] = set()
        self.incomplete_index: int | None = None
        self._load_committed()
        if self.committed.index == 0:
            self.add_parts(genesis_parts)
        self._was_empty = self.promised == NULL_BALLOT and self.incomplete_index is None
        self._has_bootstrap_row = bool(read_row(self._store, STATE_TABLE, BOOTSTRAP_KEY, bool))

    @property
    def is_new(self) -> bool:
        """The node has booted with an empty disk, and has no entry but the genesis."""
        return self._was_empty and self.committed.index == 0

    @property
    def is_bootstrapped(self) -> bool:
        """The operator has started the log, and this node knows of no entry after the genesis."""
        return self._has_bootstrap_row and self.committed.index == 0 and self.incomplete_index is None

    @property
    def is_started(self) -> bool:
        return self.is_bootstrapped or self.committed.index > 0

    def mark_bootstrapped(self) -> None:
        if not self._has_bootstrap_row and self.committed.index == 0:
            self._has_bootstrap_row = True
            self._store.put(STATE_TABLE, BOOTSTRAP_KEY, _encode(True))
            self._schedule_sync()

    def _load_accepted(self) -> None:
        if (row := read_row(self._store, STATE_TABLE, ACCEPTED_KEY, tuple[Header, Entry])) is not None:
            header, entry = row
            self.promised = max(self.promised, header.ballot)
            if is_entry_intact(entry) and self.find_missing_part(entry) is None:
                self.accepted_header, self.accepted = header, entry
            elif is_entry_intact(entry):
                self._incomplete_accepted = row

    def _load_committed(self) -> None:
        index = read_row(self._store, STATE_TABLE, COMMIT_KEY, Natural)
        if index is None:  # ENTRY_TABLE has only committed entries.
            index = max(self.links)
            self._store.put(STATE_TABLE, COMMIT_KEY, _encode(index))
        head = self.read_entry(index)
        if head is not None and self.find_missing_part(head) is None:
            snapshot = self.trace_snapshot(head)
            # The upgrade of an earlier release's parts reads the records, so these are repaired first.
            if MANIFEST_PART in head.part_hashes or not snapshot.list_missing_indexes(self.links):
                self._set_snapshot(snapshot)
        if index > self.committed.index:
            self.incomplete_index = index

    def trace_snapshot(self, head: Entry) -> Snapshot:
        """Return the snapshot of an entry whose parts are held."""
        return trace_snapshot(head, self.parts, self.links, self.get_manifest(head))

    def _set_snapshot(self, snapshot: Snapshot) -> None:
        self.snapshot, self.committed = snapshot, snapshot.head
        self.damaged_indexes = set(snapshot.list_missing_indexes(self.links))

    def _has_same_manifest(self, entry: Entry) -> bool:
        own_layers = select_layers(self.committed.part_hashes, MANIFEST_PART)
        return select_layers(entry.part_hashes, MANIFEST_PART) == own_layers

    def get_manifest(self, entry: Entry) -> Manifest:
        """It lists every command, so it is decoded only once between an entry's acceptance and its commit."""
        if self._has_same_manifest(entry):
            return self.snapshot.manifest
        if self._last_manifest is None or self._last_manifest[0] != entry.hash:
            self._last_manifest = entry.hash, read_manifest(entry, self.parts)
        return self._last_manifest[1]

    def contradicts_entry(self, index: int, entry_hash: bytes) -> bool:
        """Return whether this node has committed another entry at `index`."""
        return (self.snapshot.hashes.get(index) or entry_hash) != entry_hash

    def read_entry(self, index: int) -> Entry | None:
        """Return a stored entry, or None if it is absent or damaged."""
        if index in (0, self.committed.index):
            return self.committed if index else self._genesis
        if index not in self.links or index in self.damaged_indexes:
            return None
        entry = _verify_entry(read_row(self._store, ENTRY_TABLE, index, Entry), index)
        if entry is None or entry.hash != self.links[index].hash:
            self.repair_row(ENTRY_TABLE, index)
            return None
        return entry

    def add_entries(self, entries: Iterable[Entry]) -> bool:
        """Store entries that are known to be committed. Return False if one contradicts this node's own."""
        is_consistent, has_repaired = True, False
        for entry in entries:
            index, is_damaged = entry.index, entry.index in self.damaged_indexes
            if not is_entry_intact(entry) or self.contradicts_entry(index, entry.hash):
                is_consistent = False
                break
            if self.links.get(index) != get_link(entry):
                self._write_entry(entry)
            if is_damaged:
                has_repaired = True
                self._host.counters["repaired_log_entries"] += 1
                self._host.record_event("entry_repaired", index=index)
        if has_repaired:
            self._set_snapshot(self.trace_snapshot(self.committed))
        self._schedule_sync()
        return is_consistent

    def _write_entry(self, entry: Entry) -> None:
        self._store.put(ENTRY_TABLE, entry.index, _encode(entry))
        self._add_link(entry)

    def _add_link(self, entry: Entry) -> None:
        self.links[entry.index] = get_link(entry)
        if self._is_routine(entry.record):
            self.routine_indexes.add(entry.index)
        else:
            self.routine_indexes.discard(entry.index)

    def repair_row(self, table: str, key: int) -> None:
        """Rewrite a damaged row from memory. An older entry is deleted instead, and awaits a peer's copy."""
        row: bytes | None = None
        if table == PART_TABLE:
            row = next((data for digest, data in self.parts.items() if _get_part_key(digest) == key), None)
        elif table == STATE_TABLE:
            value = {
                PROMISED_KEY: self.promised,
                ACCEPTED_KEY: self.accepted and (self.accepted_header, self.accepted),
                COMMIT_KEY: self.incomplete_index or self.committed.index,
                BOOTSTRAP_KEY: self._has_bootstrap_row,
            }.get(key)
            row = None if value is None else _encode(value)
        elif key in (0, self.committed.index):
            row = _encode(self.read_entry(key))
        elif self.links.pop(key, None) is not None and key in self.snapshot.hashes:
            self.damaged_indexes.add(key)
            self._host.record_event("entry_damaged", index=key)
        if row is None:
            self._store.delete(table, key, key + 1)
        else:
            self._store.put(table, key, row)
        self._schedule_sync()

    def _schedule_sync(self) -> None:
        self._host.call_after_sync(lambda: None)

    def find_missing_part(self, entry: Entry) -> bytes | None:
        return next((digest for digest in entry.part_hashes.values() if digest not in self.parts), None)

    def add_parts(self, parts: Mapping[bytes, bytes]) -> None:
        for part_hash, data in parts.items():
            if part_hash not in self.parts:
                self.parts[part_hash] = data
                self._store.put(PART_TABLE, _get_part_key(part_hash), data)

    def promise(self, ballot: Ballot) -> None:
        self.promised = ballot
        self._store.put(STATE_TABLE, PROMISED_KEY, _encode(ballot))

    def accept(self, ballot: Ballot, entry: Entry) -> None:
        if self._incomplete_accepted is not None and self._incomplete_accepted[1].index <= entry.index:
            self._incomplete_accepted = None
        self.accepted = entry
        self.accepted_header = Header(
            entry.index, ballot, entry.hash, self.get_manifest(entry).restore_ballot
        )
        self._store.put(STATE_TABLE, ACCEPTED_KEY, _encode((self.accepted_header, entry)))
        self._host.record_event("entry_accepted", index=entry.index, hash=entry.hash)

    def commit(self, entry: Entry) -> None:
        """Make `entry`, whose parts are held, the committed state, and delete the entries that it drops."""
        self._write_entry(entry)
        self._store.put(STATE_TABLE, COMMIT_KEY, _encode(entry.index))
        if entry.parent_hash == self.committed.hash and self._has_same_manifest(entry):
            hashes = self.snapshot.hashes | {entry.index: entry.hash}
            self.snapshot, self.committed = Snapshot(entry, self.snapshot.manifest, hashes), entry
        else:
            self._replace_snapshot(self.trace_snapshot(entry))
        if self.accepted_header is not None and self.accepted_header.index <= entry.index:
            self.accepted = self.accepted_header = None
            self._store.delete(STATE_TABLE, ACCEPTED_KEY, ACCEPTED_KEY + 1)
        if self.incomplete_index is not None and self.incomplete_index <= entry.index:
            self.incomplete_index = None
        self._host.record_event("log_committed", index=entry.index, hash=entry.hash)
        self._recover_accepted()

    def _replace_snapshot(self, snapshot: Snapshot) -> None:
        """Invariant: a child entry of the same incarnation changes only what compaction has not examined."""
        held, hashes = self.snapshot, snapshot.hashes
        is_child = snapshot.head.parent_hash == held.head.hash
        if is_child and snapshot.manifest.restore_ballot == held.manifest.restore_ballot:
            indexes = {*held.list_indexes_from(held.manifest.examined_index), *self.damaged_indexes}
            recent = Snapshot(
                snapshot.head, snapshot.manifest, {i: hashes[i] for i in indexes if i in hashes}
            )
            self.snapshot, self.committed = snapshot, snapshot.head
            self.damaged_indexes = set(recent.list_missing_indexes(self.links))
            self._delete_entries(indexes - recent.hashes.keys())
        else:
            self._set_snapshot(snapshot)
        if len(self.links) + len(self.damaged_indexes) > len(hashes):
            self._delete_entries(self.links.keys() - hashes.keys())

    def _delete_entries(self, indexes: set[int]) -> None:
        for index in indexes:
            if index < self.committed.index and self.links.pop(index, None) is not None:
                self._store.delete(ENTRY_TABLE, index, index + 1)

    def _recover_accepted(self) -> None:
        """Hold the entry again once it is complete, since it may be the only copy that the witnesses name."""
        if self._incomplete_accepted is None:
            return
        header, entry = self._incomplete_accepted
        if (
            entry.parent_hash == self.committed.hash
            and self.accepted is None
            and self.find_missing_part(entry) is None
        ):
            self.accept(header.ballot, entry)
        elif entry.index <= self.committed.index:
            self._incomplete_accepted = None

    def delete_unused_parts(self, pending_entries: Iterable[Entry | None]) -> None:
        if self.incomplete_index is not None or len(self.parts) == len(
            set(self.committed.part_hashes.values())
        ):
            return
        unused = dict.fromkeys(self.parts)
        incomplete = None if self._incomplete_accepted is None else self._incomplete_accepted[1]
        for entry in (self.committed, self.accepted, incomplete, *pending_entries):
            for part_hash in entry.part_hashes.values() if entry is not None else ():
                unused.pop(part_hash, None)
        for part_hash in unused:
            del self.parts[part_hash]
            self._store.delete(PART_TABLE, _get_part_key(part_hash), _get_part_key(part_hash) + 1)
