"""The versions whose entries compaction has dropped. The entry that drops them adds them to these parts.

Each part is a segment of ascending versions, named after its first one. The parts are replicated, repaired
and backed up like any other (journal/bugs/compaction-deletes-rounds.md).
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from itertools import repeat
from typing import Literal

import msgspec
from msgspec.structs import replace

from maskvote.protocol.entries import EntryRecord, decode_record
from maskvote.protocol.level_diffs import decode_level_diff, encode_level_diff
from maskvote.protocol.versions import Version
from maskvote.training.optimizer import OptimizerSummary

PART_PREFIX = "archived_versions_"
# A segment absorbs its successor if it is at most this many times as large, up to the maximum size. An entry
# thus names few segments, and rarely rewrites a large one.
MERGE_FACTOR, MAX_SEGMENT_SIZE_BYTES = 2, 8 * 2**20

Parts = Mapping[str, bytes]


class ArchivedVersion(msgspec.Struct, frozen=True, array_like=True):
    """`is_round` is False for a version that ended its round without counting the votes."""

    time_s: float
    is_round: bool
    version: Version
    optimizer_summary: OptimizerSummary | None = None


class _Block(msgspec.Struct, frozen=True, array_like=True):
    """`versions` is a list of ArchivedVersion. Its levels are level diffs, and the first is from zeros.

    A schedule's versions share their summaries' `start_levels`. So the block has each distinct value once,
    and `start_indexes` has each version's index among them. Both are empty in a block of maskvote 0.4.0.
    """

    first_number: int
    last_number: int
    level_count: int
    versions: msgspec.Raw
    start_levels: tuple[bytes, ...] = ()
    start_indexes: tuple[int, ...] = ()


class _Segment(msgspec.Struct, frozen=True):
    format: Literal["maskvote archive 1"]
    blocks: list[_Block]


def _encode_segment(blocks: list[_Block]) -> bytes:
    return msgspec.msgpack.encode(_Segment("maskvote archive 1", blocks))


def _read_blocks(segment: bytes) -> list[_Block]:
    return msgspec.msgpack.decode(segment, type=_Segment).blocks


def _list_segments(parts: Parts) -> list[tuple[int, bytes]]:
    """Return each segment with the number of its first version, in ascending order."""
    names = (name for name in parts if name.startswith(PART_PREFIX))
    return sorted((int(name.removeprefix(PART_PREFIX)), parts[name]) for name in names)


def _replace_levels(item: ArchivedVersion, levels: bytes, start_levels: bytes) -> ArchivedVersion:
    publication, summary = replace(item.version.publication, levels=levels), item.optimizer_summary
    return replace(
        item,
        version=replace(item.version, publication=publication),
        optimizer_summary=summary and replace(summary, start_levels=start_levels),
    )


def _encode_block(items: Sequence[ArchivedVersion]) -> _Block:
    levels = [item.version.publication.levels for item in items]
    diffs = map(encode_level_diff, levels, [bytes(len(levels[0])), *levels])
    starts = [item.optimizer_summary.start_levels if item.optimizer_summary else b"" for item in items]
    distinct_starts = tuple(dict.fromkeys(starts))
    return _Block(
        items[0].version.number,
        items[-1].version.number,
        len(levels[0]),
        msgspec.Raw(msgspec.msgpack.encode(list(map(_replace_levels, items, diffs, repeat(b""))))),
        distinct_starts,
        tuple(map(distinct_starts.index, starts)),
    )


def _decode_block(block: _Block) -> list[ArchivedVersion]:
    items, levels = [], bytes(block.level_count)
    starts = (block.start_levels[index] for index in block.start_indexes)
    for item in msgspec.msgpack.decode(block.versions, type=list[ArchivedVersion]):
        levels = decode_level_diff(item.version.publication.levels, levels)
        items.append(_replace_levels(item, levels, next(starts, b"")))
    return items


def archive_versions(parts: Parts, dropped_records: Sequence[bytes]) -> dict[str, bytes | None]:
    """Return the changes of `parts` that keep the versions of the ascending `dropped_records`."""
    segments = _list_segments(parts)
    # A restore's entry archives records and yet retains them, so the next compaction offers them again.
    last_number = _read_blocks(segments[-1][1])[-1].last_number if segments else -1
    records: Iterator[EntryRecord] = map(decode_record, dropped_records)
    items = [
        ArchivedVersion(record.time_s, record.round is not None, record.version, record.optimizer_summary)
        for record in records
        if record.version is not None and record.version.number > last_number
    ]
    if not items:
        return {}
    blocks, changes = [_encode_block(items)], dict[str, bytes | None]()
    size_bytes = len(blocks[0].versions)
    for first_number, segment in reversed(segments):
        if len(segment) > min(MERGE_FACTOR * size_bytes, MAX_SEGMENT_SIZE_BYTES - size_bytes):
            break
        blocks, size_bytes = _read_blocks(segment) + blocks, size_bytes + len(segment)
        changes[f"{PART_PREFIX}{first_number}"] = None
    return changes | {f"{PART_PREFIX}{blocks[0].first_number}": _encode_segment(blocks)}


def find_archived_item(parts: Parts, number: int) -> ArchivedVersion | None:
    segments = _list_segments(parts)
    position = bisect_right(segments, number, key=lambda segment: segment[0])
    for block in _read_blocks(segments[position - 1][1]) if position else ():
        if block.first_number <= number <= block.last_number:
            return next((item for item in _decode_block(block) if item.version.number == number), None)
    return None


def find_archived_version(parts: Parts, number: int) -> Version | None:
    return None if (item := find_archived_item(parts, number)) is None else item.version


def iterate_archived_versions(parts: Parts) -> Iterator[ArchivedVersion]:
    """Yield every archived version, newest first."""
    for _, segment in reversed(_list_segments(parts)):
        for block in reversed(_read_blocks(segment)):
            yield from reversed(_decode_block(block))
