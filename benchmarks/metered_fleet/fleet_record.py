"""Loads what the metered fleet has recorded, and a cloud node's log. All times are those of the host."""

import json
import re
from collections import defaultdict
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.metered_fleet.cluster import BITS_PER_SECOND
from benchmarks.metered_fleet.relay import BROADCAST_HOST
from benchmarks.multi_machine.radio_checks import HEADER_BYTES
from benchmarks.multi_machine.run_record import compute_specified_hash, compute_specified_release_hash
from maskvote.consensus.storage import ENTRY_TABLE
from maskvote.protocol.entries import decode_record
from maskvote.runtime.store import SqliteStore, scan_intact_rows

HASH_PREFIX_BYTES = 4  # The C sensor logs no more.
MODEL_KINDS = {"version_accepted": "version", "release_accepted": "release"}
TRACE_LINE_PATTERN = re.compile(r"\d+ +([\d.]+) (\w+)\((.*?)(?: <([\d.]+)>)?")


class Model(NamedTuple):
    """`kind` is "version", "release" or, in the log, "staged_release"."""

    time_s: float
    kind: str
    number: int
    hash_prefix: int


class Airtime(NamedTuple):
    time_s: float
    duration_s: float


@dataclass
class FleetRecord:
    """`accepted` is by sensor, and `gateway_airtimes` by port. A sensor's airtime includes its listening."""

    events: list[dict]
    committed: list[Model]
    accepted: dict[str, list[Model]]
    sensor_airtimes: dict[str, list[Airtime]]
    gateway_airtimes: dict[int, list[Airtime]]

    def list_events(self, kind: str) -> list[dict]:
        return [event for event in self.events if event["kind"] == kind]


def get_hash_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:HASH_PREFIX_BYTES])


def read_committed_models(directory: Path) -> list[Model]:
    offset_s, models = int((directory / "clock_offset").read_text()), []
    with closing(SqliteStore(directory / "cluster/nodes/cloud-0/state")) as store:
        rows = sorted(scan_intact_rows(store, ENTRY_TABLE)[0])
    for _, row in rows:
        entry = decode_record(msgspec.msgpack.decode(row)[3])
        for kind in ("version", "staged_release", "release"):
            if (model := getattr(entry, kind)) is not None:
                digest = (compute_specified_hash if kind == "version" else compute_specified_release_hash)(
                    model
                )
                models.append(Model(entry.time_s - offset_s, kind, model.number, get_hash_prefix(digest)))
    return models


def parse_accepted_model(time_s: float, line: str) -> Model | None:
    """`line` is JSON from a Python sensor, or a name and two integers from a C sensor."""
    if line.startswith("{") and (kind := MODEL_KINDS.get((event := json.loads(line))["message"])):
        return Model(
            time_s, kind, event[f"{kind}_number"], get_hash_prefix(bytes.fromhex(event[f"{kind}_hash"]))
        )
    name, _, values = line.partition(" ")
    return Model(time_s, MODEL_KINDS[name], *map(int, values.split())) if name in MODEL_KINDS else None


def parse_listening(trace: str) -> list[Airtime]:
    """A C sensor listens while it polls the broadcast socket, and a Python sensor while it has one."""
    airtimes, bound_s = [], None
    for match in filter(None, map(TRACE_LINE_PATTERN.fullmatch, trace.splitlines())):
        time_s, call, arguments, duration_s = float(match[1]), *match.groups()[1:]
        if BROADCAST_HOST not in arguments:
            continue
        if call == "poll" and duration_s is not None:
            airtimes.append(Airtime(time_s, float(duration_s)))
        elif call == "bind":
            bound_s = time_s
        elif call == "close":
            airtimes.append(Airtime(bound_s, time_s - bound_s))
    return airtimes


def load_fleet_record(directory: Path) -> FleetRecord:
    events = [json.loads(line) for line in (directory / "events.jsonl").read_text().splitlines()]
    start = next(event for event in events if event["kind"] == "started")
    accepted = {name: [] for name in start["kinds"]}
    for event in events:
        if event["kind"] == "line" and (model := parse_accepted_model(event["time_s"], event["line"])):
            accepted[event["name"]].append(model)
    sensors = {name: parse_listening((directory / f"{name}.trace").read_text()) for name in accepted}
    gateways = defaultdict(list)
    for line in (directory / "datagrams.txt").read_text().splitlines():
        time_s, name, direction, port, size_bytes = line.split()
        airtime = Airtime(float(time_s), 8 * (int(size_bytes) + HEADER_BYTES) / BITS_PER_SECOND)
        if name in sensors and airtime.time_s > start["time_s"]:  # The skipped days precede the start.
            sensors[name].append(airtime)
        if direction == "down":
            gateways[int(port)].append(airtime)
    return FleetRecord(events, read_committed_models(directory), accepted, sensors, gateways)
