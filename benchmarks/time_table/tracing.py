"""Records what the history lacks, by wrapping methods before the simulator forks its processes.

No wrapper draws a random number or starts a timer, so a traced run has the results of an untraced one.
"""

import json
import os
import resource
import time
from collections import Counter
from collections.abc import Callable
from enum import IntEnum
from functools import partial, wraps
from pathlib import Path

import numpy as np

from maskvote.protocol import coap
from maskvote.protocol.sensor_messages import FetchReply, Section
from maskvote.protocol.votes import VoteStatus
from maskvote.runtime.process_pool import count_usable_cores
from maskvote.sensor.link import RadioLink
from maskvote.simulation import execution, summary
from maskvote.simulation.radio.transceiver import Transceiver
from maskvote.simulation.round_driver import RoundDriver
from maskvote.simulation.sensors.sensor import SimulatedSensor
from maskvote.simulation.sensors.worker import SensorWorker

SECTION_NAMES = ("VERSION", "RELEASE", "TEACHER", "SHARED_CLIPS", "LABEL_PAGE")
_EVENT_FIELDS = [("sensor", "<u4"), ("time_s", "<f8")]
ROW_TYPES = {
    "frames": np.dtype(
        [
            *_EVENT_FIELDS,
            ("gateway", "<u2"),
            ("size_bytes", "<u2"),
            ("is_downlink", "?"),
            ("is_handshake", "?"),
        ]
    ),
    # One fetch, query or vote at one gateway, with its retries. The last fields are its sections' sizes.
    "requests": np.dtype(
        [*_EVENT_FIELDS, ("gateway", "<u2"), ("end_s", "<f8"), ("method", "u1"), ("is_answered", "?")]
        + [(name, "<u2") for name in SECTION_NAMES]
    ),
    "misses": np.dtype(_EVENT_FIELDS),  # wakes and broadcast windows that the scenario's miss rate skipped
    "steps": np.dtype([("start_s", "<f8"), ("end_s", "<f8"), ("cpu_s", "<f8")]),  # of a worker, in wall time
}
FLEET_FILE_NAME, WALL_FILE_NAME = "fleet.npz", "wall.json"
# Each of these calls starts the named part of the wall time.
WALL_PHASES = (
    (execution, "open_run_directory", "start"),
    (RoundDriver, "import_labels", "reports and labels"),
    (RoundDriver, "run_rounds", "first contacts and rounds"),
    (RoundDriver, "wait_for_release", "release"),
    (RoundDriver, "roll_out_release", "rollout"),
    (RoundDriver, "start_next_schedule", "idle fleet"),
    (execution, "check_history", "check"),
)

_SECTIONS, _NO_SECTIONS = [Section[name] for name in SECTION_NAMES], (0,) * len(SECTION_NAMES)


class Method(IntEnum):
    FETCH = 0
    QUERY = 1
    VOTE = 2


def _wrap_call(owner: object, name: str, wrapper: Callable) -> None:
    """`wrapper` gets the original function, and then the arguments."""
    function = getattr(owner, name)
    setattr(
        owner, name, wraps(function)(lambda *arguments, **options: wrapper(function, *arguments, **options))
    )


class Tracer:
    """Each worker process inherits a copy, and appends its rows to files of its own after every step."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._rows: dict[str, list[tuple]] = {name: [] for name in ROW_TYPES}
        self._wall_s, self._phase, self._phase_start_s = Counter(), "clips", time.monotonic()
        self._commit_latencies_s: list[list[float]] = []

    def install_wrappers(self) -> None:
        _wrap_call(Transceiver, "_transmit_frames", self._record_frames)
        _wrap_call(RadioLink, "run_operation", self._record_request)
        _wrap_call(SimulatedSensor, "is_awake", self._record_miss)
        _wrap_call(SensorWorker, "run_step", self._record_step)
        _wrap_call(summary, "build_summary", self._record_fleet)
        for owner, name, phase in WALL_PHASES:
            _wrap_call(owner, name, partial(self._record_wall_phase, phase))

    def save_wall_times(self) -> None:
        """Call this after the run. The children's CPU time includes all of their reaped descendants'."""
        self._start_wall_phase("")
        own, children = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
        content = {
            "phases_s": self._wall_s,
            "core_count": count_usable_cores(),
            "controller_cpu_s": own.ru_utime + own.ru_stime,
            "controller_memory_mb": own.ru_maxrss * 1024 / 1e6,
            "children_cpu_s": children.ru_utime + children.ru_stime,
            "commit_latencies_s": self._commit_latencies_s,
        }
        (self._directory / WALL_FILE_NAME).write_text(json.dumps(content))

    def _start_wall_phase(self, phase: str) -> None:
        now_s = time.monotonic()
        self._wall_s[self._phase] += now_s - self._phase_start_s
        self._phase, self._phase_start_s = phase, now_s

    def _record_wall_phase(self, phase: str, function: Callable, *arguments, **options):
        self._start_wall_phase(phase)
        return function(*arguments, **options)

    def _record_frames(self, function, transceiver, gateway_index, channel, datagrams, start_s, is_downlink):
        frames = function(transceiver, gateway_index, channel, datagrams, start_s, is_downlink)
        for data, impairment, transmission in frames:
            is_handshake = coap.OSCORE not in coap.decode_datagram(data).message.options
            row = transceiver._sensor_index, transmission.start_s, gateway_index, len(data)
            self._rows["frames"] += [(*row, is_downlink, is_handshake)] * impairment.copy_count
        return frames

    def _record_request(self, function, link, client, operation):
        """A request that a reboot cancels is recorded as unanswered."""
        clock, result, sizes_bytes = link._host.clock, None, _NO_SECTIONS
        start_s = clock.get_time_s()
        try:
            result = yield from function(link, client, operation)
        finally:
            if isinstance(result, FetchReply) and result.sections:
                sizes_bytes = [min(len(result.sections.get(section, b"")), 0xFFFF) for section in _SECTIONS]
            method = (
                Method.VOTE if operation.is_vote else Method.QUERY if operation.is_query else Method.FETCH
            )
            row = client.sensor_index, start_s, client.gateway_index, clock.get_time_s(), method
            self._rows["requests"].append((*row, isinstance(result, FetchReply | VoteStatus), *sizes_bytes))
        return result

    def _record_miss(self, function, sensor):
        if not (is_awake := function(sensor)):
            self._rows["misses"].append((sensor.index, sensor.clock.get_time_s()))
        return is_awake

    async def _record_step(self, function, worker, command):
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        result = await function(worker, command)
        self._rows["steps"].append((start_s, time.monotonic(), time.process_time() - start_cpu_s))
        for name, rows in self._rows.items():
            if rows:
                with (self._directory / f"{name}.{os.getpid()}").open("ab") as file:
                    file.write(np.array(rows, ROW_TYPES[name]).tobytes())
                rows.clear()
        return result

    def _record_fleet(self, function, plan, verdict, measurements):
        np.savez(
            self._directory / FLEET_FILE_NAME,
            periods=np.reshape(measurements.periods, (-1, 3)),
            sensor_districts=plan.fleet.sensor_districts,
            is_attacker=plan.availability.adversary.is_attacker,
        )
        for number in measurements.timings:
            if latencies_s := summary._list_commit_latencies(measurements, number):
                self._commit_latencies_s.append(np.quantile(latencies_s, (0.5, 0.9, 1)).tolist())
        return function(plan, verdict, measurements)


def load_rows_by_worker(directory: Path, name: str) -> list[np.ndarray]:
    return [np.fromfile(path, ROW_TYPES[name]) for path in sorted(directory.glob(f"{name}.*"))]
