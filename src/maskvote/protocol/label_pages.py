"""Labels by the position of a clip (docs/reference/protocol.md, "Labels"). The decoder raises ValueError."""

import hashlib
import struct
from typing import NamedTuple

import msgspec

from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.keys import CLOUD_NODE_COUNT, SIGNATURE_SIZE_BYTES
from maskvote.protocol.reports import MAX_BATCH_NUMBER, Batch
from maskvote.protocol.varints import PayloadReader, encode_varints

MAX_PAGE_RUN_COUNT = 64
CHECKSUM_SIZE_BYTES = 4


class Boundary(NamedTuple):
    """`value` applies from the clip that is `offset_s` after the first one of the batch `number`."""

    number: int
    offset_s: int
    value: LabelValue = LabelValue.UNKNOWN


class LabelPage(msgspec.Struct, frozen=True, gc=False):
    """It replaces the labels from the first to the last of the ascending `boundaries`.

    The signature covers the checksum of the batch `checked_number`.
    """

    cursor: int
    log_index: int
    checked_number: int
    boundaries: tuple[Boundary, ...]
    has_more: bool = False
    cloud_index: int = 0
    signature: bytes = b""


def compute_batch_checksum(batch: Batch) -> bytes:
    """Identify `batch` by fields that never change."""
    declared_range = batch.declared_start_s, batch.declared_end_s
    content = struct.pack(">8I", batch.source, *batch.start, *batch.end, batch.clip_count, *declared_range)
    return hashlib.sha256(content).digest()[:CHECKSUM_SIZE_BYTES]


def get_signed_page_content(
    cluster_id: bytes, sensor_index: int, journal_id: bytes, checksum: bytes, page: LabelPage
) -> bytes:
    """`checksum` is that of the batch `page.checked_number`."""
    digest = hashlib.sha256(_encode_content(page)).digest()
    return b"maskvote labels 2" + cluster_id + sensor_index.to_bytes(4) + journal_id + checksum + digest


def encode_label_page(page: LabelPage) -> bytes:
    return _encode_content(page) + page.cloud_index.to_bytes() + page.signature


def decode_label_page(data: bytes) -> LabelPage:
    reader, boundaries, number = PayloadReader(data[: -1 - SIGNATURE_SIZE_BYTES]), list[Boundary](), 0
    cursor, log_index = reader.read_varint(), reader.read_varint()
    checked_number, has_more = divmod(reader.read_varint(), 2)
    while not reader.is_at_end and len(boundaries) <= MAX_PAGE_RUN_COUNT:
        batch_count, flags = divmod(reader.read_varint(33), 8)
        number += batch_count
        boundary = Boundary(number, reader.read_varint() if flags & 4 else 0, LabelValue(flags & 3))
        if boundaries and boundary[:2] <= boundaries[-1][:2]:
            raise ValueError(f"{boundary} of a label page does not follow {boundaries[-1]}")
        boundaries.append(boundary)
    if len(boundaries) < 2 or not reader.is_at_end:
        raise ValueError(f"a label page needs 2 to {MAX_PAGE_RUN_COUNT + 1} boundaries")
    cloud_index, signature = data[-1 - SIGNATURE_SIZE_BYTES], data[-SIGNATURE_SIZE_BYTES:]
    if cloud_index >= CLOUD_NODE_COUNT or number > MAX_BATCH_NUMBER:
        raise ValueError(f"a label page's {cloud_index=} or last batch {number} is out of range")
    return LabelPage(
        cursor, log_index, checked_number, tuple(boundaries), bool(has_more), cloud_index, signature
    )


def _encode_content(page: LabelPage) -> bytes:
    values, previous_number = [page.cursor, page.log_index, 2 * page.checked_number + page.has_more], 0
    for number, offset_s, value in page.boundaries:
        values += [8 * (number - previous_number) + 4 * bool(offset_s) + value, *[offset_s] * bool(offset_s)]
        previous_number = number
    return encode_varints(*values)
