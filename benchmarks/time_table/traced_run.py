"""Loads a traced run, and gives each request and frame its message kind."""

import json
from pathlib import Path

import numpy as np

from benchmarks.time_table import tracing
from benchmarks.time_table.tracing import Method
from maskvote.protocol.keys import parse_node_name
from maskvote.simulation.history.loading import load_history
from maskvote.simulation.history.records import HEADER_SIZE_BYTES
from maskvote.simulation.radio.transceiver import CARRIER_SENSE_BITS, PREAMBLE_TIMEOUT_BITS, TURNAROUND_BITS
from maskvote.simulation.scenario_file import read_scenario

RUN_DIRECTORY_NAME, TRACE_DIRECTORY_NAME = "run", "trace"
# A request has the first kind that applies. Only frames can be handshakes.
KINDS = (
    "Votes",
    "Reports and other queries",
    "Failed fetches",
    "Release by unicast",
    "Review inputs, with a version",
    "Versions",
    "Labels",
    "First polls",
    "Polls at the standby",
    "Idle polls",
    "Handshakes",
)
TIME_KEY_BITS = 40  # for milliseconds


def find_first_times_s(sensors: np.ndarray, times_s: np.ndarray, sensor_count: int) -> np.ndarray:
    """Return float[sensor_count], which is infinite for a sensor without a row."""
    first_s = np.full(sensor_count, np.inf)
    np.minimum.at(first_s, sensors, times_s)
    return first_s


def select_interval(rows: np.ndarray, start_s: float, end_s: float) -> np.ndarray:
    return (rows["time_s"] >= start_s) & (rows["time_s"] < end_s)


class TracedRun:
    """`requests` are sorted by sensor and time. District i has gateway i as its primary."""

    def __init__(self, directory: Path) -> None:
        run_directory, trace_directory = directory / RUN_DIRECTORY_NAME, directory / TRACE_DIRECTORY_NAME
        self.summary = json.loads((run_directory / "summary.json").read_text())
        self.radio = read_scenario(run_directory / "resolved-scenario.toml", None).radio
        self.history = load_history(run_directory / "history")
        self.wall = json.loads((trace_directory / tracing.WALL_FILE_NAME).read_text())
        with np.load(trace_directory / tracing.FLEET_FILE_NAME) as fleet:
            self.periods, self.districts = fleet["periods"], fleet["sensor_districts"]
            self.is_honest = ~fleet["is_attacker"]
        self.sensor_count, self.district_sizes = len(self.districts), np.bincount(self.districts)
        nodes = {parse_node_name(fault["node"]) for fault in self.summary["faults"]}
        self.has_fault = np.array([("gateway", index) in nodes for index in range(len(self.district_sizes))])
        self.steps = tracing.load_rows_by_worker(trace_directory, "steps")
        self.frames, requests, self.misses = (
            np.frombuffer(
                b"".join(tracing.load_rows_by_worker(trace_directory, name)), tracing.ROW_TYPES[name]
            )
            for name in ("frames", "requests", "misses")
        )
        self.requests = requests[np.lexsort((requests["time_s"], requests["sensor"]))]
        self.is_contact = self.requests["is_answered"] & (self.requests["method"] == Method.FETCH)
        self.request_kinds = self._classify_requests()
        self.frame_kinds = self._classify_frames()
        self.listening = self.history.tables["listening"]
        carrier_bits = CARRIER_SENSE_BITS, CARRIER_SENSE_BITS + TURNAROUND_BITS, PREAMBLE_TIMEOUT_BITS
        carrier_s = np.float32(np.divide(carrier_bits, self.radio.bits_per_second))
        self.is_broadcast_listening = ~np.isin(self.listening["duration_s"], carrier_s)

    def compute_airtime_s(self, size_bytes: np.ndarray | float) -> np.ndarray:
        return 8 * (np.float64(HEADER_SIZE_BYTES) + size_bytes) / self.radio.bits_per_second

    def find_contact_times_s(self, start_s: float) -> np.ndarray:
        """Return the end of each sensor's first answered fetch from `start_s` on."""
        rows = self.requests[self.is_contact & (self.requests["time_s"] >= start_s)]
        return find_first_times_s(rows["sensor"], rows["end_s"], self.sensor_count)

    def _classify_requests(self) -> np.ndarray:
        rows = self.requests
        conditions = {
            "Votes": rows["method"] == Method.VOTE,
            "Reports and other queries": rows["method"] == Method.QUERY,
            "Failed fetches": ~rows["is_answered"],
            "Release by unicast": rows["RELEASE"] > 0,
            "Review inputs, with a version": (rows["TEACHER"] > 0) | (rows["SHARED_CLIPS"] > 0),
            "Versions": rows["VERSION"] > 0,
            "Labels": rows["LABEL_PAGE"] > 0,
            "First polls": rows["end_s"] <= self.find_contact_times_s(-np.inf)[rows["sensor"]],
            "Polls at the standby": rows["gateway"] != self.districts[rows["sensor"]],
        }
        kinds = np.select(
            list(conditions.values()), list(map(KINDS.index, conditions)), KINDS.index("Idle polls")
        )
        return kinds.astype(np.uint8)

    def _classify_frames(self) -> np.ndarray:
        """A frame belongs to its sensor's latest request. Without one, it counts as a failed fetch."""
        origin_s = min(rows["time_s"].min(initial=np.inf) for rows in (self.requests, self.frames))

        def compute_keys(rows: np.ndarray) -> np.ndarray:
            times_ms = (1000 * (rows["time_s"] - origin_s)).astype(np.int64)
            return rows["sensor"].astype(np.int64) << TIME_KEY_BITS | times_ms

        owners = np.searchsorted(compute_keys(self.requests), compute_keys(self.frames), "right") - 1
        is_owned = np.append(self.requests["sensor"], -1)[owners] == self.frames["sensor"]
        kinds = np.where(is_owned, np.append(self.request_kinds, 0)[owners], KINDS.index("Failed fetches"))
        return np.where(self.frames["is_handshake"], KINDS.index("Handshakes"), kinds).astype(np.uint8)
