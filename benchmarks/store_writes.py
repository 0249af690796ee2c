"""Simulates a scenario, and prints the bytes that cloud node 0 writes, by the tables of each transaction.

    python -m benchmarks.store_writes scenarios/utility.toml

`rows` are the values that the node stores, and `written` what SQLite passes to the kernel for them, including
checkpoints. It needs Linux.
"""

import argparse
import json
import os
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from maskvote.runtime.store import SqliteStore
from maskvote.simulation import run
from maskvote.simulation.cluster import node_process

ROW_COUNT = 12


def read_written_bytes():
    counters = dict(line.split(": ") for line in Path("/proc/thread-self/io").read_text().splitlines())
    return int(counters["wchar"])


class WriteRecorder:
    """Appends a line per transaction, because the simulator ends its processes with SIGKILL."""

    def __init__(self):
        self.file, self.row_bytes, self.written_bytes = None, Counter(), 0

    def install_hooks(self, directory):
        create_agent, put, sync = node_process.NodeAgent.__init__, SqliteStore.put, SqliteStore.sync

        def create_traced_agent(agent, launch, *arguments):
            if launch.name == "cloud-0":
                self.file = (directory / f"{os.getpid()}.writes").open("w", buffering=1)
            create_agent(agent, launch, *arguments)

        def put_row(store, table, key, value):
            self.row_bytes[table] += len(value)
            self.call_counted(put, store, table, key, value)

        def sync_store(store):
            self.call_counted(sync, store)
            if self.written_bytes:
                print(json.dumps([self.row_bytes, self.written_bytes]), file=self.file)
                self.row_bytes, self.written_bytes = Counter(), 0

        node_process.NodeAgent.__init__ = create_traced_agent
        SqliteStore.put, SqliteStore.sync = put_row, sync_store

    def call_counted(self, function, *arguments):
        start_bytes = self.file and read_written_bytes()
        function(*arguments)
        if self.file:
            self.written_bytes += read_written_bytes() - start_bytes


def print_transactions(directory):
    totals = defaultdict(Counter)
    for path in directory.glob("*.writes"):
        for row_bytes, written_bytes in map(json.loads, path.read_text().splitlines()):
            for name in (" ".join(sorted(row_bytes)), "all"):
                totals[name].update(syncs=1, rows=sum(row_bytes.values()), written=written_bytes)
    print("syncs, MB of rows, MB written, tables")
    for name, total in sorted(totals.items(), key=lambda item: -item[1]["written"])[:ROW_COUNT]:
        print(total["syncs"], f"{total['rows'] / 1e6:.1f}", f"{total['written'] / 1e6:.1f}", name)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        WriteRecorder().install_hooks(directory)
        run.run_scenario(options.scenario, output_directory=directory / "run", is_quiet=True)
        print_transactions(directory)


if __name__ == "__main__":
    main()
