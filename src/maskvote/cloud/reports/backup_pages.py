"""The replicated tables as the pages of a backup."""

from collections.abc import Iterator

import msgspec

from maskvote.cloud.reports.service import ReportService
from maskvote.errors import InputError

PAGE_ROW_COUNT = 256


class _Page(msgspec.Struct, frozen=True, array_like=True):
    table: str
    rows: dict[int, bytes]


def export_pages(reports: ReportService) -> tuple[int, Iterator[bytes]]:
    """Return the number of pages, and each one as of when it is taken. That includes all earlier reports."""
    selections = [
        (table, keys[start : start + PAGE_ROW_COUNT])
        for table, keys in ((table, table.list_keys()) for table in reports.tables.values())
        for start in range(0, len(keys), PAGE_ROW_COUNT)
    ]
    pages = (
        _Page(table.name, {key: row for key in keys.tolist() if (row := table.get_row(key))})
        for table, keys in selections
    )
    return len(selections), map(msgspec.msgpack.encode, pages)


def merge_pages(reports: ReportService, pages: list[bytes]) -> Iterator[None]:
    """Merge one row for each step of the iterator. The other cloud nodes then pull the rows."""
    for data in pages:
        try:
            page = msgspec.msgpack.decode(data, type=_Page)
            table = reports.tables[page.table]
        except (msgspec.DecodeError, KeyError, ValueError) as error:
            raise InputError(f"the backup has an invalid page of reports: {error}") from error
        for key, value in page.rows.items():
            table.merge_row(key, value)
            yield
