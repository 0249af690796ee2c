"""Entry point of a sensor process: the agent on real sockets, disk and time."""

import asyncio
import socket
import time
from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from typing import Any

import uvloop
from threadpoolctl import threadpool_limits

from maskvote.errors import InputError, StorageError
from maskvote.model.clips import decode_clips
from maskvote.model.model_file import Model
from maskvote.model.settings import select_substitute_clips
from maskvote.protocol.config import split_address
from maskvote.protocol.versions import Version
from maskvote.runtime.host import Clock, Host, Observer
from maskvote.runtime.logs import log_event
from maskvote.runtime.shell import LoopClock, install_stop_handlers
from maskvote.runtime.store import SqliteStore, Store
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.config import Enrollment, GatewayAddress, SensorConfig, load_enrollment
from maskvote.sensor.local_clips import LocalClips
from maskvote.sensor.schedule import WakeScheduler
from maskvote.sensor.start_marker import StartMarker
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.vote import encode_vote

SCORES_FILE_NAME = "scores.csv"
MAX_SCAN_INTERVAL_S = 60.0


class _NoBackhaul:
    """A sensor has no sessions to other nodes."""

    def send(self, peers: Sequence[str], message: object) -> None:
        raise RuntimeError(f"a sensor has no backhaul to {peers}")

    def set_dial_targets(self, addresses: Mapping[str, str]) -> None:
        self.send(list(addresses), None)

    def disconnect(self, peer: str) -> None:
        self.send([peer], None)


def create_sensor_host(store: Store, clock: Clock, schedule_clock: Clock, observer: Observer) -> Host:
    return Host(store, _NoBackhaul(), clock, schedule_clock, observer)


class SensorProcess:
    """Joins the agent to its sockets, its clips and the score file."""

    def __init__(self, host: Host, config: SensorConfig, enrollment: Enrollment) -> None:
        self._host, self._config, self._settings = host, config, enrollment.parameters.settings
        self._shared_clips = select_substitute_clips(
            decode_clips(enrollment.shared_clips), config.sensor_index
        )
        self._clips = LocalClips(config.recordings_directory, self._settings.scaling.feature_version)
        self._scored_version: Version | None = None
        self._sockets = {gateway.index: _open_socket(gateway) for gateway in config.gateways}
        self._start_marker = StartMarker(host, config)
        self._start_marker.ensure_ledger()
        self._agent = SensorAgent(host, config, enrollment, self._send_datagram)
        self._scheduler = WakeScheduler(self._agent, self._compute_vote, self._handle_wake_end)

    def start(self) -> None:
        for gateway_index, (udp_socket, _) in self._sockets.items():
            asyncio.get_running_loop().add_reader(udp_socket, self._read_datagram, gateway_index)
        self._scan_periodically()
        self._scheduler.start()

    def stop(self) -> None:
        self._scheduler.stop()
        self._host.flush()
        for udp_socket, _ in self._sockets.values():
            asyncio.get_running_loop().remove_reader(udp_socket)
            udp_socket.close()

    def _send_datagram(self, gateway_index: int, data: bytes) -> None:
        self._start_marker.record_reservations()
        udp_socket, address = self._sockets[gateway_index]
        with suppress(OSError):  # The agent retries, as after any loss.
            udp_socket.sendto(data, address)

    def _read_datagram(self, gateway_index: int) -> None:
        udp_socket, address = self._sockets[gateway_index]
        try:
            data, source = udp_socket.recvfrom(self._config.max_datagram_bytes + 1)
        except OSError:
            return
        if source[:2] == address[:2]:
            self._agent.handle_datagram(gateway_index, data)
        else:
            self._host.counters["rejected_source_address"] += 1

    def _compute_vote(self, version: Version) -> bytes:
        self._update_scores()
        clips = self._clips.get_labelled_clips()
        expected = compute_expected_vote(self._settings, version.publication, clips, self._shared_clips)
        self._host.record_event("vote_computed", round_number=version.number + 1, clip_count=len(clips))
        return encode_vote(self._settings, version.number + 1, self._config.sensor_index, expected)

    def _handle_wake_end(self, result: WakeResult) -> None:
        sleep_s = round(self._agent.next_wake_s - self._host.schedule_clock.get_time_s(), 3)
        log_event(
            "wake_ended", {"result": result.name.lower(), "sleep_s": sleep_s, "counters": self._host.counters}
        )
        self._update_scores()

    def _scan_periodically(self) -> None:
        self._update_scores()
        interval_s = min(MAX_SCAN_INTERVAL_S, self._agent.parameters.round_period_s)
        self._host.clock.call_later(interval_s, self._scan_periodically)

    def _update_scores(self) -> None:
        has_changed, released = self._clips.scan_directory(), self._agent.released
        if released is None or (released is self._scored_version and not has_changed):
            return
        path = self._config.state_directory / SCORES_FILE_NAME
        try:
            self._clips.write_scores(Model(self._settings, released.publication, released.number), path)
        except OSError as error:
            raise StorageError(f"cannot write {path}: {error}") from error
        self._scored_version = released


def run_sensor(config: SensorConfig) -> None:
    """Block until SIGTERM or SIGINT. The sensor reads no wall clock."""
    enrollment = load_enrollment(config.enrollment_file)

    async def serve(store: Store) -> None:
        stopped, clock = install_stop_handlers(), LoopClock(time.monotonic)
        process = SensorProcess(
            create_sensor_host(store, clock, clock, _log_sensor_event), config, enrollment
        )
        process.start()
        await stopped
        process.stop()

    with closing(SqliteStore(config.state_directory)) as store, threadpool_limits(1):
        uvloop.run(serve(store))


def _open_socket(gateway: GatewayAddress) -> tuple[socket.socket, Any]:
    """Return a socket and the gateway's resolved address.

    It is not connected: a gateway that is down would raise POLLERR on it, and uvloop then stops reading.
    """
    try:
        family, _, _, _, address = socket.getaddrinfo(
            *split_address(gateway.address), type=socket.SOCK_DGRAM
        )[0]
        udp_socket = socket.socket(family, socket.SOCK_DGRAM)
        udp_socket.setblocking(False)
    except (OSError, UnicodeError, OverflowError) as error:
        raise InputError(f"gateway {gateway.index}: address = {gateway.address!r}: {error}") from error
    return udp_socket, address


def _log_sensor_event(kind: str, fields: dict[str, Any]) -> None:
    if kind not in ("nonce_used", "vote_sent"):
        readable = {
            name: getattr(value, "name", value) for name, value in fields.items() if name != "payload"
        }
        log_event(kind, readable)
