"""The application's view of the committed snapshot, and the content of the entry that follows it."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from copy import copy
from itertools import filterfalse
from typing import Self

import msgspec

from maskvote.consensus.chain import compute_hash
from maskvote.consensus.part_view import PartUpgrade, PartView
from maskvote.consensus.patched_parts import MIN_PATCHED_SIZE_BYTES, PatchedParts, select_layers
from maskvote.consensus.snapshot import (
    MANIFEST_PART,
    RETAINED_ENTRY_COUNT,
    UNKNOWN_HASH,
    Snapshot,
    compact_manifest,
)
from maskvote.consensus.storage import DamagedEntryError, LogStorage
from maskvote.consensus.witness_set import TOPOLOGY_PART, find_replaced_key
from maskvote.errors import InputError
from maskvote.protocol.log_messages import Entry

MAX_ENTRY_SIZE_BYTES = 255 * 2**20

PartChanges = Mapping[str, bytes | None]  # None removes the part.
# Gets the parts by name and the ascending records that compaction drops, and returns what must stay of them.
RecordArchiver = Callable[[Mapping[str, bytes], Sequence[bytes]], PartChanges]


class LogReader:
    """`upgrade_parts` converts the parts of an earlier release.

    Compaction keeps the latest `retained_entry_count` entries, and those whose record `is_permanent` accepts.
    The others pass through `archive_records`. A part of at least `min_patched_size_bytes` changes by patches.
    """

    def __init__(
        self,
        storage: LogStorage,
        upgrade_parts: PartUpgrade,
        is_permanent: Callable[[bytes], bool],
        archive_records: RecordArchiver,
    ) -> None:
        self._archive_records = archive_records
        self._storage, self._upgrade_parts, self._is_permanent = storage, upgrade_parts, is_permanent
        self.retained_entry_count = RETAINED_ENTRY_COUNT
        self.min_patched_size_bytes = MIN_PATCHED_SIZE_BYTES
        self._recovery_base: tuple[Snapshot, int] | None = None
        self._part_view: PartView | None = None

    @property
    def _snapshot(self) -> Snapshot:
        return self._storage.snapshot if self._recovery_base is None else self._recovery_base[0]

    @property
    def commit_index(self) -> int:
        return self._snapshot.head.index

    @property
    def next_index(self) -> int:
        return self.commit_index + 1 if self._recovery_base is None else self._recovery_base[1]

    @property
    def needs_new_version(self) -> bool:
        """The next entry is a restore that skips lost entries. Every lost version is below `next_index`."""
        return self.next_index > self.commit_index + 1

    @property
    def compaction_index(self) -> int:
        """Compaction has dropped no entry from this index on."""
        return self._snapshot.manifest.examined_index

    @property
    def incarnation_counter(self) -> int:
        """It rises with each restore after disk loss."""
        return self._snapshot.manifest.restore_index

    @property
    def genesis_hash(self) -> bytes:
        return self._storage.links[0].hash

    def list_indexes(self) -> Sequence[int]:
        """Return the ascending indexes of the committed entries that the log retains."""
        return self._snapshot.indexes

    def iterate_significant_indexes(self) -> Iterator[int]:
        """Yield `list_indexes` in descending order, without the storage's routine entries."""
        routine, damaged = self._storage.routine_indexes, self._storage.damaged_indexes
        routine = routine - damaged if damaged else routine  # The disk may have a fork's entry there.
        return filterfalse(routine.__contains__, reversed(self.list_indexes()))

    def get_record(self, index: int) -> bytes | None:
        """Return a committed record, or None if compaction or a restore dropped it. May raise
        DamagedEntryError."""
        record = self.get_intact_record(index)
        if record is None and index in self._snapshot.hashes:
            raise DamagedEntryError(index)
        return record

    def get_intact_record(self, index: int) -> bytes | None:
        """Like `get_record`, but a damaged entry also gives None."""
        entry = self._storage.read_entry(index) if index in self._snapshot.hashes else None
        # While a backup is substituted, the disk may have a fork's entry at its index.
        is_match = entry is not None and self._snapshot.hashes[index] in (entry.hash, UNKNOWN_HASH)
        return entry.record if entry and is_match else None

    def is_entry_accepted(self, entry: Entry) -> bool:
        """Return whether this node has stored `entry` as the proposal for the next slot."""
        return self._storage.accepted == entry

    def has_part(self, name: str) -> bool:
        return name in self.get_part_view().parts

    def get_part(self, name: str) -> bytes:
        return self.get_part_view().parts[name]

    def get_part_hash(self, name: str) -> bytes:
        return self.get_part_view().hashes[name]

    def get_part_view(self) -> PartView:
        head = self._snapshot.head
        if self._part_view is None or self._part_view.entry is not head:
            self._part_view = PartView(
                head, self._storage.parts, self._upgrade_parts, self._iterate_records, self._part_view
            )
        return self._part_view

    def _iterate_records(self) -> Iterator[bytes]:
        return filter(None, map(self.get_intact_record, reversed(self.list_indexes())))

    def copy_with_snapshot(self, snapshot: Snapshot, next_index: int) -> Self:
        """Return a reader of `snapshot`, such as a backup, for building the entry at `next_index`."""
        reader = copy(self)
        reader._recovery_base = snapshot, next_index
        return reader

    def copy_with_parts(self, parts: Mapping[str, bytes]) -> Self:
        reader, view = copy(self), copy(self.get_part_view())
        view.hashes = view.hashes | {name: compute_hash(data) for name, data in parts.items()}
        view.parts, reader._part_view = {**view.parts, **parts}, view
        return reader

    def complete_changes(self, record: bytes, parts: PartChanges) -> PartChanges:
        """Return the stored parts for the application's changes, the upgraded parts and the compaction."""
        snapshot, view = self._snapshot, self.get_part_view()
        changes = {**view.unstored, **parts}
        records: dict[int, bytes] = {}

        def must_keep_entry(index: int) -> bool:
            if (examined := self.get_intact_record(index)) is not None:
                records[index] = examined
            return examined is None or self._is_permanent(examined)

        manifest, dropped_indexes = compact_manifest(snapshot, self.retained_entry_count, must_keep_entry)
        if dropped_indexes:
            dropped_records = [records[index] for index in dropped_indexes]
            changes.update(self._archive_records(view.parts, dropped_records))
        changes = self._encode_changes(changes)
        if replaced_key := find_replaced_key(self.get_part(TOPOLOGY_PART), parts.get(TOPOLOGY_PART)):
            manifest = msgspec.structs.replace(manifest, replaced_key=replaced_key)
        if manifest is not snapshot.manifest or MANIFEST_PART not in snapshot.head.part_hashes:
            stored = PatchedParts(
                select_layers(snapshot.head.part_hashes, MANIFEST_PART), self._storage.parts
            )
            data = msgspec.msgpack.encode(manifest)
            changes |= stored.patch_part(MANIFEST_PART, data, self.min_patched_size_bytes)
        size_bytes = len(record) + sum(len(data or b"") for data in changes.values())
        if size_bytes > MAX_ENTRY_SIZE_BYTES:
            raise InputError(f"the log entry has {size_bytes} bytes; the limit is {MAX_ENTRY_SIZE_BYTES}")
        return changes

    def _encode_changes(self, changes: PartChanges) -> dict[str, bytes | None]:
        """The log itself reads the stored topology, and an upgraded part keeps the hash that it has had."""
        view, encoded = self.get_part_view(), dict[str, bytes | None]()
        for name, data in changes.items():
            if data is None or name == TOPOLOGY_PART or name in view.unstored:
                encoded |= view.stored.replace_part(name, data)
            else:
                encoded |= view.stored.patch_part(name, data, self.min_patched_size_bytes)
        return encoded
