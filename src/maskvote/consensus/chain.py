"""Construction and verification of the hash chain."""

import hashlib
from collections.abc import Mapping

import msgspec

from maskvote.protocol.log_messages import Entry, StagePart


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def _compute_entry_hash(entry: Entry) -> bytes:
    fields = (
        entry.index,
        entry.parent_index,
        entry.parent_hash,
        entry.record,
        sorted(entry.part_hashes.items()),
    )
    return compute_hash(b"maskvote entry 1" + msgspec.msgpack.encode(fields))


def create_entry(
    parent: Entry | None,
    index: int,
    record: bytes,
    parts: Mapping[str, bytes],
    staged: StagePart | None = None,
) -> tuple[Entry, dict[bytes, bytes]]:
    """Return the entry that changes `parts` after `parent` (None for entry 0), and those parts by hash."""
    changed = {
        name: staged.part_hash if staged is not None and data is staged.data else compute_hash(data)
        for name, data in parts.items()
    }
    if parent is None:
        entry = Entry(index, -1, bytes(32), record, changed, b"")
    else:
        entry = Entry(index, parent.index, parent.hash, record, parent.part_hashes | changed, b"")
    entry = msgspec.structs.replace(entry, hash=_compute_entry_hash(entry))
    return entry, {changed[name]: data for name, data in parts.items()}


def is_entry_intact(entry: Entry) -> bool:
    return entry.hash == _compute_entry_hash(entry)


def is_successor(entry: Entry, previous: Entry) -> bool:
    """An entry that follows a disaster restore also succeeds any entry that survived inside its gap."""
    return previous.index < entry.index and (
        entry.parent_hash == previous.hash or entry.parent_index < previous.index
    )
