"""The backup file: every committed entry, and the parts of the last one."""

from itertools import pairwise
from typing import Literal

import msgspec

from maskvote.consensus.chain import compute_hash, is_entry_intact, is_successor
from maskvote.consensus.storage import LogStorage
from maskvote.errors import InputError
from maskvote.protocol.log_messages import Entry


class BackupFile(msgspec.Struct, frozen=True):
    format: Literal["maskvote backup 1"]
    entries: list[Entry]
    parts: list[bytes]


def encode_backup(storage: LogStorage) -> bytes:
    parts = [storage.parts[part_hash] for part_hash in storage.committed.part_hashes.values()]
    return msgspec.msgpack.encode(BackupFile("maskvote backup 1", list(storage.iterate_committed(0)), parts))


def adopt_backup(storage: LogStorage, data: bytes) -> None:
    """Verify the backup, and commit its last entry if that is above the node's own."""
    try:
        backup = msgspec.msgpack.decode(data, type=BackupFile)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the file is not a backup of format 1: {error}") from error
    entries = backup.entries
    if not entries or entries[0] != storage.read_entry(0):
        raise InputError("the backup does not start with this cluster's genesis entry")
    for previous, entry in pairwise(entries):
        if not (is_successor(entry, previous) and is_entry_intact(entry)):
            raise InputError(f"the backup is damaged: entry {entry.index} breaks the hash chain")
    last = entries[-1]
    parts = {compute_hash(part): part for part in backup.parts}
    for name, part_hash in last.part_hashes.items():
        if part_hash not in parts:
            raise InputError(f"the backup is damaged: part {name!r} does not match its hash")
    if last.index <= storage.committed.index:
        return
    if not storage.extend_chain(entries) or storage.read_entry(last.index) != last:
        raise InputError(f"the backup's entries do not continue this node's entry {storage.tail.index}")
    storage.add_parts(parts)
    storage.commit(last)
