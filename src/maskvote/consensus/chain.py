"""Construction and verification of the hash chain."""

import hashlib
from collections.abc import Mapping

import msgspec

from maskvote.protocol.log_messages import Entry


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
    parts: Mapping[str, bytes | None],
) -> tuple[Entry, dict[bytes, bytes]]:
    """Return the entry that changes `parts` after `parent` (None for entry 0), and those parts by hash.

    A part whose value is None is removed.
    """
    part_hashes, changed = {} if parent is None else dict(parent.part_hashes), {}
    for name, data in parts.items():
        if data is None:
            part_hashes.pop(name, None)
            continue
        part_hash = compute_hash(data)
        part_hashes[name], changed[part_hash] = part_hash, data
    link = (-1, bytes(32)) if parent is None else (parent.index, parent.hash)
    entry = Entry(index, *link, record, part_hashes, b"")
    return msgspec.structs.replace(entry, hash=_compute_entry_hash(entry)), changed


def is_entry_intact(entry: Entry) -> bool:
    return entry.parent_index < entry.index and entry.hash == _compute_entry_hash(entry)
