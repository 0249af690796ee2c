"""The replicated tables and the gateways' cursors as the pages of a backup."""

import hashlib
from collections.abc import Iterator

import msgspec
import numpy as np

from maskvote.cloud.reports import record_codec
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.records import decode_admitted_reports
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.reports.uploads import CURSOR_TABLE
from maskvote.cloud.state.commands import MAX_GATEWAY_COUNT
from maskvote.errors import InputError, StalledError
from maskvote.protocol.report_backhaul import QueueCursor
from maskvote.protocol.reports import MAX_BATCH_CLIP_COUNT, MAX_BATCH_NUMBER

PAGE_ROW_COUNT = 256
# A record's columns have 32 bits, and its readers rely on the narrower ranges of a report.
_MAX_MINUTE = 2**32 // 60
_BATCH_COLUMN_RANGES = {
    record_codec.NUMBER: (0, MAX_BATCH_NUMBER),
    record_codec.CLIP_COUNT: (1, MAX_BATCH_CLIP_COUNT),
    record_codec.SCORE_BIN: (0, 255),
    record_codec.POSITIVE_COUNT: (0, MAX_BATCH_CLIP_COUNT),
    record_codec.CLOCK_MINUTES: (0, _MAX_MINUTE),
    record_codec.TIME: (0, _MAX_MINUTE),
}
_BATCH_COLUMNS = list(_BATCH_COLUMN_RANGES)
_BATCH_MINIMUMS, _BATCH_MAXIMUMS = np.array(list(_BATCH_COLUMN_RANGES.values()), np.uint32).T


class Page(msgspec.Struct, frozen=True, array_like=True):
    table: str
    rows: dict[int, bytes]


def export_pages(reports: ReportService) -> tuple[int, Iterator[bytes]]:
    """Return the number of pages, and each one as of when it is taken. That includes all earlier reports.

    The cursors are read first and stored last, so the rows of every report before them precede them.
    The iterator raises StalledError before its last page if the others may lack a damaged row.
    """
    cursors = {
        gateway: msgspec.msgpack.encode(cursor) for gateway, cursor in reports.export_cursors().items()
    }
    loss_count = _count_losses(reports)
    selections = [
        (table, keys[start : start + PAGE_ROW_COUNT])
        for table, keys in ((table, table.list_exported_keys()) for table in reports.tables.values())
        for start in range(0, len(keys), PAGE_ROW_COUNT)
    ]

    def iterate_pages() -> Iterator[Page]:
        for table, keys in selections:
            yield Page(table.name, {key: row for key in keys.tolist() if (row := table.export_row(key))})
        if damaged_count := _count_losses(reports) - loss_count:
            raise StalledError(f"{damaged_count} rows were damaged, and are being copied from the peers")
        yield Page(CURSOR_TABLE, cursors)

    return len(selections) + 1, map(msgspec.msgpack.encode, iterate_pages())


def _count_losses(reports: ReportService) -> int:
    return sum(table.loss_count for table in reports.tables.values())


def extend_pages_hash(previous_hash: bytes, page: bytes) -> bytes:
    """Return the hash that identifies the pages up to `page`. That of no pages is empty."""
    return hashlib.sha256(previous_hash + page).digest()


def decode_page(data: bytes) -> Page:
    try:
        page = msgspec.msgpack.decode(data, type=Page)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InputError(f"the backup has an invalid page of reports: {error}") from error
    max_row_count = MAX_GATEWAY_COUNT if page.table == CURSOR_TABLE else PAGE_ROW_COUNT
    if len(page.rows) > max_row_count:
        raise InputError(f"a page of the backup has {len(page.rows)} rows; the limit is {max_row_count}")
    return page


def decode_cursors(page: Page) -> dict[int, QueueCursor]:
    return {gateway: msgspec.msgpack.decode(row, type=QueueCursor) for gateway, row in page.rows.items()}


def validate_records(page: Page) -> None:
    """Raise InputError unless each row of this page of RECORD_TABLE decodes. It may run in a worker."""
    for key, row in page.rows.items():
        try:
            _require_key_and_row(key, row)
            _validate_record(row)
        except ValueError as error:
            raise _create_row_error(page, key, error) from error


def validate_rows(reports: ReportService, page: Page) -> Iterator[None]:
    """Like `validate_records` for a page of any other table, with one row for each step of the iterator."""
    assert page.table != RECORD_TABLE
    if page.table != CURSOR_TABLE and page.table not in reports.tables:
        raise InputError(f"the backup has a page of the unknown table {page.table[:100]!r}")
    for key, row in page.rows.items():
        try:
            _require_key_and_row(key, row)
            if page.table != CURSOR_TABLE:
                reports.tables[page.table].validate_row(row)
            elif key < MAX_GATEWAY_COUNT:
                decode_cursors(Page(CURSOR_TABLE, {key: row}))
            else:
                raise ValueError(f"expected a gateway index below {MAX_GATEWAY_COUNT}")
        except Exception as error:  # A merge function expects rows of its own, and may fail in any way.
            raise _create_row_error(page, key, error) from error
        yield


def _validate_record(row: bytes) -> None:
    record_codec.validate_prefix(row)
    tables, deferred_reports = record_codec.decode_tables(row)
    for batches in filter(len, (tables.batches, tables.previous)):
        values = batches[:, _BATCH_COLUMNS]
        if ((values < _BATCH_MINIMUMS) | (values > _BATCH_MAXIMUMS)).any():
            raise ValueError("a batch's number, count, score or time is out of range")
    for anchors in filter(len, (tables.arrivals, tables.tokens)):
        if anchors[:, record_codec.TIME].max() > _MAX_MINUTE:
            raise ValueError("the time of an arrival or token is out of range")
    for admitted in decode_admitted_reports(deferred_reports) if deferred_reports else ():
        admitted.decode_report()  # One whose merge fails stays deferred, and must not prevent the restore.


def _require_key_and_row(key: int, row: bytes) -> None:
    if key < 0 or not row:
        raise ValueError("its key is negative, or it is empty")


def _create_row_error(page: Page, key: int, error: Exception) -> InputError:
    return InputError(f"the backup is damaged: row {key} of table {page.table!r} is invalid: {error}")
