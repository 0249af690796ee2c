"""Loads a run's gathered records into the arrays and lists that the checks read."""

import hashlib
import struct
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.multi_machine.event_log import read_event_logs
from benchmarks.multi_machine.node_process import FINAL_LOG_SUFFIX
from maskvote.protocol.entries import EntryRecord, decode_record
from maskvote.simulation.history.files import list_history_files, read_records
from maskvote.simulation.history.records import SENSOR_ROW_TYPES, SensorBatch

LEDGER_KINDS = ("ledger_lost", "ledger_outdated")


@dataclass
class RunRecord:
    """`final_logs` maps a cloud node to its encoded entries at the end; `entries` is the longest, decoded.

    `tables` has the sensors' rows, each sensor's in order. Row i of "acknowledgments" was recorded no later
    than `acknowledgment_times_s[i]`, and likewise for "outcomes". `district_gateways` is int[districts, 2].
    """

    period_s: float
    sensor_districts: np.ndarray
    district_gateways: np.ndarray
    gateway_count: int
    final_logs: dict[str, list[bytes | None]]
    entries: list[EntryRecord]
    events: dict[str, list[dict]]
    tables: dict[str, np.ndarray]
    acknowledgment_times_s: np.ndarray
    outcome_times_s: np.ndarray

    def list_events(self, name_prefix, kind):
        """Return (log name, event) pairs in the order of time."""
        logs = ((name, events) for name, events in self.events.items() if name.startswith(name_prefix))
        pairs = [(name, event) for name, events in logs for event in events if event["kind"] == kind]
        return sorted(pairs, key=lambda pair: pair[1]["time_s"])

    def list_second_copy_times_s(self):
        """Return, by index, when a second cloud node had synced one entry there, or infinity."""
        accepted_s = defaultdict(dict)
        for name, event in self.list_events("cloud", "entry_accepted"):
            accepted_s[event["index"], event["hash"]].setdefault(name, event["time_s"])
        times_s = np.full(len(self.entries), np.inf)
        for (index, _), nodes in accepted_s.items():
            if len(nodes) >= 2 and index < len(times_s):
                times_s[index] = min(times_s[index], sorted(nodes.values())[1])
        return times_s

    def get_version_entries(self):
        return {entry.version.number: entry for entry in self.entries if entry.version is not None}


def compute_specified_hash(version):
    """Return a version's hash as docs/protocol.md specifies it."""
    publication, flags = version.publication, 2 * version.is_training
    header = struct.pack(">IeB", publication.step, publication.threshold, flags)
    return hashlib.sha256(header + publication.levels).digest()


def read_sensor_tables(directory):
    parts, times_s = defaultdict(bytearray), {"acknowledgments": [np.zeros(0)], "outcomes": [np.zeros(0)]}
    for name, path in list_history_files(directory, ".records"):
        for _, batch in read_records(path) if name.startswith("sensors-") else ():
            if isinstance(batch, SensorBatch):
                for table, rows in batch.tables.items():
                    parts[table] += rows
                for table, arrays in times_s.items():
                    row_count = len(batch.tables.get(table, b"")) // SENSOR_ROW_TYPES[table].itemsize
                    arrays.append(np.full(row_count, batch.time_s))
    tables = {table: np.frombuffer(parts[table], row_type) for table, row_type in SENSOR_ROW_TYPES.items()}
    return tables, *map(np.concatenate, times_s.values())


def load_run_record(deployment, directory: Path):
    final_logs = {
        path.stem: msgspec.msgpack.decode(path.read_bytes())
        for path in directory.rglob(f"*{FINAL_LOG_SUFFIX}")
    }
    if not final_logs:
        raise SystemExit(f"{directory} has no *{FINAL_LOG_SUFFIX} file; stop the cloud nodes with SIGTERM")
    longest_log = max(final_logs.values(), key=lambda log: len(log) - log.count(None))
    return RunRecord(
        deployment.round_period_s,
        deployment.sensor_districts,
        np.array([district.get_gateways() for district in deployment.topology.districts]),
        len(deployment.topology.gateways),
        final_logs,
        [decode_record(entry) for entry in longest_log],
        read_event_logs(directory),
        *read_sensor_tables(directory),
    )
