"""Time and size of a full snapshot's uses on SQLite: commit, compaction, start, backup and its verification.

python -m benchmarks.log_snapshot --entries 6000 --record-bytes 31000
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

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
    reader = LogReader(storage, keep_parts, lambda record: record[0] == 0)

    def commit_entry():
        record = bytes([reader.next_index % PERMANENT_INTERVAL]) * record_size_bytes
        changes = reader._complete_changes(record, {})
        entry, parts = create_entry(storage.committed, reader.next_index, record, changes)
        storage.add_parts(parts)
        storage.commit(entry)
        host.flush()
        return MANIFEST_PART in changes

    commits = np.array([time_call(commit_entry) for _ in range(entry_count)])
    for label, is_compacting in (("commit", False), ("commit with a new manifest", True)):
        median_ms, p99_ms = np.percentile(commits[commits[:, 0] == is_compacting, 1], [50, 99])
        print(f"{label}: median {median_ms:.1f} ms, p99 {p99_ms:.1f} ms")
    print(f"{len(storage.links)} entries retained, in a file of {store.path.stat().st_size / 1e6:.0f} MB")
    print(f"start: {time_call(lambda: LogStorage(host, *genesis))[1]:.0f} ms")
    iterator, steps = encode_snapshot(storage, lambda index: False), []
    while (step := time_call(lambda: next(iterator, None)))[0] is not None:
        steps.append(step)
    pieces, durations_ms = zip(*steps, strict=True)
    print(f"backup: {sum(durations_ms):.0f} ms, longest step {max(durations_ms):.1f} ms")
    print(f"verification of the backup: {time_call(lambda: decode_snapshot(b''.join(pieces)))[1]:.0f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=6000)
    parser.add_argument("--record-bytes", type=int, default=31_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as state_directory:
        run_benchmark(Path(state_directory), arguments.entries, arguments.record_bytes)
