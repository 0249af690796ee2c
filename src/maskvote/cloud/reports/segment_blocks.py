"""The format of a segment: a sequence of blocks, each with the admitted reports of one upload.

A block is a checksum, a header, an ENTRY_ROW for each report, and then the entries. An entry is an encoded
AdmittedReport behind a checksum of its own, so that one can be read without its block.
"""

import struct
import zlib
from collections.abc import Iterable, Iterator
from itertools import islice, pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from maskvote.cloud.reports.records import AdmittedReport
from maskvote.protocol.field_messages import Rows
from maskvote.protocol.report_backhaul import MAX_UPLOAD_REPORT_COUNT, compute_report_weight
from maskvote.protocol.reports import Report, is_suspect

MAX_NEW_AGE_S = 600  # of a report at its arrival, by its gateway
# `is_suspect`: one of the report's batches is. `is_new`: no backlog has held it up.
ENTRY_ROW = np.dtype(
    [("sensor", "<u4"), ("size_bytes", "<u2"), ("weight", "u1"), ("is_suspect", "?"), ("is_new", "?")]
)
CHECKSUM_SIZE_BYTES = 4
_HEADER = struct.Struct("<IIi?q")  # the number of rows, the entries' size, the Lane, and `first_sequence`


class Lane(NamedTuple):
    """One gateway's uploads of one kind."""

    gateway: int
    is_urgent: bool = False


NO_LANE = Lane(-1)  # of the reports from a peer, a backup, an earlier release or another block


class Block(NamedTuple):
    """`first_sequence` is the lowest of its reports in the gateway's queue."""

    rows: Rows
    entries: bytes
    lane: Lane = NO_LANE
    first_sequence: int = 0


def build_block(reports: Iterable[tuple[AdmittedReport, Report]], lane: Lane = NO_LANE) -> Block:
    """Each of `reports` has its decoded form."""
    rows, parts, sequences = [], [], []
    for admitted, report in reports:
        forwarded, data = admitted.forwarded, msgspec.msgpack.encode(admitted)
        parts += [zlib.crc32(data, forwarded.sensor).to_bytes(CHECKSUM_SIZE_BYTES), data]
        weight, is_new = compute_report_weight(len(report.batches)), _is_new(admitted)
        size_bytes = CHECKSUM_SIZE_BYTES + len(data)
        rows.append((forwarded.sensor, size_bytes, weight, any(map(is_suspect, report.batches)), is_new))
        sequences.append(forwarded.sequence)
    return Block(np.array(rows, ENTRY_ROW), b"".join(parts), lane, min(sequences, default=0))


def build_blocks(reports: Iterable[AdmittedReport]) -> Iterator[Block]:
    """For reports that come from no upload."""
    pairs = ((admitted, admitted.decode_report()) for admitted in reports)
    while len((block := build_block(islice(pairs, MAX_UPLOAD_REPORT_COUNT))).rows):
        block.rows["is_new"] = False
        yield block


def open_entry(entry: bytes, sensor: int) -> bytes | None:
    """Return the encoded AdmittedReport, or None if `entry` is damaged or is not that sensor's."""
    data = entry[CHECKSUM_SIZE_BYTES:]
    return data if data and zlib.crc32(data, sensor) == int.from_bytes(entry[:CHECKSUM_SIZE_BYTES]) else None


def encode_block(block: Block, salt: int) -> bytes:
    """The checksum starts from the segment's `salt`, so that another history's file of that name fails it."""
    header = _HEADER.pack(len(block.rows), len(block.entries), *block.lane, block.first_sequence)
    content = b"".join([header, block.rows.tobytes(), block.entries])
    return zlib.crc32(content, salt).to_bytes(CHECKSUM_SIZE_BYTES) + content


def get_block_size_bytes(block: Block) -> int:
    return CHECKSUM_SIZE_BYTES + _HEADER.size + block.rows.nbytes + len(block.entries)


def decode_blocks(data: bytes, salt: int) -> Iterator[Block]:
    """Yield the blocks of `data`, and raise ValueError at the first damaged or truncated one."""
    offset, view = 0, memoryview(data)
    while offset < len(data):
        start = offset + CHECKSUM_SIZE_BYTES
        if (rows_start := start + _HEADER.size) > len(data):
            raise ValueError(f"the block at offset {offset} has a truncated header")
        row_count, size_bytes, gateway, is_urgent, first_sequence = _HEADER.unpack_from(data, start)
        stop = (entries_start := rows_start + row_count * ENTRY_ROW.itemsize) + size_bytes
        if stop > len(data) or zlib.crc32(view[start:stop], salt) != int.from_bytes(data[offset:start]):
            raise ValueError(f"the block at offset {offset} has a wrong size or checksum")
        rows = np.frombuffer(data[rows_start:entries_start], ENTRY_ROW)
        yield Block(rows, data[entries_start:stop], Lane(gateway, is_urgent), first_sequence)
        offset = stop


def decode_entries(block: Block) -> Iterator[AdmittedReport]:
    stops = block.rows["size_bytes"].cumsum(dtype=np.int64).tolist()
    for start, stop in pairwise([0, *stops]):
        yield msgspec.msgpack.decode(block.entries[start + CHECKSUM_SIZE_BYTES : stop], type=AdmittedReport)


def _is_new(admitted: AdmittedReport) -> bool:
    return admitted.arrival_s - admitted.forwarded.received_s < MAX_NEW_AGE_S
