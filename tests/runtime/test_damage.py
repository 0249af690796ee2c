"""Checksums, scrubbing and migrations of stored rows."""

import random
import sqlite3
from collections import Counter
from contextlib import closing

import pytest

from maskvote.errors import DamagedRowError, StorageError
from maskvote.runtime.host import SCRUB_INTERVAL_S, Host
from maskvote.runtime.migrations import FORMAT_TABLE, migrate_table
from maskvote.runtime.scrubbing import start_scrubbing
from maskvote.runtime.store import (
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


def test_row_under_a_damaged_key_is_refused(store):
    execute_script(store.path, "UPDATE rows SET key = 7 WHERE key = 4")
    assert find_damaged_rows(store) == [("rows", 7)]


def test_flipped_bit_of_a_key_stops_the_store_before_its_row_seems_absent(store):
    execute_script(store.path, "UPDATE rows SET key = 6 WHERE key = 4")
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
