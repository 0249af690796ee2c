"""Time and size of a full snapshot's uses on SQLite: commit, compaction, start, backup and its verification.

python -m benchmarks.log_snapshot --entries 6000 --record-bytes 31000
"""

import argparse
import asyncio
import tempfile
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from urllib.request import urlopen

import numpy as np
from aiohttp.test_utils import RawTestServer

from maskvote.cloud.api.backup import BACKUP_FORMAT
from maskvote.cloud.api.recovery import get_backup
from maskvote.consensus.backup import decode_snapshot, encode_snapshot
from maskvote.consensus.chain import create_entry
from maskvote.consensus.part_view import keep_parts
from maskvote.consensus.reader import LogReader
from maskvote.consensus.snapshot import MANIFEST_PART
from maskvote.consensus.storage import LogStorage
from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from maskvote.simulation.deterministic.scheduler import Process, Scheduler, SimulatedClock

PERMANENT_INTERVAL = 100


def time_call(function):
    start_s = time.perf_counter()
    return function(), 1000 * (time.perf_counter() - start_s)


def run_benchmark(directory, entry_count, record_size_bytes):
    store, clock = SqliteStore(directory, 32768), SimulatedClock(Scheduler(0), Process(print), 0, 1)
    host = Host(store, None, clock, clock, lambda kind, fields: None)
    genesis = create_entry(None, 0, b"", {f"part {index}": bytes([index]) for index in range(16)})
    storage = LogStorage(host, *genesis)
    reader = LogReader(storage, keep_parts, lambda record: record[0] == 0, lambda parts, records: {})

    def commit_entry():
        record = bytes([reader.next_index % PERMANENT_INTERVAL]) * record_size_bytes
        changes = reader.complete_changes(record, {})
        entry, parts = create_entry(storage.committed, reader.next_index, record, changes)
        storage.add_parts(parts)
        storage.commit(entry)
        host.flush()
        return any(name.startswith(MANIFEST_PART) for name in changes)

    commits = np.array([time_call(commit_entry) for _ in range(entry_count)])
    for label, is_compacting in (("commit", False), ("commit with a new manifest", True)):
        median_ms, p99_ms = np.percentile(commits[commits[:, 0] == is_compacting, 1], [50, 99])
        print(f"{label}: median {median_ms:.1f} ms, p99 {p99_ms:.1f} ms")
    print(f"{len(storage.links)} entries retained, in a file of {store.path.stat().st_size / 1e6:.0f} MB")
    print(f"start: {time_call(lambda: LogStorage(host, *genesis))[1]:.0f} ms")
    data, duration_ms, gap_ms = asyncio.run(download_backup(storage, clock))
    print(f"backup over HTTP: {duration_ms:.0f} ms; longest pause of the event loop {gap_ms:.0f} ms")
    duration_ms = time_call(lambda: decode_snapshot(BACKUP_FORMAT.decode_body(data, "backup").log))[1]
    print(f"verification of the backup: {duration_ms:.0f} ms")


async def download_backup(storage, clock):
    """Serve the production handler on a local port. Return the file, the time, and the loop's longest
    pause."""
    log = SimpleNamespace(
        get_part=lambda name: b"", export_snapshot=lambda: encode_snapshot(storage, lambda index: False)
    )
    state = SimpleNamespace(learning=None, version=SimpleNamespace(number=0))
    node = SimpleNamespace(
        log=log,
        state=state,
        host=SimpleNamespace(schedule_clock=clock),
        anchor=SimpleNamespace(cluster_id=b""),
    )
    async with RawTestServer(partial(get_backup, node)) as server:
        download = asyncio.create_task(asyncio.to_thread(lambda: urlopen(str(server.make_url("/"))).read()))
        times_s = [time.perf_counter()]
        while not download.done():
            await asyncio.sleep(0.001)
            times_s.append(time.perf_counter())
    return download.result(), 1000 * (times_s[-1] - times_s[0]), 1000 * np.diff(times_s).max()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=6000)
    parser.add_argument("--record-bytes", type=int, default=31_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as state_directory:
        run_benchmark(Path(state_directory), arguments.entries, arguments.record_bytes)
