"""A process that runs a block of production sensor agents, one step of a round at a time."""

import asyncio
import gc
import os
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from multiprocessing.connection import Connection

import numpy as np
import uvloop

from maskvote.model.clips import decode_clips
from maskvote.model.settings import select_substitute_clips
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.runtime.shell import LoopClock
from maskvote.runtime.store import MAX_KEY, RowId, SqliteStore, Store
from maskvote.sensor.agent import DoneCallback, SensorAgent, WakeResult
from maskvote.sensor.config import GatewayAddress, SensorConfig
from maskvote.sensor.main import create_sensor_host
from maskvote.simulation.cluster.backhaul_relay import LOOPBACK_HOST
from maskvote.simulation.cluster.shared_state import RadioState, get_shared_state
from maskvote.simulation.sensors import messages
from maskvote.simulation.sensors.radio_relay import RadioRelay
from maskvote.simulation.sensors.recorder import SensorRecorder
from maskvote.training.local_training import compute_expected_votes
from maskvote.training.vote import encode_votes

MAX_REBOOTS_PER_WAKE = 20
REPEATED_WAKE_DELAYS_S = (0.1, 0.3, 1.0)  # Wall-clock time, in which the gateway can catch up.
ENCODING_BATCH_SIZE = 256
# Sensors wake in random order within blocks of this size, so that the requests in flight per gateway,
# and with it the size of a group commit, does not shrink as the fleet grows.
SHUFFLE_BLOCK_SIZE = 6250
_ORDER_STREAM, _REBOOT_STREAM = 0x04DE4, 0x4EB007


class DiscardingStore:
    """The Store of sensors that never reboot, and so never read what they wrote."""

    def get(self, table: str, key: int = 0) -> bytes | None:
        return None

    def put(self, table: str, key: int, value: bytes) -> None:
        pass

    def scan(self, table: str, start: int = 0, stop: int = MAX_KEY) -> list[tuple[int, bytes]]:
        return []

    def delete(self, table: str, start: int = 0, stop: int = MAX_KEY) -> None:
        pass

    def sync(self) -> None:
        pass

    def verify_rows(self, start: RowId, max_size_bytes: int) -> tuple[list[RowId], RowId | None]:
        return [], None


def run_worker_process(launch: messages.WorkerLaunch, channel: Connection) -> None:
    async def serve() -> None:
        loop, task = asyncio.get_running_loop(), asyncio.current_task()
        assert task is not None

        def stop_on_error(_: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
            loop.default_exception_handler(context)
            task.cancel(repr(context.get("exception")))

        loop.set_exception_handler(stop_on_error)
        worker = SensorWorker(launch, channel)
        gc.freeze()
        while True:  # Nothing is in flight between steps, so a blocking read delays nothing.
            channel.send(await worker.run_step(channel.recv()))

    os.nice(launch.niceness)
    uvloop.run(serve())


class SensorWorker:
    def __init__(self, launch: messages.WorkerLaunch, channel: Connection) -> None:
        self._launch, self._channel, self._scenario = launch, channel, launch.scenario
        self._settings, self._shared = launch.enrollment.parameters.settings, get_shared_state()
        shared = decode_clips(launch.enrollment.shared_clips)
        self._shared_clips = {index: select_substitute_clips(shared, index) for index in launch.clips}
        self._recorder = SensorRecorder(launch.history_directory, launch.name)
        store: Store = (
            DiscardingStore() if launch.state_directory is None else SqliteStore(launch.state_directory)
        )
        time_s = self._shared.time_s
        clock, schedule_clock = LoopClock(time.monotonic), LoopClock(lambda: time_s[0])
        self._host = create_sensor_host(store, clock, schedule_clock, self._recorder.record_event)
        self._agents: dict[int, SensorAgent] = {}
        self._relay = RadioRelay(
            self._scenario.radio, self._scenario.seed, self._shared, self._agents, self._recorder.rows
        )
        self._gateways = {
            district: tuple(
                GatewayAddress(index, f"{LOOPBACK_HOST}:0")
                for index in launch.districts[district].get_gateways()
            )
            for district in set(launch.sensor_districts.tolist())
        }
        for sensor in range(launch.first_sensor, launch.first_sensor + len(launch.sensor_districts)):
            self._boot_sensor(sensor)
        self._waiting_payloads: dict[int, bytes] = {}
        self._last_wake: tuple[messages.WakeSensors, list[int]] | None = None
        self._unfinished: list[int] = list(self._agents)

    async def run_step(self, command: messages.Command) -> messages.StepResult:
        expected = None
        match command:
            case messages.InstallSensors():
                for sensor, result in (await self._fetch_versions(self._agents)).items():
                    if result is WakeResult.VOTE_NEEDED:
                        self._agents[sensor].next_wake_s = self._shared.time_s[0]
            case messages.WakeSensors():
                expected = await self._wake_sensors(command)
            case messages.SubmitVotes():
                await self._submit_votes(self._waiting_payloads | command.payloads)
            case messages.FetchFinal():
                await self._fetch_final_version(command.round_number - 1)
        self._host.flush()
        is_final = isinstance(command, messages.FetchFinal)
        self._recorder.write_batch(command.round_number)
        return messages.StepResult(
            dict(self._host.counters), expected, len(self._unfinished) if is_final else 0
        )

    def _get_gateways(self, sensor: int) -> tuple[GatewayAddress, ...]:
        return self._gateways[int(self._launch.sensor_districts[sensor - self._launch.first_sensor])]

    def _boot_sensor(self, sensor: int) -> None:
        radio = self._scenario.radio
        config = SensorConfig(
            format=1,
            sensor_index=sensor,
            secret=derive_sensor_secret(self._launch.fleet_secret, sensor, 0).hex(),
            gateways=self._get_gateways(sensor),
            bits_per_second=radio.bits_per_second,
            seconds_per_hour=radio.seconds_per_hour,
            max_datagram_bytes=radio.max_datagram_bytes,
            max_duplicates=int(radio.duplicate_rate > 0),
            reply_timeout_s=self._launch.reply_timeout_s,
        )
        send_datagram = partial(self._relay.send_request, sensor)
        self._agents[sensor] = SensorAgent(self._host, config, self._launch.enrollment, send_datagram)

    async def _run_operations(
        self,
        sensors: Iterable[int],
        start: Callable[[int, DoneCallback], None],
        on_progress: Callable[[int], None] | None = None,
    ) -> dict[int, WakeResult]:
        """Run `start` for each sensor, `window_size` at a time. `on_progress` gets the remaining count."""
        queue, results = deque(sensors), dict[int, WakeResult]()
        total_count, finished = len(queue), asyncio.Event()

        def start_next() -> None:
            sensor = queue.popleft()
            start(sensor, partial(finish_operation, sensor))

        def finish_operation(sensor: int, result: WakeResult) -> None:
            results[sensor] = result
            if on_progress is not None:
                on_progress(total_count - len(results))
            if queue:
                start_next()
            elif len(results) == total_count:
                finished.set()

        for _ in range(min(total_count, self._launch.window_size)):
            start_next()
        if total_count:
            await finished.wait()
        return results

    async def _fetch_versions(self, sensors: Iterable[int]) -> dict[int, WakeResult]:
        return await self._run_operations(
            sensors, lambda sensor, on_done: self._agents[sensor].fetch(on_done)
        )

    async def _wake_sensors(self, command: messages.WakeSensors) -> messages.ExpectedVotes | None:
        rng = np.random.default_rng([_ORDER_STREAM, command.round_number])
        blocks = (command.online - self._launch.first_sensor) // SHUFFLE_BLOCK_SIZE
        online = command.online[np.argsort(blocks + rng.random(len(blocks)))].tolist()
        awake = [sensor for sensor in online if self._agents[sensor].next_wake_s < command.deadline_s]
        self._last_wake = command, awake
        results = await self._fetch_versions(awake)
        if self._scenario.availability.reboot_rate:
            results |= await self._reboot_sensors(awake, command)
        by_version = defaultdict(list)
        for sensor in awake:
            if results[sensor] is WakeResult.VOTE_NEEDED:
                by_version[self._agents[sensor].version.number].append(sensor)
        payloads: dict[int, bytes] = {}
        observed = None
        for version_number, sensors in by_version.items():
            expected = self._train_sensors(sensors)
            payloads |= self._encode_votes(version_number + 1, expected)
            if command.is_observed and version_number + 1 == command.round_number:
                observed = expected
        if command.is_observed:
            self._waiting_payloads = payloads
        else:
            await self._submit_votes(payloads)
        return observed

    async def _reboot_sensors(
        self, sensors: list[int], command: messages.WakeSensors
    ) -> dict[int, WakeResult]:
        """Reboot each sensor after its fetch with probability `reboot_rate`, again and again."""
        key = [self._scenario.seed, _REBOOT_STREAM, command.round_number, command.attempt]
        draws = {
            sensor: np.random.default_rng([*key, sensor]).random(MAX_REBOOTS_PER_WAKE) for sensor in sensors
        }
        results: dict[int, WakeResult] = {}
        for reboot in range(MAX_REBOOTS_PER_WAKE):
            sensors = [
                sensor
                for sensor in sensors
                if draws[sensor][reboot] < self._scenario.availability.reboot_rate
            ]
            for sensor in sensors:
                self._agents[sensor].stop()
                self._boot_sensor(sensor)
            self._host.counters["reboots"] += len(sensors)
            results |= await self._fetch_versions(sensors)
        return results

    def _train_sensors(self, sensors: list[int]) -> messages.ExpectedVotes:
        """`sensors` hold the same version. Those with equal clips, as in a load test, share one row."""
        indexes, launch = np.array(sensors, np.int64), self._launch
        clip_indexes, row_indexes = np.unique(
            launch.clip_indexes[indexes - launch.first_sensor], return_inverse=True
        )
        rows = compute_expected_votes(
            self._settings,
            self._agents[sensors[0]].version.publication,
            [launch.clips[index] for index in clip_indexes.tolist()],
            [self._shared_clips[index] for index in clip_indexes.tolist()],
        )
        return messages.ExpectedVotes(indexes, row_indexes, rows)

    def _encode_votes(self, round_number: int, expected: messages.ExpectedVotes) -> dict[int, bytes]:
        payloads: dict[int, bytes] = {}
        for start in range(0, len(expected.sensor_indexes), ENCODING_BATCH_SIZE):
            batch = slice(start, start + ENCODING_BATCH_SIZE)
            indexes, rows = expected.sensor_indexes[batch], expected.rows[expected.row_indexes[batch]]
            encoded = encode_votes(self._settings, round_number, indexes, rows)
            payloads.update(zip(indexes.tolist(), map(bytes, encoded), strict=True))
        return payloads

    async def _submit_votes(self, payloads: Mapping[int, bytes]) -> None:
        """A vote that is not saved is retried once, as the sensor's own WakeScheduler does."""
        late_count = int(len(payloads) * self._scenario.availability.late_share)

        def request_deadline(remaining_count: int) -> None:
            if remaining_count == late_count:
                self._channel.send(messages.DeadlineRequest())

        results = await self._send_votes(payloads, request_deadline if late_count else None)
        await self._fetch_versions(
            sensor
            for sensor, result in results.items()
            if result is WakeResult.UNREACHABLE
            or (result is WakeResult.VOTE_RECEIVED and self._agents[sensor].has_standby)
        )
        await self._repeat_wakes()

    async def _repeat_wakes(self) -> None:
        """A gateway that lacks the open round, as just after a partition, asks for an early next wake."""
        assert self._last_wake is not None
        command, sensors = self._last_wake
        for delay_s in REPEATED_WAKE_DELAYS_S:
            sensors = [sensor for sensor in sensors if self._agents[sensor].next_wake_s < command.deadline_s]
            if not sensors or self._shared.time_s[0] >= command.deadline_s:
                return
            await asyncio.sleep(delay_s)
            voters = [
                sensor
                for sensor, result in (await self._fetch_versions(sensors)).items()
                if result is WakeResult.VOTE_NEEDED
                and self._agents[sensor].version.number + 1 == command.round_number
            ]
            if voters:
                await self._send_votes(self._encode_votes(command.round_number, self._train_sensors(voters)))

    async def _send_votes(
        self, payloads: Mapping[int, bytes], on_progress: Callable[[int], None] | None = None
    ) -> dict[int, WakeResult]:
        return await self._run_operations(
            payloads,
            lambda sensor, on_done: self._agents[sensor].submit_vote(payloads[sensor], on_done),
            on_progress,
        )

    async def _fetch_final_version(self, version_number: int) -> None:
        states = self._shared.radio_states
        results = await self._fetch_versions(
            sensor
            for sensor in self._unfinished
            if any(states[gateway.index] == RadioState.ANSWERING for gateway in self._get_gateways(sensor))
        )
        self._unfinished = [
            sensor
            for sensor, result in results.items()
            if result in (WakeResult.UNREACHABLE, WakeResult.OVER_BUDGET)
            or self._agents[sensor].version.number < version_number
        ]
