"""Labels by batch number (docs/protocol.md, "Labels"). The decoder raises ValueError."""

import hashlib
import struct

import msgspec

from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.keys import CLOUD_NODE_COUNT, SIGNATURE_SIZE_BYTES
from maskvote.protocol.reports import MAX_BATCH_NUMBER, Batch
from maskvote.protocol.varints import PayloadReader, encode_varints

MAX_PAGE_RUN_COUNT = 64
CHECKSUM_SIZE_BYTES = 4


class LabelPage(msgspec.Struct, frozen=True, gc=False):
    """`runs` are 1 to MAX_PAGE_RUN_COUNT pairs (batch count, value), from the batch `first_number` on."""

    cursor: int
    log_index: int
    first_number: int
    runs: tuple[tuple[int, LabelValue], ...]
    has_more: bool = False
    cloud_index: int = 0
    signature: bytes = b""

    @property
    def last_number(self) -> int:
        return self.first_number + sum(count for count, _ in self.runs) - 1


def compute_batch_checksum(batch: Batch) -> bytes:
    """Identify the fields of `batch` that do not depend on the release."""
    declared_range = batch.declared_start_s, batch.declared_end_s
    content = struct.pack(">8I", batch.source, *batch.start, *batch.end, batch.clip_count, *declared_range)
    return hashlib.sha256(content).digest()[:CHECKSUM_SIZE_BYTES]


def get_signed_page_content(
    cluster_id: bytes, sensor_index: int, journal_id: bytes, checksum: bytes, page: LabelPage
) -> bytes:
    """`checksum` is that of the batch `page.last_number`."""
    digest = hashlib.sha256(_encode_content(page)).digest()
    return b"maskvote labels 2" + cluster_id + sensor_index.to_bytes(4) + journal_id + checksum + digest


def encode_label_page(page: LabelPage) -> bytes:
    return _encode_content(page) + page.cloud_index.to_bytes() + page.signature


def decode_label_page(data: bytes) -> LabelPage:
    reader, runs = PayloadReader(data[: -1 - SIGNATURE_SIZE_BYTES]), list[tuple[int, LabelValue]]()
    cursor, log_index = reader.read_varint(), reader.read_varint()
    first_number, has_more = divmod(reader.read_varint(), 2)
    while not reader.is_at_end and len(runs) <= MAX_PAGE_RUN_COUNT:
        count, value = divmod(reader.read_varint(), 4)
        runs.append((count, LabelValue(value)))
    if not 1 <= len(runs) <= MAX_PAGE_RUN_COUNT or not all(count for count, _ in runs):
        raise ValueError(f"a label page needs 1 to {MAX_PAGE_RUN_COUNT} runs, each of at least one batch")
    cloud_index, signature = data[-1 - SIGNATURE_SIZE_BYTES], data[-SIGNATURE_SIZE_BYTES:]
    page = LabelPage(cursor, log_index, first_number, tuple(runs), bool(has_more), cloud_index, signature)
    if cloud_index >= CLOUD_NODE_COUNT or page.last_number > MAX_BATCH_NUMBER:
        raise ValueError(f"a label page's {cloud_index=} or last batch {page.last_number} is out of range")
    return page


def _encode_content(page: LabelPage) -> bytes:
    runs = (4 * count + value for count, value in page.runs)
    return encode_varints(page.cursor, page.log_index, 2 * page.first_number + page.has_more, *runs)
