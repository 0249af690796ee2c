"""Writes a cloud node's sessions, traffic and longest stall to a file, four times a second."""

import asyncio
import signal
import time
from collections import Counter
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec

from maskvote.cloud.node import CloudNode

TICK_INTERVAL_S, TICKS_PER_SAMPLE, MIN_STALL_S = 0.025, 10, 0.05


class Sample(msgspec.Struct):
    """`stalls` has the monotonic end and the CPU seconds of each long interval without a timer."""

    time_s: float = 0.0
    is_leader: bool = False
    version_number: int = -1
    deadline_s: float = 0.0
    session_count: int = 0
    available_count: int = 0
    closed_session_count: int = 0
    resumed_session_count: int = 0
    ballot_count: int = 0
    gateway_bytes: dict[str, int] = {}
    cloud_bytes: int = 0  # sent to both other cloud nodes
    stalls: list[tuple[float, float]] = []


def read_sample(path: Path) -> Sample:
    return msgspec.json.decode(path.read_bytes(), type=Sample) if path.exists() else Sample()


class CloudMeter:
    """Use it as ShellHooks.on_start. SIGUSR1 ends the sessions of all gateways."""

    def __init__(self, path: Path, node: CloudNode) -> None:
        self._path, self._node, self._links = path, node, node.host.transport
        self._sample, self._event_counts = Sample(gateway_bytes=Counter(), stalls=[]), Counter()
        self._send, self._links.send = self._links.send, self._send_metered
        self._record_event, node.host.record_event = node.host.record_event, self._count_event
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self._close_sessions)
        self._handle_tick(0, time.thread_time())

    def _send_metered(self, peers: Sequence[str], message: object) -> None:
        counters = self._node.host.counters
        previous_bytes = counters["backhaul_bytes_sent"]
        self._send(peers, message)
        if peers and peers[0].startswith("gateway"):
            self._sample.gateway_bytes[type(message).__name__] += (
                counters["backhaul_bytes_sent"] - previous_bytes
            )
        else:
            self._sample.cloud_bytes += counters["backhaul_bytes_sent"] - previous_bytes

    def _count_event(self, kind: str, **fields: object) -> None:
        self._event_counts[kind] += 1
        self._record_event(kind, **fields)

    def _close_sessions(self) -> None:
        for session in self._node._publisher.sessions.values():
            self._links.disconnect(session.name)

    def _handle_tick(self, tick: int, previous_cpu_s: float) -> None:
        sample, publisher = self._sample, self._node._publisher
        if (cpu_s := time.thread_time() - previous_cpu_s) >= MIN_STALL_S:
            sample.stalls.append((time.monotonic(), cpu_s))
        if tick % TICKS_PER_SAMPLE == 0 or cpu_s >= TICKS_PER_SAMPLE * TICK_INTERVAL_S:
            sample.time_s, sample.is_leader = time.monotonic(), self._node.log.is_leader
            sample.version_number = self._node.state.version.number
            sample.deadline_s = self._node._coordinator.deadline_s
            sample.session_count = len(publisher.sessions)
            sample.available_count = sum(map(publisher.is_available, publisher.sessions))
            sample.closed_session_count = self._event_counts["session_closed"]
            sample.resumed_session_count = self._node.host.counters["resumed_handshakes"]
            sample.ballot_count = self._event_counts["ballot_started"]
            self._path.with_suffix(".tmp").write_bytes(msgspec.json.encode(sample))
            self._path.with_suffix(".tmp").replace(self._path)
        self._node.host.clock.call_later(
            TICK_INTERVAL_S, partial(self._handle_tick, tick + 1, time.thread_time())
        )
