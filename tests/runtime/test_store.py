import errno
import os
import shutil
import sqlite3
from contextlib import closing
from functools import partial

import pytest

from maskvote.errors import StorageError
from maskvote.runtime.host import Host
from maskvote.runtime.store import FIRST_ROW, STORE_FILE_NAME, SqliteStore
from tests.runtime.fakes import ManualClock, RecordingTransport


def test_only_synced_writes_survive_a_restart(tmp_path):
    store = SqliteStore(tmp_path)
    for key in range(5):
        store.put("rows", key, bytes([key]))
    store.delete("rows", 1, 3)
    store.sync()
    store.put("rows", 9, b"unsynced")
    assert store.get("rows", 9) == b"unsynced"
    store.close()
    assert SqliteStore(tmp_path).scan("rows") == [(0, b"\0"), (3, b"\3"), (4, b"\4")]


def test_prepared_syncs_overwrite_the_wal_and_commit_no_pending_write(tmp_path):
    store, wal_sizes = SqliteStore(tmp_path), []
    for number in range(6):
        store.prepare_syncs()
        store.put("rows", 0, bytes([number]) * 10_000)
        store.sync()
        wal_sizes.append((tmp_path / f"{STORE_FILE_NAME}-wal").stat().st_size)
    assert len(set(wal_sizes[1:])) == 1
    store.put("rows", 1, b"unsynced")
    store.prepare_syncs()
    store.close()
    assert SqliteStore(tmp_path).scan("rows") == [(0, b"\5" * 10_000)]


def test_second_process_is_refused(tmp_path):
    store = SqliteStore(tmp_path)
    with pytest.raises(StorageError, match="in use"):
        SqliteStore(tmp_path)
    store.close()


def test_later_format_is_refused(tmp_path):
    sqlite3.connect(tmp_path / STORE_FILE_NAME).execute("PRAGMA user_version=4")
    with pytest.raises(StorageError, match="format 4"):
        SqliteStore(tmp_path)


def test_damaged_file_is_named(tmp_path):
    (tmp_path / STORE_FILE_NAME).write_bytes(b"not a database" * 100)
    with pytest.raises(StorageError, match=STORE_FILE_NAME):
        SqliteStore(tmp_path)


def test_full_disk_releases_no_output_then_or_later(tmp_path):
    store, transport, clock = SqliteStore(tmp_path), RecordingTransport(), ManualClock()
    host = Host(store, transport, clock, clock, lambda *_: None)
    store._execute("PRAGMA max_page_count=4")
    store.put("votes", 1, b"small")
    host.send("peer", "acknowledgment")
    with pytest.raises(StorageError, match="full"):
        store.put("votes", 2, bytes(100_000))
    for _ in range(2):
        with pytest.raises(StorageError, match="full"):
            host.flush()
        host.send("peer", "acknowledgment")
    assert transport.sent == []


def test_outputs_follow_the_sync_in_order(tmp_path):
    store, transport, clock = SqliteStore(tmp_path), RecordingTransport(), ManualClock()
    host = Host(store, transport, clock, clock, lambda *_: None)
    reader = sqlite3.connect(tmp_path / STORE_FILE_NAME)
    store.put("votes", 1, b"vote")
    host.send("peer", 1)
    host.call_after_sync(
        lambda: transport.send(["peer"], reader.execute("SELECT value FROM votes").fetchone())
    )
    assert transport.sent == []
    clock.advance_time()
    assert transport.take_messages() == [1, (b"vote",)]


def test_opening_checkpoints_the_log_that_a_killed_process_left(tmp_path):
    """That log may never have been synced, so its rows must not be served from it."""
    live, killed, inspected = (tmp_path / name for name in ("live", "killed", "inspected"))
    store = SqliteStore(live)
    store.put("votes", 1, b"vote")
    store.sync()
    shutil.copytree(live, killed)
    reopened = SqliteStore(killed)
    shutil.copytree(killed, inspected, ignore=shutil.ignore_patterns("*-wal", "*-shm"))
    assert SqliteStore(inspected).get("votes", 1) == reopened.get("votes", 1) == b"vote"


def test_opening_fails_if_a_reader_blocks_the_checkpoint(tmp_path, monkeypatch):
    store = SqliteStore(tmp_path)
    store.put("votes", 1, b"first")
    store.sync()
    reader = sqlite3.connect(tmp_path / STORE_FILE_NAME, isolation_level=None)
    reader.execute("BEGIN")
    reader.execute("SELECT value FROM votes").fetchall()
    store.put("votes", 2, b"second")
    store.sync()
    store.close()
    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, timeout=0))
    with pytest.raises(StorageError, match="cannot checkpoint"):
        SqliteStore(tmp_path)


def test_scrubbing_does_not_wait_for_a_reader(tmp_path, monkeypatch):
    """SQLite would wait for `timeout`, which exceeds that of the test."""
    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, timeout=10**6))
    with closing(SqliteStore(tmp_path)) as store, closing(sqlite3.connect(store.path)) as reader:
        assert store._execute("PRAGMA busy_timeout") == [(0,)]
        store.put("votes", 1, b"first")
        store.sync()
        reader.execute("BEGIN")
        reader.execute("SELECT value FROM votes").fetchall()
        store.put("votes", 2, b"second")
        store.sync()
        assert store.verify_rows(FIRST_ROW, 2**20) == ([], None)


def test_scrubbing_drops_whole_folios_of_the_page_cache(tmp_path, monkeypatch):
    ranges = []
    monkeypatch.setattr(os, "posix_fadvise", lambda _, offset, size, advice: ranges.append((offset, size)))
    with closing(SqliteStore(tmp_path)) as store:
        store.put("rows", 0, bytes(3 * 2**20))
        store.sync()
        row = FIRST_ROW
        while row is not None:
            row = store.verify_rows(row, 2**20)[1]
    assert ranges == [(0, 2**21)] * 2 + [(2**21, 2**21)] * 2


def test_failed_open_releases_the_lock(tmp_path):
    (tmp_path / STORE_FILE_NAME).write_bytes(b"not a database" * 100)
    with pytest.raises(StorageError):
        SqliteStore(tmp_path)
    (tmp_path / STORE_FILE_NAME).unlink()
    assert SqliteStore(tmp_path).get("votes") is None


def test_file_system_without_wal_support_is_refused(tmp_path, monkeypatch):
    """SQLite's `unix-none` layer has no shared memory, like some network file systems."""
    connect = partial(sqlite3.connect, uri=True)
    monkeypatch.setattr(
        sqlite3, "connect", lambda path, **keys: connect(f"file:{path}?vfs=unix-none", **keys)
    )
    with pytest.raises(StorageError, match="has journal_mode 'delete', expected 'wal'"):
        SqliteStore(tmp_path)


def test_commits_ask_the_drive_to_flush_its_cache(tmp_path):
    with closing(SqliteStore(tmp_path)) as store:
        assert [store._execute(f"PRAGMA {name}") for name in ("synchronous", "fullfsync")] == [[(2,)], [(1,)]]


def test_entry_of_each_new_parent_directory_is_synced(tmp_path, monkeypatch):
    synced_inodes, fsync = set(), os.fsync
    monkeypatch.setattr(os, "fsync", lambda file: (synced_inodes.add(os.fstat(file).st_ino), fsync(file)))
    state_directory = tmp_path / "var" / "maskvote" / "state"
    SqliteStore(state_directory).close()
    assert {path.stat().st_ino for path in state_directory.parents[:3]} <= synced_inodes


@pytest.mark.parametrize("is_new", [True, False])
def test_failed_sync_of_the_entry_of_the_wal_stops_the_start(tmp_path, monkeypatch, is_new):
    if not is_new:
        SqliteStore(tmp_path).close()

    def fail_directory_sync(descriptor):
        if os.fstat(descriptor).st_ino == tmp_path.stat().st_ino and any(tmp_path.glob("*-wal")):
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_directory_sync)
        with pytest.raises(StorageError, match="Input/output error"):
            SqliteStore(tmp_path)
    SqliteStore(tmp_path).close()
