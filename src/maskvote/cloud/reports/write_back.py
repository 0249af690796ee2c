"""Writes the contact tables in batches (journal/contact-write-back.md).

A contact has 16 bytes, but a sync writes at least two pages of 32 kB, and a checkpoint writes them again.
After a crash, each gateway repeats the contacts of the batches that may not have been stored.
"""

from collections.abc import Callable

from maskvote.runtime.host import Host
from maskvote.runtime.store import RowId

# Each row is written at most once per interval, so the writes per second do not grow with the fleet.
INTERVAL_PER_SENSOR_S = 0.0006
ROWS_PER_STEP = 256


class WriteBackBuffer:
    """The `get`, `put` and `delete` of a Store, for single rows. It writes through unless `can_defer()`."""

    def __init__(self, host: Host, can_defer: Callable[[], bool], count_sensors: Callable[[], int]) -> None:
        self._host, self._can_defer, self._count_sensors = host, can_defer, count_sensors
        self._open_rows: dict[RowId, bytes] = {}
        self._closed_rows: dict[RowId, bytes] = {}  # of the previous batch; the next one to write is last
        self._batch_number, self._is_scheduled = 1, False

    def get_batch_number(self) -> int:
        """Return the open batch's number, or 0 if the store has every row.

        Invariant: the store has all rows of the batches up to that number less 2.
        """
        return self._batch_number if self._open_rows or self._closed_rows else 0

    def get(self, table: str, key: int) -> bytes | None:
        row_id = table, key
        return self._open_rows.get(row_id) or self._closed_rows.get(row_id) or self._host.store.get(*row_id)

    def put(self, table: str, key: int, value: bytes) -> None:
        if self._can_defer():
            self._open_rows[table, key] = value
            self._schedule_batch()
        else:
            self._discard_row((table, key))
            self._host.store.put(table, key, value)

    def delete(self, table: str, start: int, stop: int) -> None:
        for key in range(start, stop):
            self._discard_row((table, key))
        self._host.store.delete(table, start, stop)

    def write_row(self, table: str, key: int) -> None:
        """Pass the row to the store now, if it is buffered."""
        if (value := self._open_rows.get((table, key)) or self._closed_rows.get((table, key))) is not None:
            self._discard_row((table, key))
            self._host.store.put(table, key, value)

    def write_all_rows(self) -> None:
        for row_id in sorted({*self._open_rows, *self._closed_rows}):
            self.write_row(*row_id)

    def _discard_row(self, row_id: RowId) -> None:
        self._open_rows.pop(row_id, None)
        self._closed_rows.pop(row_id, None)

    def _schedule_batch(self) -> None:
        if self._open_rows and not self._is_scheduled:
            self._is_scheduled = True
            self._host.background.call_later(INTERVAL_PER_SENSOR_S * self._count_sensors(), self._close_batch)

    def _close_batch(self) -> None:
        """In the order of the keys, each page is written once."""
        self._closed_rows, self._open_rows = dict(sorted(self._open_rows.items(), reverse=True)), {}
        self._batch_number += 1
        self._write_next_rows()

    def _write_next_rows(self) -> None:
        for _ in range(min(ROWS_PER_STEP, len(self._closed_rows))):
            (table, key), value = self._closed_rows.popitem()
            self._host.store.put(table, key, value)
        self._host.call_after_sync(lambda: None)
        if self._closed_rows:
            self._host.background.call_later(0, self._write_next_rows)
        else:
            self._is_scheduled = False
            self._schedule_batch()
