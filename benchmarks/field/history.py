"""Times dispatch on a running cluster that has years of alarms, commands and labels.

Usage: python -m benchmarks.field.history [--sensors 1000000] [--past-alarms 1000000] [--silences 4]
    [--commands 365000] [--label-rows 10000000] [--alarms 2000] [--gateways 10] [--repeats 9]

The fleet and its reports are those of `scale`. The history is written to the cloud nodes' disks with the
product's encoders. It spans ten years: three commands have closed each of the first past alarms, each sensor
has had `--silences`, and 2% of the sensors have the labels. Each time includes the start of the command.
"""

import argparse
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.field import scale
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.dispatch.actions import Action, ActionKind, ActionTable, Details, Status
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT
from maskvote.cloud.field.alarm_events import AlarmEvent, Cause, append_event, encode_events
from maskvote.cloud.field.alarm_history import EVENT_TABLE
from maskvote.cloud.field.closure_labels import CLOSURE_LABEL_ROW, CLOSURE_LABELS_PART
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.field.views import Alarms
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations
from maskvote.consensus import storage
from maskvote.consensus.chain import create_entry
from maskvote.consensus.genesis import GenesisFile
from maskvote.consensus.snapshot import MANIFEST_PART, RETAINED_ENTRY_COUNT, Manifest
from maskvote.field.night_calendar import DAY_S
from maskvote.field.nights import AlarmState
from maskvote.protocol.entries import CommandRecord, EntryRecord, encode_record
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from maskvote.provisioning import local_cluster
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.shell import PAGE_SIZES_BYTES
from maskvote.runtime.store import SqliteStore

DAY_COUNT, LABELLED_STRIDE, ROWS_PER_IMPORT, ACTIONS_PER_BATCH = 3650, 50, 1_000_000, 30_000
START_S = int(time.time()) - (DAY_COUNT + 120) * DAY_S
STEPS = ((ActionKind.ACKNOWLEDGED, Status.ACKNOWLEDGED), (ActionKind.ASSIGNED, Status.ASSIGNED))
STEPS += ((ActionKind.CLOSED, Status.CLOSED),)
# The next compaction is due with the fourth entry.
UNEXAMINED_ENTRY_COUNT = RETAINED_ENTRY_COUNT + 28


def get_past_alarm(options: argparse.Namespace, index: int) -> tuple[int, int, int]:
    """Return the alarm's sensor, number and start. Consecutive alarms are far apart."""
    number, position = divmod(index, options.sensors)
    return (
        position * 7919 % options.sensors,
        number + 1,
        START_S + index * DAY_COUNT * DAY_S // options.past_alarms,
    )


def store_events(store: SqliteStore, options: argparse.Namespace) -> None:
    migrate_table(store, EVENT_TABLE)
    for position in range(options.sensors):
        events: list[AlarmEvent] = []
        for index in range(position, options.past_alarms, options.sensors):
            time_s = get_past_alarm(options, index)[2]
            append_event(events, AlarmEvent(False, logged_s=time_s, state=AlarmState.LEAK, start_s=time_s))
            append_event(events, AlarmEvent(False, logged_s=time_s + 5 * DAY_S))
        for index in range(options.silences):
            time_s = START_S + (index * 997 + position % 997) * DAY_COUNT * DAY_S // (997 * options.silences)
            append_event(events, AlarmEvent(True, 0, 0, time_s, 0, AlarmState.SILENT, Cause.NO_CONTACT))
            append_event(events, AlarmEvent(True, logged_s=time_s + DAY_S, cause=Cause.REPORTS_RESUMED))
        if events:
            store.put(EVENT_TABLE, position * 7919 % options.sensors, encode_events(events))


def iterate_actions(options: argparse.Namespace) -> Iterator[Action]:
    for index in range(min(options.commands, len(STEPS) * options.past_alarms)):
        sensor, number, time_s = get_past_alarm(options, index // len(STEPS))
        details = Details(
            "dispatcher-1", "Crew North", str(index), f"split clamp at Harbor Street no. {index}"
        )
        key, step = sensor << SENSOR_SHIFT | number, STEPS[index % len(STEPS)]
        yield Action(key, index + 1, time_s + DAY_S, 1, *step, details=details)


def build_history_parts(options: argparse.Namespace) -> dict[str, bytes]:
    table, actions = ActionTable(), list(iterate_actions(options))
    for start in range(0, len(actions), ACTIONS_PER_BATCH):
        table = table.append_actions(actions[start : start + ACTIONS_PER_BATCH])
    closures = table.rows[table.rows["kind"] == ActionKind.CLOSED].repeat(3)
    covered = np.zeros(len(closures), CLOSURE_LABEL_ROW)
    covered["entry"], covered["sensor"] = closures["entry"], closures["key"] >> SENSOR_SHIFT
    covered["start_s"], covered["end_s"] = closures["time_s"] - DAY_S, closures["time_s"]
    covered["number"], covered["value"] = 1, LabelValue.LEAK
    covered["entry"][::3] = covered["number"][::3] = covered["value"][::3] = 0
    parts = table.get_parts() | {CLOSURE_LABELS_PART: covered.tobytes()}
    labelled_count = -(-options.sensors // LABELLED_STRIDE)
    for index, start in enumerate(range(0, options.label_rows, ROWS_PER_IMPORT)):
        weeks, sensors = np.divmod(
            np.arange(start, min(start + ROWS_PER_IMPORT, options.label_rows)), labelled_count
        )
        rows = np.zeros(len(sensors), LABEL_ROW)
        rows["entry"], rows["sensor"], rows["value"] = (
            index + 1,
            sensors * LABELLED_STRIDE,
            LabelValue.NO_LEAK,
        )
        rows["start_s"] = START_S + weeks * (DAY_COUNT * DAY_S * labelled_count // options.label_rows)
        rows["end_s"] = rows["start_s"] + 3600
        parts[f"{LABELS.name}_{index}"] = rows.take(np.argsort(sensors, kind="stable")).tobytes()
    return parts


def store_log(store: SqliteStore, genesis_data: bytes, options: argparse.Namespace) -> None:
    """The IDs are in `Operations`, as release 0.4.0 has stored them, so the first command archives them."""
    genesis, encode = msgspec.msgpack.decode(genesis_data, type=GenesisFile), msgspec.msgpack.encode
    for table in storage.LOG_TABLES:
        migrate_table(store, table)
    entry, stored = create_entry(None, 0, genesis.record, genesis.parts)
    hashes, indexes = {}, {f"{index:032x}": index for index in range(1, options.commands + 1)}
    for command_id, index in indexes.items():
        store.put(storage.ENTRY_TABLE, entry.index, encode(entry))
        hashes[entry.index], parts = entry.hash, {}
        if index == options.commands:
            operations = msgspec.msgpack.decode(genesis.parts[OPERATIONS_PART], type=Operations)
            operations = msgspec.structs.replace(operations, command_indexes=indexes, revocation_index=0)
            start = max(1, index - UNEXAMINED_ENTRY_COUNT)
            manifest = Manifest(
                chain_index=start, examined_index=start, listed={i: hashes[i] for i in range(start)}
            )
            parts = build_history_parts(options) | {
                OPERATIONS_PART: encode(operations),
                MANIFEST_PART: encode(manifest),
            }
        command = CommandRecord(command_id, "dispatcher-1", "assign_alarms", {"alarm_ids": [f"S{index}-1"]})
        entry, changed = create_entry(
            entry, index, encode_record(EntryRecord(START_S, 0, command=command)), parts
        )
        stored |= changed
    store.put(storage.ENTRY_TABLE, entry.index, encode(entry))
    store.put(storage.STATE_TABLE, storage.COMMIT_KEY, encode(entry.index))
    for digest in entry.part_hashes.values():
        store.put(storage.PART_TABLE, storage._get_part_key(digest), stored[digest])


def store_history(cluster: Path, options: argparse.Namespace) -> None:
    scale.store_reports(state_directory := cluster / "nodes/cloud-0/state", options.sensors, options.alarms)
    with closing(SqliteStore(state_directory, PAGE_SIZES_BYTES["cloud"])) as store:
        store_events(store, options)
        store_log(store, next((cluster / "nodes/cloud-0").glob("genesis*")).read_bytes(), options)
        store.sync()
    print(
        f"each cloud node has {sum(p.stat().st_size for p in state_directory.iterdir()) / 1e6:.0f} MB",
        flush=True,
    )
    for index in (1, 2):
        shutil.copytree(state_directory, cluster / f"nodes/cloud-{index}/state")


def measure_cluster(cluster: Path, options: argparse.Namespace) -> dict[str, list[float]]:
    flags, start_s = ("-c", cluster, "--timeout-s", 300), time.perf_counter()
    client = ApiClient(cluster / "operators/admin/operator.toml", 900)
    while client.get_view("alarms", Alarms, {"limit": 1}).leak_count < options.alarms:
        time.sleep(5)
    print(f"all alarms were listed {time.perf_counter() - start_s:.0f} s after the nodes' start", flush=True)
    timings: dict[str, list[float]] = {}
    election_count = scale.count_elections(cluster)
    for _ in range(options.repeats):
        alarm = client.get_view("alarms", Alarms, {"limit": 1, "status": "open"}).alarms[0]
        for name, arguments in {
            "--version": ["--version"],
            "alarms close": [
                "alarms",
                "close",
                alarm.group_id,
                "--outcome",
                "leak",
                "--repaired",
                "now",
                *flags,
            ],
            "sensors show": ["sensors", "show", alarm.sensor_id, *flags],
            "alarms": ["alarms", *flags],
            "alarms --history": ["alarms", "--history", "--limit", 100, *flags],
            "labels status": ["labels", "status", *flags],
            "audit": ["audit", *flags],
        }.items():
            timings.setdefault(name, []).append(scale.time_command(*arguments))
        listed = client.get_view("alarms", Alarms, {"limit": 1}).alarms[0]
        for name, duration_s in scale.time_dashboard(client, listed.alarm_id).items():
            timings.setdefault(name, []).append(duration_s)
        print({name: round(values[-1], 2) for name, values in timings.items()}, flush=True)
    print("elections meanwhile:", scale.count_elections(cluster) - election_count)
    if (closed_count := client.get_view("alarms", Alarms, {"limit": 1}).closed_count) < options.repeats:
        sys.exit(f"closed_count is {closed_count}, expected at least {options.repeats}")
    return timings


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"sensors": 1_000_000, "past-alarms": 1_000_000, "silences": 4, "commands": 365_000}
    for name, default in (
        defaults | {"label-rows": 10**7, "alarms": 2000, "gateways": 10, "repeats": 9}
    ).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        radio = ("--radio-bits-per-second", 6e8, "--radio-seconds-per-hour", 3600)
        cluster = scale.create_cluster(Path(directory), options.sensors, options.gateways, *radio)
        store_history(cluster, options)
        with local_cluster.run_processes(local_cluster.list_node_jobs(cluster), cluster / "run"):
            timings = measure_cluster(cluster, options)
    for name, values in timings.items():
        print(f"{name}: first {values[0]:.2f} s, median {np.median(values):.2f} s, worst {max(values):.2f} s")


if __name__ == "__main__":
    run_benchmark()
