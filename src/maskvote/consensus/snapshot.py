"""A snapshot is an entry, its parts, and the earlier entries that it retains.

A node's disk, a catch-up, a backup and a restore all hold one snapshot. Repair fetches what a snapshot names
and the disk lacks, and compaction is an entry that names less (journal/snapshot.md).
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cached_property
from itertools import takewhile
from typing import NamedTuple

import msgspec

from maskvote.consensus.patched_parts import PatchedParts, select_layers
from maskvote.protocol.log_messages import NULL_BALLOT, Ballot, Entry, Natural

MANIFEST_PART = "manifest"
# The hash of an entry is in its successor, so it is unknown while the successor is missing.
UNKNOWN_HASH = b""
# A backup replaces UNKNOWN_HASH with this. No entry matches it, so none of a fork can take that index.
LOST_HASH = bytes(32)
# Ten default schedules. A compaction examines 1/64 of this many entries, which adds about 9 ms to one commit.
RETAINED_ENTRY_COUNT, COMPACTION_BATCH_DIVISOR = 2048, 64


class Manifest(msgspec.Struct, frozen=True, omit_defaults=True):
    """The log's own part. An entry without it, such as the genesis, has the default values.

    The snapshot has the hash chain from `chain_index` on, and before it `listed`, the hashes by index.
    Compaction has examined the entries below `examined_index`. The last restore had `restore_ballot`,
    and started `incarnation_number` at entry `restore_index`. `replaced_key` is that of the headers.
    """

    restore_ballot: Ballot = msgspec.field(default=NULL_BALLOT, name="incarnation")
    chain_index: Natural = 0
    examined_index: Natural = 1
    listed: dict[Natural, bytes] = {}
    restore_index: Natural = 0
    replaced_key: tuple[Natural, Natural] | None = None
    incarnation_number: Natural = 1


class Link(NamedTuple):
    """An entry without its content."""

    hash: bytes
    parent_index: int
    parent_hash: bytes


@dataclass(frozen=True)
class Snapshot:
    """`hashes` has each retained entry's hash by ascending index; the last is `head`."""

    head: Entry
    manifest: Manifest
    hashes: dict[int, bytes]

    def has_lost_entries(self, saved: "Snapshot") -> bool:
        """Return whether this log is behind the backup `saved`. A log without entries may have lost any."""
        return self.head.index == 0 or saved.head.index > self.head.index

    @cached_property
    def indexes(self) -> list[int]:
        return list(self.hashes)

    def list_indexes_from(self, start: int) -> list[int]:
        """Return the ascending indexes from `start` on, without reading the earlier ones."""
        return list(takewhile(lambda index: index >= start, reversed(self.hashes)))[::-1]

    def list_missing_indexes(self, links: Mapping[int, Link]) -> list[int]:
        return [index for index, expected in self.hashes.items() if not _is_match(links.get(index), expected)]


def get_link(entry: Entry) -> Link:
    return Link(entry.hash, entry.parent_index, entry.parent_hash)


def _is_match(link: Link | None, expected_hash: bytes) -> bool:
    return link is not None and expected_hash in (link.hash, UNKNOWN_HASH)


def read_manifest(entry: Entry, parts: Mapping[bytes, bytes]) -> Manifest:
    data = PatchedParts(select_layers(entry.part_hashes, MANIFEST_PART), parts).get(MANIFEST_PART)
    return Manifest() if data is None else msgspec.msgpack.decode(data, type=Manifest)


def trace_snapshot(
    head: Entry, parts: Mapping[bytes, bytes], links: Mapping[int, Link], manifest: Manifest | None = None
) -> Snapshot:
    """Follow the hash chain back from `head`. `parts` are by hash, and `links` are the entries at hand.

    `manifest` is that of `head`, if it is already decoded.
    """
    manifest, chain = manifest or read_manifest(head, parts), {head.index: head.hash}
    index, expected_hash = head.parent_index, head.parent_hash
    while index >= manifest.chain_index:
        chain[index] = expected_hash
        if _is_match(links.get(index), expected_hash):
            _, index, expected_hash = links[index]
        else:
            index, expected_hash = index - 1, UNKNOWN_HASH
    hashes = manifest.listed | dict(reversed(chain.items()))
    is_sorted = (indexes := list(hashes)) == sorted(indexes)  # It is, unless a backup was edited.
    return Snapshot(head, manifest, hashes if is_sorted else dict(sorted(hashes.items())))


def compact_manifest(
    snapshot: Snapshot, retained_count: int, is_permanent: Callable[[int], bool]
) -> tuple[Manifest, list[int]]:
    """Return the next entry's manifest, and the ascending indexes that it drops.

    The latest `retained_count` entries and the permanent ones stay.
    """
    manifest, batch_size = snapshot.manifest, -(-retained_count // COMPACTION_BATCH_DIVISOR)
    unexamined = snapshot.list_indexes_from(manifest.examined_index)
    if len(unexamined) < retained_count + batch_size:
        return manifest, []
    dropped = {index for index in unexamined[:batch_size] if not is_permanent(index)}
    chain_index, listed = max(manifest.chain_index, unexamined[batch_size]), snapshot.hashes.copy()
    for index in dropped.union(snapshot.list_indexes_from(chain_index)):
        del listed[index]
    changes = {"chain_index": chain_index, "examined_index": unexamined[batch_size], "listed": listed}
    return msgspec.structs.replace(manifest, **changes), sorted(dropped)
