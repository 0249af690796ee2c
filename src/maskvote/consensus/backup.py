"""A snapshot as bytes, for the backup file."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

import msgspec

from maskvote.consensus.chain import compute_hash, is_entry_intact
from maskvote.consensus.genesis import read_genesis
from maskvote.consensus.snapshot import LOST_HASH, Snapshot, get_link, read_manifest, trace_snapshot
from maskvote.consensus.storage import DamagedEntryError, LogStorage
from maskvote.errors import InputError
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.log_messages import Entry, Natural
from maskvote.protocol.registry import Topology

_encode = msgspec.msgpack.encode


class EncodedSnapshot(msgspec.Struct, frozen=True):
    """`lost_indexes` are the retained entries that were damaged on every reachable cloud node."""

    format: Literal["maskvote backup 1", "maskvote backup 2"]
    parts: list[bytes]
    entries: list[Entry]
    lost_indexes: list[Natural] = []


@dataclass(frozen=True)
class VerifiedBackup:
    """`parts` are by hash."""

    snapshot: Snapshot
    entries: list[Entry]
    parts: dict[bytes, bytes]

    def read_topology(self) -> Topology:
        return msgspec.msgpack.decode(self.parts[self.snapshot.head.part_hashes["topology"]], type=Topology)


def encode_snapshot(storage: LogStorage, is_lost: Callable[[int], bool]) -> Iterator[bytes]:
    """Return the pieces of an EncodedSnapshot of the state that is committed now, each read when it is taken.

    The iterator raises DamagedEntryError for an entry that awaits repair or was compacted meanwhile.
    """
    snapshot = storage.snapshot
    parts = [storage.parts[part_hash] for part_hash in snapshot.head.part_hashes.values()]
    lost = set(filter(is_lost, storage.damaged_indexes))
    indexes = [index for index in snapshot.hashes if index not in lost]

    def iterate_pieces() -> Iterator[bytes]:
        # msgspec has no streaming encoder. 0x84 starts a MessagePack map of 4 pairs, and 0xdd an array.
        yield b"\x84" + b"".join(map(_encode, ("format", "maskvote backup 2", "lost_indexes", sorted(lost))))
        yield _encode("entries") + b"\xdd" + len(indexes).to_bytes(4)
        for index in indexes:
            if (entry := storage.read_entry(index)) is None:
                raise DamagedEntryError(index)
            yield _encode(entry)
        yield _encode("parts") + b"\xdd" + len(parts).to_bytes(4)
        yield from map(_encode, parts)

    return iterate_pieces()


def decode_snapshot(data: bytes) -> VerifiedBackup:
    """Raise InputError unless `data` has every entry and part that its last entry names."""
    try:
        backup = _verify_snapshot(msgspec.msgpack.decode(data, type=EncodedSnapshot))
        backup.read_topology()
        return backup
    except (msgspec.DecodeError, KeyError, ValueError, RecursionError) as error:
        raise InputError(f"the backup is damaged: {error}") from error


def read_genesis_backup(anchor: TrustAnchor, genesis: bytes) -> VerifiedBackup:
    """Return the genesis file as a backup that precedes every entry."""
    entry, parts = read_genesis(anchor, genesis)
    return VerifiedBackup(trace_snapshot(entry, parts, {}), [entry], parts)


def _verify_snapshot(encoded: EncodedSnapshot) -> VerifiedBackup:
    if not encoded.entries:
        raise ValueError("it has no entry")
    for entry in encoded.entries:
        if not is_entry_intact(entry):
            raise ValueError(f"entry {entry.index} does not match its hash")
    head, parts = encoded.entries[-1], {compute_hash(part): part for part in encoded.parts}
    for name, part_hash in head.part_hashes.items():
        if part_hash not in parts:
            raise ValueError(f"part {name!r} does not match its hash")
    links, lost = {entry.index: get_link(entry) for entry in encoded.entries}, set(encoded.lost_indexes)
    # This also bounds the trace, which would otherwise step through any gap in the indexes.
    parents = {link.parent_index for link in links.values()} | {index - 1 for index in lost}
    gap_index = max(parents - links.keys() - lost, default=-1)
    if gap_index >= read_manifest(head, parts).chain_index:
        raise ValueError(f"entry {gap_index} is missing")
    snapshot = trace_snapshot(head, parts, links)
    if missing := set(snapshot.list_missing_indexes(links)) - lost:
        raise ValueError(f"entry {max(missing)} is missing or breaks the hash chain")
    entries = [entry for entry in encoded.entries if entry.index in snapshot.hashes]
    hashes = {index: digest or LOST_HASH for index, digest in snapshot.hashes.items()}
    hashes |= {entry.index: entry.hash for entry in entries}
    return VerifiedBackup(Snapshot(head, snapshot.manifest, hashes), entries, parts)
