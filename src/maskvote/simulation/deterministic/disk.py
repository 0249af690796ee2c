"""A Store and SegmentFiles in memory that can lose unsynced writes, roll back, fill up and be damaged."""

import zlib
from collections.abc import Callable

from maskvote.errors import DamagedRowError, StorageError
from maskvote.runtime.store import MAX_KEY, RowId

Tables = dict[str, dict[int, bytes]]
FILE_TABLE = "segment files"  # Snapshots and faults treat the files as its rows.


class DamagedValue(bytes):
    """The value of a row whose checksum no longer matches."""


class SimulatedDisk:
    """`durable` holds what the last sync left; a crash drops the rest, like SQLite's open transaction."""

    def __init__(self) -> None:
        self.durable: Tables = {}
        self.is_full = False
        self.segment_files = SimulatedFiles(self)
        self.on_synced_put: Callable[[str, int, bytes | None, bytes], None] = lambda table, key, old, new: (
            None
        )
        self._unsynced: dict[str, dict[int, bytes | None]] = {}
        self._unsynced_puts: list[tuple[str, int, bytes | None, bytes]] = []

    def get(self, table: str, key: int = 0) -> bytes | None:
        if isinstance(value := self._get_unverified(table, key), DamagedValue):
            raise DamagedRowError(table, key)
        return value

    def _get_unverified(self, table: str, key: int) -> bytes | None:
        changes = self._unsynced.get(table)
        if changes is not None and key in changes:
            return changes[key]
        return self.durable.get(table, {}).get(key)

    def put(self, table: str, key: int, value: bytes) -> None:
        self._unsynced_puts.append((table, key, self._get_unverified(table, key), value))
        self._unsynced.setdefault(table, {})[key] = value

    def scan(self, table: str, start: int = 0, stop: int = MAX_KEY) -> list[tuple[int, bytes]]:
        rows = self._scan_unverified(table, start, stop)
        for key, value in rows:
            if isinstance(value, DamagedValue):
                raise DamagedRowError(table, key)
        return rows

    def _scan_unverified(self, table: str, start: int, stop: int) -> list[tuple[int, bytes]]:
        rows = self.durable.get(table, {}) | self._unsynced.get(table, {})
        return sorted((key, row) for key, row in rows.items() if start <= key < stop and row is not None)

    def delete(self, table: str, start: int = 0, stop: int = MAX_KEY) -> None:
        for key, _ in self._scan_unverified(table, start, stop):
            self._unsynced.setdefault(table, {})[key] = None

    def sync(self) -> None:
        if not self._unsynced:
            return
        if self.is_full:
            raise StorageError("database or disk is full")
        for table, changes in self._unsynced.items():
            rows = self.durable.setdefault(table, {})
            for key, value in changes.items():
                if value is None:
                    rows.pop(key, None)
                else:
                    rows[key] = value
        puts = self._unsynced_puts
        self._unsynced, self._unsynced_puts = {}, []
        for put in puts:
            self.on_synced_put(*put)

    def prepare_syncs(self) -> None:
        """There is no periodic work."""

    def verify_rows(self, start: RowId, max_size_bytes: int) -> tuple[list[RowId], RowId | None]:
        rows = sorted((table, key) for table, values in self.durable.items() for key in values)
        return [
            row for row in rows if row >= start and isinstance(self._get_unverified(*row), DamagedValue)
        ], None

    def damage_row(self, table: str, key: int) -> None:
        """A file has no checksum of the disk's own, so one of its bits flips."""
        value = self.durable[table][key]
        if table == FILE_TABLE:
            flipped = bytearray(value or b"\0")
            flipped[zlib.crc32(value) % len(flipped)] ^= 1
            self.durable[table][key] = bytes(flipped)
        else:
            self.durable[table][key] = DamagedValue(value)

    def drop_unsynced_writes(self) -> None:
        self.segment_files.tear_unsynced_writes()
        self._unsynced, self._unsynced_puts = {}, []

    def take_snapshot(self) -> Tables:
        return {table: dict(rows) for table, rows in self.durable.items()}

    def restore_snapshot(self, snapshot: Tables) -> None:
        self.drop_unsynced_writes()
        self.durable = {table: dict(rows) for table, rows in snapshot.items()}


class SimulatedFiles:
    def __init__(self, disk: SimulatedDisk) -> None:
        self._disk = disk
        self._unsynced: dict[int, bytes] = {}  # by number: the bytes after the durable ones

    def list_numbers(self) -> list[int]:
        return sorted({*self._disk.durable.get(FILE_TABLE, ()), *self._unsynced})

    def append(self, number: int, data: bytes) -> None:
        self._unsynced[number] = self._unsynced.get(number, b"") + data

    def read(self, number: int, offset: int, size_bytes: int, is_cache_bypassed: bool = False) -> bytes:
        data = self._disk.durable.get(FILE_TABLE, {}).get(number, b"") + self._unsynced.get(number, b"")
        return data[offset : offset + size_bytes]

    def sync(self) -> None:
        if self._unsynced and self._disk.is_full:
            raise StorageError("cannot write the segments: no space left on device")
        self._write_tails(lambda data: data)

    def delete(self, number: int) -> None:
        self._unsynced.pop(number, None)
        self._disk.durable.get(FILE_TABLE, {}).pop(number, None)

    def tear_unsynced_writes(self) -> None:
        """Each file has its new size, and only a part of its new bytes."""
        self._write_tails(lambda data: data[: zlib.crc32(data) % (len(data) + 1)].ljust(len(data), b"\0"))

    def _write_tails(self, convert_tail: Callable[[bytes], bytes]) -> None:
        while self._unsynced:
            (number, data), files = self._unsynced.popitem(), self._disk.durable.setdefault(FILE_TABLE, {})
            files[number] = files.get(number, b"") + convert_tail(data)
