"""Durable key-value tables with explicit group commit, and a checksum on each row."""

import fcntl
import logging
import os
import sqlite3
import zlib
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Protocol

from maskvote.atomic_files import create_synced_directory
from maskvote.errors import DamagedRowError, StorageError
from maskvote.runtime.commit_marker import COMMIT_NUMBER_MODULUS, CommitMarker, count_commits_between
from maskvote.runtime.page_cache import read_from_medium

STORE_FORMAT = 3  # Format 1 has no checksums, and format 2 no commit number and no copy of each key.
INCONSISTENT_FORMAT = -1  # marks a file that a damaged WAL has partly reverted
# The commit number is SQLite's application_id, which is at this offset of the file.
COMMIT_NUMBER_OFFSET = 68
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
COLUMNS = "key INTEGER PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER, key_copy INTEGER"

RowId = tuple[str, int]  # (table, key)
# A scrubbing pass starts with the positions ("", offset), at which the file is read from the medium again.
FIRST_ROW: RowId = ("", -MAX_KEY - 1)
FIRST_CACHED_ROW: RowId = ("", MAX_KEY)
LOST_COMMITS_ROW: RowId = ("write_ahead_log", 0)  # reported once, for the rows that a damaged WAL has lost

logger = logging.getLogger(__name__)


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

    def prepare_syncs(self) -> None:
        """Do the periodic work now that would otherwise slow one of the next syncs."""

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
    """Verify the whole store at once, as it is cached. runtime/scrubbing.py does so in the background."""
    return store.verify_rows(FIRST_CACHED_ROW, MAX_KEY)[0]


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
        self._commit_number, self._has_unreported_loss = 0, False
        with ExitStack() as resources:
            try:
                create_synced_directory(state_directory)
                lock_descriptor = os.open(state_directory, os.O_RDONLY)
                resources.callback(os.close, lock_descriptor)
                fcntl.flock(lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                # It is closed after the connection, since closing it releases SQLite's POSIX locks.
                self._descriptor = os.open(self.path, os.O_RDONLY | os.O_CREAT, 0o600)
                resources.callback(os.close, self._descriptor)
                self._marker = CommitMarker(state_directory / f"{STORE_FILE_NAME}-commit")
                resources.callback(self._marker.close)
                checkpointed_number = int.from_bytes(os.pread(self._descriptor, 4, COMMIT_NUMBER_OFFSET))
                synced_number = self._marker.read_number()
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
            self._configure_database(page_size_bytes, checkpointed_number, synced_number)
            try:
                os.fsync(lock_descriptor)  # SQLite syncs the entries of its files too, but ignores an error.
            except OSError as error:
                raise self._record_failure(error) from error
            self._resources = resources.pop_all()

    def get(self, table: str, key: int = 0) -> bytes | None:
        rows = self._read_rows(table, "key = ?", (key,))
        return rows[0][1] if rows else None

    def put(self, table: str, key: int, value: bytes) -> None:
        row = (key, value, _compute_checksum(table, key, value), key)
        self._write(f"INSERT OR REPLACE INTO {self._open_table(table)} VALUES (?, ?, ?, ?)", row)

    def scan(self, table: str, start: int = 0, stop: int = MAX_KEY) -> list[tuple[int, bytes]]:
        return self._read_rows(table, "key >= ? AND key < ? ORDER BY key", (start, stop))

    def delete(self, table: str, start: int = 0, stop: int = MAX_KEY) -> None:
        self._write(f"DELETE FROM {self._open_table(table)} WHERE key >= ? AND key < ?", (start, stop))

    def sync(self) -> None:
        if self._connection.in_transaction or self._failure is not None:
            self._commit_transaction()

    def prepare_syncs(self) -> None:
        """Checkpoint and restart the WAL. The next syncs then overwrite it, which changes no metadata."""
        if not self._connection.in_transaction:
            self._execute("PRAGMA wal_checkpoint(PASSIVE)")
            self._execute("BEGIN")
            self._commit_transaction()  # The first commit after a checkpoint also syncs the WAL's header.

    def verify_rows(self, start: RowId, max_size_bytes: int) -> tuple[list[RowId], RowId | None]:
        damaged_rows: list[RowId] = []
        if start < FIRST_CACHED_ROW:
            if self._has_unreported_loss:
                damaged_rows, self._has_unreported_loss = [LOST_COMMITS_ROW], False
            if (offset := self._reload_pages(max(0, start[1]), max_size_bytes)) is not None:
                return damaged_rows, ("", offset)
        for table in (table for table in self._list_tables() if table >= start[0]):
            statement = f"SELECT key, value, checksum, key_copy FROM {self._open_table(table)} WHERE key >= ?"
            first_key = start[1] if table == start[0] else FIRST_ROW[1]
            try:
                with closing(self._connection.execute(f"{statement} ORDER BY key", (first_key,))) as rows:
                    for key, value, checksum, key_copy in rows:
                        if checksum != _compute_checksum(table, key, value):
                            self._refuse_damaged_key(table, key, value, checksum, key_copy)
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

    def _commit_transaction(self) -> None:
        commit_number = (self._commit_number + 1) % COMMIT_NUMBER_MODULUS
        self._execute(f"PRAGMA application_id={commit_number}")
        self._execute("COMMIT")
        self._commit_number = commit_number
        try:
            self._marker.write_number(commit_number)
        except OSError as error:
            raise self._record_failure(error) from error

    def _reload_pages(self, offset: int, size_bytes: int) -> int | None:
        """Replace a range of the page cache with the medium's content, and return the next offset, if any."""
        if offset == 0 and not self._connection.in_transaction:
            self._execute("PRAGMA wal_checkpoint(TRUNCATE)")  # An idle node's rows would stay in the WAL.
        try:
            if len(read_from_medium(self._descriptor, offset, size_bytes)) == size_bytes:
                return offset + size_bytes
        except OSError as error:
            raise self._record_failure(error) from error
        self._execute("PRAGMA shrink_memory")  # SQLite has a cache of its own.
        return None

    def _check_commit_number(self, checkpointed_number: int, synced_number: int | None) -> None:
        """Compare the number after the WAL's replay with those of the file before it, and of the marker."""
        if count_commits_between(self._commit_number, checkpointed_number):
            # The start of the WAL has replaced newer pages, so the rows are those of no single commit.
            self._execute(f"PRAGMA user_version={INCONSISTENT_FORMAT}")
        elif lost_count := count_commits_between(self._commit_number, synced_number or self._commit_number):
            self._has_unreported_loss = True
            logger.error(
                "%s lacks its last %d synced commits: its WAL is damaged or missing, or it is an old copy; "
                "continuing from the earlier state",
                self.path,
                lost_count,
            )

    def _configure_database(
        self, page_size_bytes: int, checkpointed_number: int, synced_number: int | None
    ) -> None:
        self._execute(f"PRAGMA page_size={page_size_bytes}")
        # Some builds overwrite deleted rows by default, which doubles the writes.
        self._execute("PRAGMA secure_delete=OFF")
        self._execute("PRAGMA synchronous=FULL")
        self._execute("PRAGMA fullfsync=ON")  # On macOS, fsync leaves the data in the drive's cache.
        # SQLite keeps the previous mode without an error, and in that mode FULL does not sync the commit.
        if (journal_mode := self._execute("PRAGMA journal_mode=WAL")[0][0]) != "wal":
            raise StorageError(f"{self.path} has journal_mode {journal_mode!r}, expected 'wal'")
        self._commit_number = self._execute("PRAGMA application_id")[0][0] % COMMIT_NUMBER_MODULUS
        self._check_commit_number(checkpointed_number, synced_number)
        # A process killed between a commit's write and its fsync leaves rows that are readable but not
        # durable, and `sync` would not cover them. A checkpoint syncs the WAL first.
        if self._execute("PRAGMA wal_checkpoint(TRUNCATE)")[0][0]:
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
        elif stored_format == INCONSISTENT_FORMAT:
            raise StorageError(f"{self.path} is damaged (its WAL was replayed in part); {DAMAGE_ADVICE}")
        elif stored_format in (1, 2):
            self._add_columns(stored_format)
        elif stored_format != STORE_FORMAT:
            raise StorageError(f"{self.path} has format {stored_format}; this release reads {STORE_FORMAT}")
        # With a damaged "PRIMARY KEY" the schema is still valid, and its table seems empty.
        for table, statement in self._execute("SELECT name, sql FROM sqlite_master"):
            if statement != f'CREATE TABLE "{table}" ({COLUMNS})':
                raise StorageError(f"{self.path} is damaged (the schema of {table!r}); {DAMAGE_ADVICE}")
        # From now on a checkpoint skips the pages of another process's reader, instead of waiting for it.
        self._execute("PRAGMA busy_timeout=0")
        find_damaged_rows(self)  # A damaged key must be found before the first read misses its row.

    def _refuse_damaged_key(
        self, table: str, key: int, value: object, checksum: object, key_copy: object
    ) -> None:
        """Fail if another key explains the checksum: the written row then seems absent.

        A row from before format 3 has no `key_copy`, so each single flipped bit is tried.
        """
        flipped_keys = [key ^ 1 << bit for bit in range(MAX_KEY.bit_length())]
        for written_key in [key_copy] if isinstance(key_copy, int) else flipped_keys:
            if checksum == _compute_checksum(table, written_key, value):
                self._failure = StorageError(
                    f"{self.path} is damaged (the key of row {written_key} of {table!r}); {DAMAGE_ADVICE}"
                )
                raise self._failure

    def _add_columns(self, stored_format: int) -> None:
        """Migrate from format 1 or 2 in one transaction, which also covers user_version."""
        self._connection.create_function("compute_checksum", 3, _compute_checksum)
        self._execute("BEGIN")
        for table in self._list_tables():
            name = self._open_table(table)
            if stored_format == 1:
                self._execute(f"ALTER TABLE {name} ADD COLUMN checksum INTEGER")
                self._execute(f"UPDATE {name} SET checksum = compute_checksum(?, key, value)", (table,))
            self._execute(f"ALTER TABLE {name} ADD COLUMN key_copy INTEGER")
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
