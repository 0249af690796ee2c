"""The stored form of a sensor's record: tables of uint32, packed as bit planes and compressed.

A row of release 0.4.0 ends after the archive or the previous scores, and later ones add an extension. It is
omitted if it has only zeros, so that equal facts have equal content whichever release has encoded them.

Deflate does not specify the compressed bytes, so nodes compare a digest of the content. It precedes those
bytes, except in a row of 0.5.0 or earlier, so that a node's start need not decompress every record.
"""

import hashlib
import struct
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.reports import JOURNAL_ID_SIZE_BYTES, BatchSource

Table = NDArray[np.uint32]

# Each table of facts starts with an index into the origins, and ends with a Unix minute. IS_UNCONFIRMED says
# that no second clock had confirmed that minute; it precedes TIME, so that a confirmed one sorts first.
ORIGIN, IS_UNCONFIRMED, TIME = 0, -2, -1
# The other columns of an anchor, which is a report's arrival or a token. DELAY is the number of minutes for
# which the gateways say that they have held the report, and 0 for a token. It is also 0 with
# IS_DELAY_UNKNOWN, which says that no gateway has known when it received the report.
BOOT, MINUTES, DELAY, IS_DELAY_UNKNOWN = 1, 2, 3, 4
ANCHOR_KEY_LENGTH, ANCHOR_COLUMN_COUNT = 3, 7
# The other columns of a batch. Four outcomes follow FLAGS, and TIME is its first arrival.
NUMBER, SOURCE, START_BOOT, START_MINUTES, END_BOOT, END_MINUTES, CLIP_COUNT = range(1, 8)
DECLARED_START_S, DECLARED_END_S, CLOCK_MINUTES = range(8, 11)
RELEASE, REVISION, SCORE_BIN, POSITIVE_COUNT, FLAGS = range(11, 16)
BATCH_KEY_LENGTH, BATCH_COLUMN_COUNT = 11, 22
# The other columns of an archived batch, whose NUMBER is as above
JOURNAL_ID, EARLIEST_S, LATEST_S, SPAN_S = 0, 2, 3, 4
ARCHIVE_COLUMN_COUNT = 5

MAX_DECOMPRESSED_SIZE_BYTES = 2**21  # A record at all of its limits has 1.8 MB.

_DIGEST_MARKER, _DIGEST_SIZE_BYTES = b"\x07", 8  # No deflate stream starts with block type 3 (RFC 1951).
_PREFIX_SIZE_BYTES = len(_DIGEST_MARKER) + _DIGEST_SIZE_BYTES
_HEADER = struct.Struct("<BHHHH")  # the numbers of origins, batches, archived batches, arrivals and tokens
_COUNT = struct.Struct("<H")  # of the previous scores
_ORIGIN = struct.Struct(f"<{JOURNAL_ID_SIZE_BYTES}sH?I")  # an Origin and its rank
_VALUE_TYPE = np.dtype("<u4")  # Arithmetic on it wraps.
_BIT_VALUES = np.array([1 << bit for bit in range(8)], np.uint8)


class _Layout(NamedTuple):
    """A table's stored columns are `table @ encoder`, and `decoder` reverses that. Both wrap around."""

    encoder: Table
    decoder: Table


def _build_layout(
    column_count: int, omitted: Sequence[int], predictors: Sequence[tuple[int, int]]
) -> _Layout:
    """For each (column, base) of `predictors`, the column is stored less the base, which predicts it."""
    identity, bases = np.eye(column_count, dtype=np.uint32), np.zeros((column_count,) * 2, np.uint32)
    for column, base in predictors:
        bases[base, column] = 1
    return _Layout(np.delete(identity - bases, omitted, axis=1), np.delete(identity + bases, omitted, axis=0))


# The omitted columns are in the extension.
_PREDICTORS = (START_BOOT, END_BOOT), (START_MINUTES, END_MINUTES), (DECLARED_END_S, DECLARED_START_S)
_PREVIOUS_LAYOUT = _build_layout(BATCH_COLUMN_COUNT, [IS_UNCONFIRMED], _PREDICTORS)
_BATCH_LAYOUT = _build_layout(BATCH_COLUMN_COUNT, [IS_UNCONFIRMED], [*_PREDICTORS, (TIME, END_MINUTES)])
_ANCHOR_LAYOUT = _build_layout(
    ANCHOR_COLUMN_COUNT, [DELAY, IS_DELAY_UNKNOWN, IS_UNCONFIRMED], [(TIME, MINUTES)]
)
_ARCHIVE_LAYOUT = _build_layout(ARCHIVE_COLUMN_COUNT, [], [(LATEST_S, EARLIEST_S), (LATEST_S, SPAN_S)])
_DELAY_LAYOUT = _build_layout(1, [], [])


class BatchFlag(IntEnum):
    """The bits of the column FLAGS, which are the Batch fields of these names."""

    IS_UNCERTAIN = 1
    HAS_USED_LEAKS = 2


class Origin(NamedTuple):
    """Releases up to 0.5.0 stored reports as unverified while the log lacked their report key."""

    journal_id: bytes
    key_generation: int
    is_verified: bool


class Activity(NamedTuple):
    """An origin's latest report: when a gateway received it, or 0, and a Lamport clock that breaks ties."""

    received_s: int = 0
    rank: int = 0


@dataclass
class RecordTables:
    """The rows of each table ascend, and have distinct keys.

    `previous` has the scores of lower releases for some of the `batches`, with the TIME 0. Its key includes
    the release.
    """

    origins: dict[Origin, Activity]  # in the order of their indexes
    batches: Table
    previous: Table
    arrivals: Table
    tokens: Table
    archive: Table

    def list_tables(self) -> list[Table]:
        return [self.batches, self.previous, self.arrivals, self.tokens, self.archive]

    def copy(self) -> "RecordTables":
        """The arrays are shared, since no operation changes one."""
        return RecordTables(dict(self.origins), *self.list_tables())

    def is_equal(self, other: "RecordTables") -> bool:
        return list(self.origins.items()) == list(other.origins.items()) and all(
            own is theirs or own.tobytes() == theirs.tobytes()
            for own, theirs in zip(self.list_tables(), other.list_tables(), strict=True)
        )


def create_empty_tables() -> RecordTables:
    batches, anchors = _BATCH_LAYOUT.decoder[:0], _ANCHOR_LAYOUT.decoder[:0]
    return RecordTables({}, batches, batches, anchors, anchors, _ARCHIVE_LAYOUT.decoder[:0])


def count_facts(data: bytes) -> int:
    """Return the number of batches and anchors of an encoded record, or 0 for none or a malformed one.

    16 archived batches count as one, since nothing dates them.
    """
    try:
        header = zlib.decompressobj(-zlib.MAX_WBITS).decompress(_remove_prefix(data), _HEADER.size)
        _, batch_count, archived_count, arrival_count, token_count = _HEADER.unpack(header)
    except (zlib.error, struct.error):
        return 0
    return int(batch_count + arrival_count + token_count + archived_count // 16)


def encode_tables(tables: RecordTables) -> bytes:
    counts = map(len, (tables.batches, tables.archive, tables.arrivals, tables.tokens))
    parts = [
        _HEADER.pack(len(tables.origins), *counts),
        *(_ORIGIN.pack(*origin, activity.rank) for origin, activity in tables.origins.items()),
        _pack_table(tables.batches, _BATCH_LAYOUT),
        _pack_table(tables.arrivals, _ANCHOR_LAYOUT),
        _pack_table(tables.tokens, _ANCHOR_LAYOUT),
        _pack_table(tables.archive, _ARCHIVE_LAYOUT),
    ]
    flags = np.concatenate([tables.batches[:, IS_UNCONFIRMED], tables.arrivals[:, IS_UNCONFIRMED]])
    extension = b"".join(activity.received_s.to_bytes(4, "little") for activity in tables.origins.values())
    extension += np.packbits(flags).tobytes()
    if np.count_nonzero(tables.arrivals[:, DELAY : IS_DELAY_UNKNOWN + 1]):
        extension += _pack_table(tables.arrivals[:, DELAY, None], _DELAY_LAYOUT)
        if np.count_nonzero(is_unknown := tables.arrivals[:, IS_DELAY_UNKNOWN]):
            extension += np.packbits(is_unknown).tobytes()
    has_extension = any(extension)
    if len(tables.previous) or has_extension:
        parts += [_COUNT.pack(len(tables.previous)), _pack_table(tables.previous, _PREVIOUS_LAYOUT)]
    content = b"".join(parts) + extension * has_extension
    return _build_prefix(content) + zlib.compress(content, wbits=-zlib.MAX_WBITS)


def compute_content_digest(data: bytes) -> bytes:
    """Identify the content of a row, and any reports after it. A malformed row identifies itself."""
    if data.startswith(_DIGEST_MARKER):
        return data[:_PREFIX_SIZE_BYTES]
    try:
        content, suffix = decompress_record(data)
    except ValueError:
        return data
    return _build_prefix(content) + suffix


def append_suffix(data: bytes, suffix: bytes) -> bytes:
    """`data` has none. The result has no digest, which would omit `suffix`."""
    return _remove_prefix(data) + suffix


def _build_prefix(content: bytes) -> bytes:
    return _DIGEST_MARKER + hashlib.sha256(content).digest()[:_DIGEST_SIZE_BYTES]


def _remove_prefix(data: bytes) -> bytes:
    return data[_PREFIX_SIZE_BYTES:] if data.startswith(_DIGEST_MARKER) else data


def decompress_record(data: bytes) -> tuple[bytes, bytes]:
    """Return the content, and the bytes that follow it in `data`. Raises ValueError."""
    decompressor = zlib.decompressobj(-zlib.MAX_WBITS)
    try:
        content = decompressor.decompress(_remove_prefix(data), MAX_DECOMPRESSED_SIZE_BYTES)
    except zlib.error as error:
        raise ValueError(f"a sensor's record of {len(data)} bytes is malformed: {error}") from error
    if not decompressor.eof:
        raise ValueError(f"a sensor's record is truncated, or exceeds {MAX_DECOMPRESSED_SIZE_BYTES} bytes")
    return content, decompressor.unused_data


def validate_prefix(data: bytes) -> None:
    """Raise ValueError if `data` starts with a digest that is not that of its content."""
    if data.startswith(_DIGEST_MARKER) and data[:_PREFIX_SIZE_BYTES] != compute_content_digest(
        _remove_prefix(data)
    ):
        raise ValueError("the digest of a sensor's record is wrong")


def decode_tables(data: bytes) -> tuple[RecordTables, bytes]:
    """Return the tables, and the bytes that follow them in `data`. Raises ValueError."""
    content, suffix = decompress_record(data)
    try:
        return _decode_content(content), suffix
    except (struct.error, ValueError) as error:
        raise ValueError(f"a sensor's record of {len(data)} bytes is malformed: {error}") from error


def _decode_content(data: bytes) -> RecordTables:
    origin_count, batch_count, archived_count, arrival_count, token_count = _HEADER.unpack_from(data)
    offset = _HEADER.size + origin_count * _ORIGIN.size
    origin_rows = list(_ORIGIN.iter_unpack(data[_HEADER.size : offset]))
    batches, offset = _unpack_table(data, offset, batch_count, _BATCH_LAYOUT)
    arrivals, offset = _unpack_table(data, offset, arrival_count, _ANCHOR_LAYOUT)
    tokens, offset = _unpack_table(data, offset, token_count, _ANCHOR_LAYOUT)
    archive, offset = _unpack_table(data, offset, archived_count, _ARCHIVE_LAYOUT)
    previous, times_s = batches[:0], (0,) * origin_count
    if offset < len(data):
        (count,), offset = _COUNT.unpack_from(data, offset), offset + _COUNT.size
        previous, offset = _unpack_table(data, offset, count, _PREVIOUS_LAYOUT)
    if offset < len(data):
        times_s = struct.unpack_from(f"<{origin_count}I", data, offset)
        offset, flag_count = offset + 4 * origin_count, batch_count + arrival_count
        if any(packed := data[offset : (offset := offset + (flag_count + 7) // 8)]):
            flags = np.unpackbits(np.frombuffer(packed, np.uint8), count=flag_count)
            batches[:, IS_UNCONFIRMED], arrivals[:, IS_UNCONFIRMED] = np.split(flags, [batch_count])
    if offset < len(data):
        delays, offset = _unpack_table(data, offset, arrival_count, _DELAY_LAYOUT)
        arrivals[:, DELAY] = np.minimum(delays[:, 0], arrivals[:, TIME])
    if offset < len(data):
        packed_flags = np.frombuffer(data, np.uint8, offset=offset)
        arrivals[:, IS_DELAY_UNKNOWN] = np.unpackbits(packed_flags, count=arrival_count)
    origins = {
        Origin(*fields): Activity(time_s, rank)
        for (*fields, rank), time_s in zip(origin_rows, times_s, strict=True)
    }
    for table in (batches, previous, arrivals, tokens):
        if len(table) and max(table[:, ORIGIN].tolist()) >= len(origins):
            raise ValueError(f"a row's origin index exceeds origin_count={len(origins)}")
    if (source := max(batches[:, SOURCE].tolist(), default=0)) > BatchSource.IMPORT_WITH_ALARMS:
        raise ValueError(f"a batch has the unknown source {source}")
    return RecordTables(origins, batches, previous, arrivals, tokens, archive)


def _pack_table(rows: Table, layout: _Layout) -> bytes:
    """Return the first row, the median difference of two rows, and each deviation from that.

    The deviations are zigzag-coded, and ordered by column and bit, so that their unused bits are zero bytes.
    """
    if not len(rows):
        return b""
    table: Table = rows.dot(layout.encoder).astype(_VALUE_TYPE, copy=False)
    if len(table) == 1:
        return table.tobytes()
    first_row, differences = table[:1].tobytes(), table[1:] - table[:-1]
    if len(table) == 2:  # The only difference is the median.
        return first_row + differences.astype(_VALUE_TYPE, copy=False).tobytes() + bytes(len(first_row))
    by_column = np.ascontiguousarray(differences.T).view(np.int32)
    median = np.sort(by_column)[:, by_column.shape[1] // 2]
    deviations = by_column - median[:, None]
    coded = (deviations << 1) ^ (deviations >> 31)
    used_bits = np.bitwise_or.reduce(coded, axis=1).astype(_VALUE_TYPE).view(np.uint8)
    planes = np.unpackbits(used_bits, bitorder="little").nonzero()[0]
    bits = np.zeros((32 * len(coded), coded.shape[1]), np.uint8)
    bits[planes] = (coded[planes >> 5] >> (planes & 31).astype(np.int32)[:, None]) & 1
    return first_row + median.astype(_VALUE_TYPE).tobytes() + np.packbits(bits).tobytes()


def _unpack_table(data: bytes, offset: int, row_count: int, layout: _Layout) -> tuple[Table, int]:
    """Return the rows, and the offset after them."""
    if not row_count:
        return layout.decoder[:0], offset
    column_count = len(layout.decoder)
    values = np.frombuffer(data, _VALUE_TYPE, column_count * (row_count + (row_count > 1)), offset)
    values = values.reshape(-1, column_count)
    table = values[:2].repeat((1, row_count - 1), axis=0) if row_count > 1 else values
    if row_count > 1:
        if np.count_nonzero(values[2:]):
            table[1:] += _unpack_deviations(values[2:])
        np.add.accumulate(table, out=table)
    return table.dot(layout.decoder), offset + values.nbytes


def _unpack_deviations(planes: Table) -> Table:
    """`planes` has the shape of the result, and the bit planes' bytes. Most groups of 8 planes are zero."""
    groups = planes.view(np.uint8).reshape(-1, len(planes))
    used = np.flatnonzero(groups.any(axis=1))
    bits = np.unpackbits(groups.take(used, axis=0)).reshape(len(used), 8, -1)
    coded_bytes = np.zeros(groups.shape[::-1], np.uint8)
    coded_bytes[:, used] = np.einsum("ijk,j->ki", bits, _BIT_VALUES)
    coded: Table = coded_bytes.view(_VALUE_TYPE)
    return np.asarray((coded >> 1) ^ -(coded & 1), np.uint32)
