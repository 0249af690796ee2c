"""Checksums, scrubbing and migrations of stored rows."""

import os
import random
import shutil
import sqlite3
import sys
from collections import Counter
from contextlib import closing

import pytest

from maskvote.errors import DamagedRowError, StorageError
from maskvote.runtime.commit_marker import COMMIT_NUMBER_MODULUS
from maskvote.runtime.host import SCRUB_INTERVAL_S, Host
from maskvote.runtime.migrations import FORMAT_TABLE, migrate_table
from maskvote.runtime.scrubbing import start_scrubbing
from maskvote.runtime.store import (
    FIRST_ROW,
    SMALL_PAGE_SIZE_BYTES,
    STORE_FILE_NAME,
    SqliteStore,
    find_damaged_rows,
    scan_intact_rows,
)
from tests.runtime.fakes import ManualClock, RecordingTransport

ROWS = [(key, bytes([key, 255])) for key in range(5)]


@pytest.fixture
def store(tmp_path):
    store = SqliteStore(tmp_path)
    for key, value in ROWS:
        store.put("rows", key, value)
    store.sync()
    return store


def execute_script(path, script):
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def reopen_store(store):
    store.close()
    return SqliteStore(store.path.parent)


def create_scrubbed_clock(store, handle_damage):
    clock = ManualClock()
    start_scrubbing(Host(store, RecordingTransport(), clock, clock, lambda *_: None), handle_damage)
    return clock


@pytest.mark.parametrize(
    "change", ["value = x'02fe'", "value = CAST(value AS TEXT)", "value = 7", "checksum = NULL"]
)
def test_damaged_row_is_refused_until_it_is_rewritten(store, change):
    execute_script(store.path, f"UPDATE rows SET {change} WHERE key = 2")
    for read_rows in (lambda: store.get("rows", 2), lambda: store.scan("rows")):
        with pytest.raises(DamagedRowError, match="row 2 of table 'rows'"):
            read_rows()
    assert scan_intact_rows(store, "rows") == (ROWS[:2] + ROWS[3:], [2])
    assert find_damaged_rows(store) == [("rows", 2)]
    store.put("rows", *ROWS[2])
    assert (store.scan("rows"), find_damaged_rows(store)) == (ROWS, [])


def test_row_of_format_2_under_a_damaged_key_is_refused(store):
    execute_script(store.path, "UPDATE rows SET key = 7, key_copy = NULL WHERE key = 4")
    assert find_damaged_rows(store) == [("rows", 7)]


@pytest.mark.parametrize("change", ["key = 6, key_copy = NULL", "key = 6", "key = 7", "key = 123"])
def test_flipped_bit_of_a_key_stops_the_store_before_its_row_seems_absent(store, change):
    execute_script(store.path, f"UPDATE rows SET {change} WHERE key = 4")
    for read_row in (find_damaged_rows, lambda store: store.get("rows", 4), reopen_store):
        with pytest.raises(StorageError, match=r"the key of row 4 .* move the state directory away"):
            read_row(store)


def test_scrubbing_finds_old_and_new_damage_across_batches(store):
    for key in range(8):
        store.put("large", key, bytes(2**19))
    store.sync()
    execute_script(store.path, "UPDATE large SET value = x'00' WHERE key = 7")
    found = []
    clock = create_scrubbed_clock(
        store, lambda table, key: (found.append((table, key)), store.put(table, key, b""))
    )
    clock.advance_time(1)
    assert found == [("large", 7)]
    execute_script(store.path, "UPDATE rows SET value = x'00' WHERE key = 1")
    clock.advance_time(3 * SCRUB_INTERVAL_S)
    assert found == [("large", 7), ("rows", 1)]


@pytest.mark.parametrize("batch_count", [1, 2000, 5000, pytest.param(7000, id="pass_of_350_s"), 40_000])
def test_damage_is_found_within_the_interval_however_long_a_pass_takes(store, batch_count):
    starts_s, ends_s = [], []

    def verify_rows(start, _):
        index = 0 if start == FIRST_ROW else start[1]
        starts_s.extend([clock.get_time_s()] * (index == 0))
        ends_s.extend([clock.get_time_s()] * (index == batch_count - 1))
        return [], ("rows", index + 1) if index + 1 < batch_count else None

    store.verify_rows = verify_rows
    clock = create_scrubbed_clock(store, None)
    clock.advance_time(3 * SCRUB_INTERVAL_S)
    assert (
        0
        < max(end_s - start_s for start_s, end_s in zip(starts_s, ends_s[1:], strict=False))
        <= SCRUB_INTERVAL_S
    )


def test_no_flipped_bit_of_the_file_changes_or_hides_a_row_silently(store):
    store.close()
    content, outcomes, rng = store.path.read_bytes(), Counter(), random.Random(0)
    for offset in (offset for offset, value in enumerate(content) if value):
        store.path.write_bytes(
            content[:offset] + bytes([content[offset] ^ 1 << rng.randrange(8)]) + content[offset + 1 :]
        )
        try:
            with closing(SqliteStore(store.path.parent)) as reopened:
                assert find_damaged_rows(reopened) or reopened.scan("rows") == ROWS
                outcomes["row" if find_damaged_rows(reopened) else "harmless"] += 1
        except StorageError:
            outcomes["file"] += 1
    assert outcomes.keys() == {"row", "file", "harmless"}


def test_page_that_hides_its_last_row_is_refused(store):
    store.close()
    content = bytearray(store.path.read_bytes())
    content[SMALL_PAGE_SIZE_BYTES + 4] ^= 1  # The cell count of the table's page falls from 5 to 4.
    store.path.write_bytes(content)
    with pytest.raises(StorageError, match="move the state directory away"):
        SqliteStore(store.path.parent)


def test_store_of_format_1_gets_checksums(tmp_path):
    execute_script(
        tmp_path / STORE_FILE_NAME,
        'CREATE TABLE "rows" (key INTEGER PRIMARY KEY, value BLOB NOT NULL);'
        "INSERT INTO rows VALUES (3, x'0102'); PRAGMA user_version=1",
    )
    assert reopen_store(SqliteStore(tmp_path)).scan("rows") == [(3, b"\1\2")]


def test_store_of_format_2_keeps_its_rows(store):
    store.close()
    execute_script(store.path, "ALTER TABLE rows DROP COLUMN key_copy; PRAGMA user_version=2")
    store = SqliteStore(store.path.parent)
    store.put("rows", 5, b"new")
    store.sync()
    assert reopen_store(store).scan("rows") == [*ROWS, (5, b"new")]


def copy_with_damaged_wal(store, directory, offset):
    """Copy the files as a kill leaves them. `offset` is that of a flipped byte, or None."""
    shutil.copytree(store.path.parent, directory)
    wal_file = directory / f"{STORE_FILE_NAME}-wal"
    content = bytearray(wal_file.read_bytes())
    if offset is not None:
        content[offset] ^= 1
    wal_file.write_bytes(content)
    return directory


def count_damage_reports(store):
    clock = ManualClock()
    host = Host(store, RecordingTransport(), clock, clock, lambda *_: None)
    start_scrubbing(host, pytest.fail)
    clock.advance_time(2.5 * SCRUB_INTERVAL_S)
    return host.counters["damaged_rows"]


@pytest.mark.parametrize("first_commit_number", [0, COMMIT_NUMBER_MODULUS - 3])
def test_commits_that_a_damaged_wal_loses_are_reported_once(tmp_path, first_commit_number):
    SqliteStore(tmp_path / "live").close()
    execute_script(tmp_path / "live" / STORE_FILE_NAME, f"PRAGMA application_id={first_commit_number}")
    store, rng = SqliteStore(tmp_path / "live"), random.Random(0)
    for key, value in ROWS:
        store.put("rows", key, value)
        store.sync()
    wal_size_bytes = store.path.with_name(f"{STORE_FILE_NAME}-wal").stat().st_size
    for offset in (None, 0, 20, wal_size_bytes - 1, *rng.sample(range(32, wal_size_bytes), 20)):
        with closing(SqliteStore(copy_with_damaged_wal(store, tmp_path / str(offset), offset))) as reopened:
            assert (reopened.scan("rows") == ROWS) == (offset is None)
            assert count_damage_reports(reopened) == (offset is not None)


def test_commit_that_a_crash_tore_before_its_sync_is_no_damage(store, tmp_path_factory):
    marker_file = store.path.with_name(f"{STORE_FILE_NAME}-commit")
    marker = marker_file.read_bytes()
    store.put("rows", 9, b"torn")
    store.sync()
    marker_file.write_bytes(marker)
    reopened = SqliteStore(copy_with_damaged_wal(store, tmp_path_factory.mktemp("torn") / "state", -1))
    assert (reopened.scan("rows"), count_damage_reports(reopened)) == (ROWS, 0)


def test_file_that_a_damaged_wal_partly_reverts_is_refused_at_every_start(store, tmp_path_factory):
    for table in ("other", "rows"):
        store.put(table, 0, b"later")
    store.sync()
    store._execute("PRAGMA wal_checkpoint(PASSIVE)")
    directory = copy_with_damaged_wal(store, tmp_path_factory.mktemp("reverted") / "state", -1)
    for _ in range(2):
        with pytest.raises(StorageError, match="move the state directory away"):
            SqliteStore(directory)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux drops cached pages on request")
def test_scrubbing_finds_damage_that_the_page_cache_hides(store, monkeypatch):
    """The file stands for the cache, so the medium's damage reaches it once its range is dropped."""
    for key in range(6):
        store.put("large", key, bytes(2**19))
    store.put("small", 0, b"cached value")
    store.sync()
    found = []
    clock = create_scrubbed_clock(store, lambda *row: found.append(row))
    clock.advance_time(1)

    def drop_pages(_, offset, size_bytes, advice):
        with store.path.open("r+b") as file:
            index = os.pread(file.fileno(), size_bytes, offset).find(b"cached value")
            if index >= 0 and advice == os.POSIX_FADV_DONTNEED:
                os.pwrite(file.fileno(), b"medium", offset + index)

    monkeypatch.setattr(os, "posix_fadvise", drop_pages)
    store.delete("large")  # SQLite's own cache then keeps the row's page.
    store.sync()
    assert store.get("small") == b"cached value"
    clock.advance_time(SCRUB_INTERVAL_S + 1)
    assert found == [("small", 0)]


def test_migrations_run_once_also_after_a_crash(store):
    migrations = [lambda key, value: value + b"a" if key else None, lambda _, value: value + b"b"]
    migrate_table(store, "rows", migrations[:1])
    store = reopen_store(store)  # This discards the unsynced migration.
    assert store.scan("rows") == ROWS
    for migration_count in (1, 2, 2):
        migrate_table(store, "rows", migrations[:migration_count])
        store.sync()
        store = reopen_store(store)
    assert store.scan("rows") == [(key, value + b"ab") for key, value in ROWS[1:]]
    with pytest.raises(StorageError, match="format 3, which a later release wrote"):
        migrate_table(store, "rows")


def test_damaged_format_number_is_repaired_from_its_copy(store):
    migrations = [lambda _, value: value + b"a"]
    migrate_table(store, "rows", migrations)
    store.sync()
    execute_script(store.path, f"UPDATE {FORMAT_TABLE} SET value = x'31' WHERE key % 2 = 0")
    create_scrubbed_clock(store, pytest.fail).advance_time(1)
    assert find_damaged_rows(store) == []
    execute_script(store.path, f"UPDATE {FORMAT_TABLE} SET value = x'31' WHERE key % 2 = 1")
    migrate_table(store, "rows", migrations)
    assert (store.get("rows", 1), find_damaged_rows(store)) == (ROWS[1][1] + b"a", [])
