"""Durable key-value tables with explicit group commit, and a checksum on each row."""

import fcntl
import os
import sqlite3
import zlib
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Protocol

from maskvote.atomic_files import create_synced_directory, sync_path
from maskvote.errors import DamagedRowError, StorageError

STORE_FORMAT = 2  # Format 1 has no checksums.
STORE_FILE_NAME = "node.sqlite3"
MAX_KEY = 2**63 - 1
SMALL_PAGE_SIZE_BYTES = 4096
# A sync that extends the WAL also syncs its metadata, and takes 1.4 times the CPU (journal/gateway-cpu.md).
SMALL_WAL_PAGE_COUNT = 128
# At full size a cloud node's staged part exceeds this and a round's entry does not, so the checkpoint comes
# before the deadline (journal/serving-performance.md).
LARGE_WAL_PAGE_COUNT = 80
ROW_COST_BYTES = 2048  # Reading a row takes about as long as checksumming this much.
SQLITE_ERRORS = (sqlite3.Error, UnicodeDecodeError)  # An error's message can quote a damaged schema.
DAMAGE_ADVICE = "move the state directory away and restart, to copy the state from the other nodes"
COLUMNS = "key INTEGER PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER"

RowId = tuple[str, int]  # (table, key)
FIRST_ROW: RowId = ("", -MAX_KEY - 1)


class Store(Protocol):
    """Tables of bytes under integer keys. Writes are readable at once, and durable together after `sync`.

    `get` and `scan` raise DamagedRowError at the first row that is not as it was written.
    """

    def get(self, table: str, key: int = 0) -> bytes | None: ...

    def put(self, table: str, key: int, value: bytes) -> None: ...

    def scan(self, table: str, start: int = 0, stop: int = MAX_KEY) -> list[tuple[int, bytes]]:
        """Return the rows with start <= key < stop, in key order."""

    def delete(self, table: str, start: int = 0, stop: int = MAX_KEY) -> None:
        """Delete the rows with start <= key < stop."""

    def sync(self) -> None: ...

    def verify_rows(self, start: RowId, max_size_bytes: int) -> tuple[list[RowId], RowId | None]:
        """Return the damaged rows among about `max_size_bytes` from `start`, and the next row, if any."""


def scan_intact_rows(
    store: Store, table: str, start: int = 0, stop: int = MAX_KEY
) -> tuple[list[tuple[int, bytes]], list[int]]:
    """Return the intact rows with start <= key < stop, and the keys of the damaged ones."""
    rows, damaged_keys, ranges = [], [], [(start, stop)]
    while ranges:
        start, stop = ranges.pop()
        try:
            rows += store.scan(table, start, stop)
        except DamagedRowError as error:
            if not start <= error.key < stop:  # A damaged key has broken the table's order.
                raise
            damaged_keys.append(error.key)
            ranges += [(error.key + 1, stop), (start, error.key)]
    return rows, damaged_keys


def find_damaged_rows(store: Store) -> list[RowId]:
    """Verify the whole store at once. runtime/scrubbing.py does so in the background."""
    return store.verify_rows(FIRST_ROW, MAX_KEY)[0]


def _compute_checksum(table: str, key: int, value: object) -> int:
    """Return a CRC-32 that also covers the row's position, or -1 if damage has changed the value's type."""
    if not isinstance(value, bytes | bytearray | memoryview):
        return -1
    return zlib.crc32(value, zlib.crc32(f"{table} {key}".encode()))


class SqliteStore:
    """A Store in one SQLite file (WAL, synchronous=FULL).

    A failure raises StorageError, and so does every later call: SQLite may have rolled back writes that the
    node still has in memory, so a later successful sync would acknowledge them falsely.
    """

    def __init__(self, state_directory: Path, page_size_bytes: int = SMALL_PAGE_SIZE_BYTES) -> None:
        self.path = state_directory / STORE_FILE_NAME
        self._tables: set[str] = set()
        self._failure: StorageError | None = None
        with ExitStack() as resources:
            try:
                create_synced_directory(state_directory)
                sync_path(state_directory.parent)  # SQLite syncs only the directory of its files.
                lock_descriptor = os.open(state_directory, os.O_RDONLY)
                resources.callback(os.close, lock_descriptor)
                fcntl.flock(lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self.path.touch(mode=0o600)
                self._connection = sqlite3.connect(self.path, isolation_level=None)
                resources.callback(self._connection.close)
                # Damage can change a blob's type to text, which then is not UTF-8.
                self._connection.text_factory = lambda data: data.decode(errors="replace")
            except BlockingIOError as error:
                raise StorageError(
                    f"state directory {state_directory} is in use by another process"
                ) from error
            except (OSError, sqlite3.Error) as error:
                raise StorageError(f"cannot open {self.path}: {error}") from error
            self._configure_database(page_size_bytes)
            self._resources = resources.pop_all()

    def get(self, table: str, key: int = 0) -> bytes | None:
        rows = self._read_rows(table, "key = ?", (key,))
        return rows[0][1] if rows else None

    def put(self, table: str, key: int, value: bytes) -> None:
        row = (key, value, _compute_checksum(table, key, value))
        self._write(f"INSERT OR REPLACE INTO {self._open_table(table)} VALUES (?, ?, ?)", row)

    def scan(self, table: str, start: int = 0, stop: int = MAX_KEY) -> list[tuple[int, bytes]]:
        return self._read_rows(table, "key >= ? AND key < ? ORDER BY key", (start, stop))

    def delete(self, table: str, start: int = 0, stop: int = MAX_KEY) -> None:
        self._write(f"DELETE FROM {self._open_table(table)} WHERE key >= ? AND key < ?", (start, stop))

    def sync(self) -> None:
        if self._connection.in_transaction or self._failure is not None:
            self._execute("COMMIT")

    def verify_rows(self, start: RowId, max_size_bytes: int) -> tuple[list[RowId], RowId | None]:
        damaged_rows: list[RowId] = []
        for table in (table for table in self._list_tables() if table >= start[0]):
            statement = f"SELECT key, value, checksum FROM {self._open_table(table)} WHERE key >= ?"
            first_key = start[1] if table == start[0] else FIRST_ROW[1]
            try:
                with closing(self._connection.execute(f"{statement} ORDER BY key", (first_key,))) as rows:
                    for key, value, checksum in rows:
                        if checksum != _compute_checksum(table, key, value):
                            self._refuse_damaged_key(table, key, value, checksum)
                            damaged_rows.append((table, key))
                        elif max_size_bytes <= 0:
                            return damaged_rows, (table, key)
                        else:
                            max_size_bytes -= ROW_COST_BYTES + len(value)
            except SQLITE_ERRORS as error:
                raise self._record_failure(error) from error
        return damaged_rows, None

    def close(self) -> None:
        """Close the file and discard the writes since the last `sync`."""
        self._resources.close()

    def _configure_database(self, page_size_bytes: int) -> None:
        self._execute(f"PRAGMA page_size={page_size_bytes}")
        # Some builds overwrite deleted rows by default, which doubles the writes.
        self._execute("PRAGMA secure_delete=OFF")
        self._execute("PRAGMA synchronous=FULL")
        self._execute("PRAGMA fullfsync=ON")  # On macOS, fsync leaves the data in the drive's cache.
        # SQLite keeps the previous mode without an error, and in that mode FULL does not sync the commit.
        if (journal_mode := self._execute("PRAGMA journal_mode=WAL")[0][0]) != "wal":
            raise StorageError(f"{self.path} has journal_mode {journal_mode!r}, expected 'wal'")
        # A process killed between a commit's write and its fsync leaves rows that are readable but not
        # durable, and `sync` would not cover them. A checkpoint syncs the WAL first.
        if self._execute("PRAGMA wal_checkpoint(FULL)")[0][0]:
            raise StorageError(f"cannot checkpoint {self.path}: another connection holds a lock")
        is_small = page_size_bytes <= SMALL_PAGE_SIZE_BYTES
        self._execute(
            f"PRAGMA wal_autocheckpoint={SMALL_WAL_PAGE_COUNT if is_small else LARGE_WAL_PAGE_COUNT}"
        )
        # Checksums cannot show a row that a damaged page header hides.
        if (result := self._execute("PRAGMA quick_check(1)")[0][0]) != "ok":
            raise StorageError(f"{self.path} is damaged ({result.splitlines()[-1]}); {DAMAGE_ADVICE}")
        stored_format = self._execute("PRAGMA user_version")[0][0]
        if stored_format == 0:
            self._execute(f"PRAGMA user_version={STORE_FORMAT}")
        elif stored_format == 1:
            self._add_checksums()
        elif stored_format != STORE_FORMAT:
            raise StorageError(f"{self.path} has format {stored_format}; this release reads {STORE_FORMAT}")
        # With a damaged "PRIMARY KEY" the schema is still valid, and its table seems empty.
        for table, statement in self._execute("SELECT name, sql FROM sqlite_master"):
            if statement != f'CREATE TABLE "{table}" ({COLUMNS})':
                raise StorageError(f"{self.path} is damaged (the schema of {table!r}); {DAMAGE_ADVICE}")
        find_damaged_rows(self)  # A damaged key must be found before the first read misses its row.

    def _refuse_damaged_key(self, table: str, key: int, value: object, checksum: object) -> None:
        """Fail if a flipped bit of `key` explains the checksum: the written row then seems absent."""
        for written_key in (key ^ 1 << bit for bit in range(MAX_KEY.bit_length())):
            if checksum == _compute_checksum(table, written_key, value):
                self._failure = StorageError(
                    f"{self.path} is damaged (the key of row {written_key} of {table!r}); {DAMAGE_ADVICE}"
                )
                raise self._failure

    def _add_checksums(self) -> None:
        """Migrate from format 1 in one transaction, which also covers user_version."""
        self._connection.create_function("compute_checksum", 3, _compute_checksum)
        self._execute("BEGIN")
        for table in self._list_tables():
            name = self._open_table(table)
            self._execute(f"ALTER TABLE {name} ADD COLUMN checksum INTEGER")
            self._execute(f"UPDATE {name} SET checksum = compute_checksum(?, key, value)", (table,))
        self._execute(f"PRAGMA user_version={STORE_FORMAT}")
        self._execute("COMMIT")

    def _list_tables(self) -> list[str]:
        rows = self._execute("SELECT CAST(name AS TEXT) FROM sqlite_master WHERE type = 'table' ORDER BY 1")
        return [name for (name,) in rows if not name.startswith("sqlite_")]

    def _read_rows(self, table: str, condition: str, parameters: Sequence[int]) -> list[tuple[int, bytes]]:
        statement = f"SELECT key, value, checksum FROM {self._open_table(table)} WHERE {condition}"
        rows = []
        for key, value, checksum in self._execute(statement, parameters):
            if checksum != _compute_checksum(table, key, value):
                raise DamagedRowError(table, key)
            rows.append((key, value))
        return rows

    def _open_table(self, table: str) -> str:
        if table not in self._tables:
            if not table.isidentifier():
                raise ValueError(f"table name {table!r} is not an identifier")
            self._execute(f'CREATE TABLE IF NOT EXISTS "{table}" ({COLUMNS})')
            self._tables.add(table)
        return f'"{table}"'

    def _write(self, statement: str, parameters: Sequence[object]) -> None:
        if not self._connection.in_transaction:
            self._execute("BEGIN")
        self._execute(statement, parameters)

    def _execute(self, statement: str, parameters: Sequence[object] = ()) -> list[Any]:
        if self._failure is not None:
            raise self._failure
        try:
            return self._connection.execute(statement, parameters).fetchall()
        except SQLITE_ERRORS as error:
            raise self._record_failure(error) from error

    def _record_failure(self, error: Exception) -> StorageError:
        is_damaged = type(error) in (sqlite3.DatabaseError, UnicodeDecodeError)
        advice = f"; {DAMAGE_ADVICE}" if is_damaged else ""
        self._failure = StorageError(f"cannot use {self.path}: {error}{advice}")
        return self._failure
