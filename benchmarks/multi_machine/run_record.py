"""Loads a run's gathered records into the arrays and lists that the checks read."""

import hashlib
import struct
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain, pairwise
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.multi_machine.event_log import read_event_logs
from benchmarks.multi_machine.injected_faults import CLOCK_UNIT_S
from benchmarks.multi_machine.log_model import parse_index, replay_log
from benchmarks.multi_machine.node_process import FINAL_LOG_SUFFIX
from maskvote.protocol.entries import EntryRecord, decode_record
from maskvote.simulation.history.files import list_history_files, read_records
from maskvote.simulation.history.records import SENSOR_ROW_TYPES, EntryCommitted, SensorBatch
from maskvote.training.plan_radio import RadioSettings

DEFAULT_POLL_PERIODS = 44
MAX_INDEX_GAP = 100
INDEX_FIELDS = {"command_answered": "entry_index", "entry_accepted": "index", "labels_received": "cursor"}
LEDGER_KINDS = ("ledger_lost", "ledger_outdated")


@dataclass
class RunRecord:
    """`final_logs` maps a cloud node to its encoded entries at the end; `entries` is the longest, decoded.

    `committed_records` has, by index, every encoding that any cloud node has held as committed. It supplies
    the `entries` that were compacted, or that a restore discarded: the `discarded_indexes`. All indexes
    are those of `create_index_mapper`.

    `tables` has the sensors' rows, each sensor's in order. Row i of "acknowledgments" was recorded no later
    than `acknowledgment_times_s[i]`, and likewise for "outcomes". `district_gateways` is int[districts, 2];
    it, `sensor_districts`, `gateway_count` and `round_count` are those of the start. `voted_indexes` selects
    the levels that rounds change.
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
    cohort_size: int
    committed_records: dict[int, set[bytes]]
    discarded_indexes: range = range(0)
    radio: RadioSettings = field(default_factory=RadioSettings)
    round_count: float = np.inf
    voted_indexes: np.ndarray | slice = field(default_factory=lambda: slice(None))

    @cached_property
    def states(self):
        return replay_log(self)

    @cached_property
    def sensor_gateways(self):
        """Return int[topologies, sensors, 2]: each sensor's gateways in each topology of the run."""
        states = {(id(state.district_gateways), id(state.sensor_districts)): state for state in self.states}
        count = len(self.sensor_districts)
        return np.stack(
            [state.district_gateways[state.sensor_districts[:count]] for state in states.values()]
        )

    def list_discarded_rounds(self):
        """Return the rounds from the open one of the restored backup to the open one of the lost log."""
        if not (indexes := self.discarded_indexes):
            return []
        first, last = (self.entries[index - 1].version_number for index in (indexes.start, indexes.stop))
        return list(range(first + 1, last + 2))

    def list_upgraded_rounds(self):
        """Return the round that was open when release 0.1, whose records have format 1, was upgraded."""
        return [entry.version_number + 1 for entry in self.entries if entry.format == 1][-1:]

    def get_release_entries(self):
        return {entry.release.number: entry for entry in self.entries if entry.release is not None}

    def list_events(self, name_prefix, kind):
        """Return (log name, event) pairs in the order of time."""
        logs = ((name, events) for name, events in self.events.items() if name.startswith(name_prefix))
        pairs = [(name, event) for name, events in logs for event in events if event["kind"] == kind]
        return sorted(pairs, key=lambda pair: pair[1]["time_s"])

    def get_longest_sleep_s(self, period_s):
        return 12 / 11 * (self.radio.poll_interval_s or DEFAULT_POLL_PERIODS * period_s)

    def group_sensor_events(self, kind):
        events = defaultdict(list)
        for _, event in self.list_events("sensors", kind):
            events[event["sensor_index"]].append(event)
        return events

    def list_liars(self):
        return {parse_index(name) for name, _ in self.list_events("gateway", "lying_started")}

    def list_pauses_s(self):
        """Return, by node, the (start, end) of each time in which its process was stopped."""
        pauses_s = defaultdict(list)
        for _, event in self.list_events("supervisor", "node_paused"):
            pauses_s[event["node"]].append((event["time_s"], event["time_s"] + event["duration_s"]))
        return pauses_s

    def list_faults_s(self):
        """Return, by node, when its faults began, except for wrong clocks.

        A machine's power loss leaves no event, so it is dated by each node's last one before the restart.
        """
        times_s = defaultdict(list)
        for _, fault in self.list_events("supervisor", "fault"):
            if "clock_offsets_s" not in fault:
                times_s[fault["node"]].append(fault["time_s"])
        for _, start in self.list_events("supervisor", "supervisor_started"):
            for name in start["nodes"]:
                events = self.events.get(name, ())
                times_s[name] += [event["time_s"] for event in events if event["time_s"] < start["time_s"]][
                    -1:
                ]
        return times_s

    def list_revocations_s(self):
        """Return, by sensor, the (start, end) of each time from its revocation until a round includes it."""
        spans_s, previous = defaultdict(list), frozenset()
        for state, time_s in zip(self.states, self.list_commit_times_s(), strict=True):
            revoked = state.revoked | state.next_revoked
            for sensor in revoked - previous:
                spans_s[sensor].append((time_s, np.inf))
            for sensor in previous - revoked:
                spans_s[sensor][-1] = spans_s[sensor][-1][0], time_s
            previous = revoked
        return spans_s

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

    def list_commit_times_s(self):
        """Return ascending times by index. An entry without two recorded copies has that of the next."""
        return np.minimum.accumulate(np.r_[0, self.list_second_copy_times_s()[1:]][::-1])[::-1]

    @cached_property
    def clock_offsets_s(self):
        """Return 0 and each offset that a node's wall clock had during the run."""
        faults = (fault for _, fault in self.list_events("supervisor", "fault"))
        return {0, *(offset_s for fault in faults for offset_s in fault.get("clock_offsets_s", {}).values())}

    def estimate_deadline_s(self, entry, committed_s):
        """Return the deadline of the version in `entry`, without its proposer's clock offset.

        The entry's own time shows that error only if no two other clocks agreed.
        """
        if not 0 < committed_s < np.inf:
            return entry.version.deadline_s
        entry_offset_s = CLOCK_UNIT_S * round((entry.time_s - committed_s) / CLOCK_UNIT_S)
        deadlines_s = (entry.version.deadline_s - item for item in {entry_offset_s, *self.clock_offsets_s})
        return min(deadlines_s, key=lambda deadline_s: abs(deadline_s - committed_s))

    def get_version_entries(self):
        return {entry.version.number: entry for entry in self.entries if entry.version is not None}


def has_overlap(spans_s, start_s, end_s):
    return any(first_s <= end_s and start_s <= last_s for first_s, last_s in spans_s)


def compute_specified_release_hash(release):
    publication = release.publication
    header = struct.pack(">IeH", publication.step, publication.threshold, len(release.novelty))
    return hashlib.sha256(header + release.novelty + publication.levels).digest()


def compute_specified_hash(version, has_release_flag=False):
    """Return a version's hash as docs/reference/protocol.md specifies it. Only release 0.1 had the flag."""
    publication, flags = version.publication, has_release_flag + 2 * version.is_training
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


def read_committed_records(directory, final_logs):
    records = defaultdict(set)
    for log in final_logs.values():
        for index, data in log.items():
            if data is not None:
                records[index].add(data)
    for name, path in list_history_files(directory, ".records"):
        for _, event in read_records(path) if name.startswith("cloud-") else ():
            if isinstance(event, EntryCommitted):
                records[event.index].add(event.record)
    return dict(records)


def create_index_mapper(committed_indexes):
    """A restore skips millions of indexes. Return a function that shortens that gap to MAX_INDEX_GAP."""
    indexes = sorted(committed_indexes)
    gaps = [(last, last - first - MAX_INDEX_GAP) for first, last in pairwise(indexes)]
    gaps = [(last, excess) for last, excess in gaps if excess > 0]
    return lambda index: index - sum(excess for last, excess in gaps if index >= last)


def map_event_indexes(events, map_index):
    for event in chain.from_iterable(events.values()):
        if name := INDEX_FIELDS.get(event["kind"]):
            event[name] = map_index(event[name])
        elif event["kind"] == "node_read" and event["view"] == "backup":
            records = event["value"]["records"]
            event["value"]["records"] = {str(map_index(int(key))): value for key, value in records.items()}


def decode_entries(final_log, committed_records):
    """An index that a restore skipped gets an empty entry."""
    entries = []
    for index, stored in enumerate(final_log):
        data = stored or min(committed_records.get(index, ()), default=None)
        entries.append(decode_record(data) if data else EntryRecord(0, entries[-1].version_number, format=0))
    return entries


def find_discarded_indexes(final_log, entries):
    """A run may have one restore after disk loss."""
    for index, entry in enumerate(entries):
        if final_log[index] and entry.command and "restored_version" in entry.command.arguments:
            return range(max(earlier for earlier in range(index) if final_log[earlier]) + 1, index)
    return range(0)


def load_run_record(deployment, directory: Path):
    final_logs = {
        path.stem: msgspec.msgpack.decode(path.read_bytes())
        for path in directory.rglob(f"*{FINAL_LOG_SUFFIX}")
    }
    if not final_logs:
        raise SystemExit(f"{directory} has no *{FINAL_LOG_SUFFIX} file; stop the cloud nodes with SIGTERM")
    committed_records, events = read_committed_records(directory, final_logs), read_event_logs(directory)
    map_index = create_index_mapper(committed_records)
    map_event_indexes(events, map_index)
    committed_records = {map_index(index): records for index, records in committed_records.items()}
    for name, log in final_logs.items():
        records = {map_index(index): data for index, data in log.items()}
        final_logs[name] = list(map(records.get, range(max(records, default=-1) + 1)))
    longest_log = max(final_logs.values(), key=lambda log: len(log) - log.count(None))
    entries = decode_entries(longest_log, committed_records)
    return RunRecord(
        deployment.round_period_s,
        deployment.sensor_districts,
        np.array([district.get_gateways() for district in deployment.topology.districts]),
        len(deployment.topology.gateways),
        final_logs,
        entries,
        events,
        *read_sensor_tables(directory),
        deployment.cohort_size,
        committed_records,
        find_discarded_indexes(longest_log, entries),
        deployment.radio,
        deployment.enrollment.parameters.settings.round_count,
        deployment.enrollment.parameters.settings.voted_indexes,
    )
