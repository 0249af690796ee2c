"""Production sensor agents on UDP sockets, which take their clips from a Soundscape in place of files."""

import asyncio
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.field.soundscape import Soundscape, assess_features, forge_margins
from maskvote.model.assessment import Assessment
from maskvote.model.clips import LabelledClips, decode_clips
from maskvote.model.model_file import Model
from maskvote.model.settings import select_substitute_clips
from maskvote.model.sound_history import mark_changed_clips
from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES
from maskvote.protocol.config import load_config
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, LabelValue
from maskvote.runtime.shell import LoopClock
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.config import SensorConfig, load_enrollment
from maskvote.sensor.gateway_socket import GatewaySocket
from maskvote.sensor.main import create_sensor_host
from maskvote.simulation.sensors.stores import DiscardingStore
from maskvote.training.local_training import can_vote, compute_expected_vote
from maskvote.training.vote import encode_vote

CONCURRENT_WAKE_COUNT = 128
MISS_RATE = 0.4
REPLY_TIMEOUT_S = 0.3


class Sensors:
    """`metered_bytes` has each sensor's traffic. A sensor in `unreporting` sends no status: the control."""

    def __init__(
        self,
        files: list[Path],
        time_s: memoryview,
        soundscape: Soundscape,
        clip_times_s: np.ndarray,
        seed: int,
    ) -> None:
        self._time_s, self._soundscape, self._clip_times_s = time_s, soundscape, clip_times_s
        self._enrollment = load_enrollment(files[0].with_name("enrollment.bin"))
        self._settings, self._shared = (
            self._enrollment.parameters.settings,
            decode_clips(self._enrollment.shared_clips),
        )
        self._host = create_sensor_host(
            DiscardingStore(), LoopClock(time.monotonic), LoopClock(lambda: time_s[0]), self._record_event
        )
        self._rng, self._scored, self._reported = np.random.default_rng(seed), {}, {}
        self.features, self.night_count, self._scanned_day = soundscape.quiet.copy(), 0, 0
        self.liars, self.unreporting, self.muted = set(), set(), set()
        self.metered_bytes, self.acknowledged_alarms, self.counts = np.zeros(len(files)), set(), Counter()
        self.agents = [self._create_agent(load_config(file, SensorConfig)) for file in files]

    async def record_night(self, leaking: list[int]) -> None:
        for sensor in leaking:
            self.features[sensor, self.night_count] = self._soundscape.leaks[sensor][self.night_count]
        self.night_count += 1
        for agent in self.agents:
            self._update_field_state(agent)

    async def run_due_wakes(self) -> int:
        """Return the number of wakes. A sensor that misses one tries again a period later."""
        now_s, awake = self._time_s[0], []
        if self._scanned_day != self._get_day():  # A running sensor judges its night after midnight.
            self._scanned_day = self._get_day()
            for agent in self.agents:
                self._update_field_state(agent)
        for agent in self.agents:
            if agent.next_wake_s <= now_s and agent.sensor_index not in self.muted:
                agent.next_wake_s += agent.timing.round_period_s
                awake += [agent] * (self._rng.random() >= MISS_RATE)
        queue = iter(awake)

        async def run_wakes() -> None:
            for agent in queue:
                await self._run_wake(agent)

        await asyncio.gather(*(run_wakes() for _ in awake[:CONCURRENT_WAKE_COUNT]))
        return len(awake)

    async def _run_wake(self, agent: SensorAgent) -> None:
        async def run_operation(start: object, *arguments: object) -> WakeResult:
            result = asyncio.get_running_loop().create_future()
            start(*arguments, result.set_result)
            return await result

        if await run_operation(agent.fetch) is WakeResult.VOTE_NEEDED:
            clips, times_s = self._select_labelled_clips(agent)
            agent.is_abstaining = not can_vote(self._settings, clips)
            if agent.is_abstaining:
                await run_operation(agent.fetch)
            else:
                agent.field.record_voted_clips(times_s)
                shared = select_substitute_clips(self._shared, agent.sensor_index)
                expected = compute_expected_vote(self._settings, agent.version.publication, clips, shared)
                await run_operation(
                    agent.submit_vote,
                    encode_vote(self._settings, agent.version.number + 1, agent.sensor_index, expected),
                )
        self._update_field_state(agent)

    def _get_day(self) -> int:
        return int(self._time_s[0]) // NIGHT_LENGTH_S

    def _select_labelled_clips(self, agent: SensorAgent) -> tuple[LabelledClips, np.ndarray]:
        values = agent.field.get_label_values(self._clip_times_s[: self.night_count])
        nights = np.flatnonzero(values)
        features = self.features[agent.sensor_index, nights].astype(np.float32)
        return LabelledClips(features, values[nights] == LabelValue.LEAK), self._clip_times_s[nights]

    def _update_field_state(self, agent: SensorAgent) -> None:
        sensor, release, times_s = agent.sensor_index, agent.release, self._clip_times_s[: self.night_count]
        inputs = release and release.number, self.night_count, agent.field.label_cursor, self._get_day()
        if self._reported.get(sensor) == inputs:
            return
        self._reported[sensor] = inputs
        agent.is_abstaining = not (
            inputs[2] and can_vote(self._settings, self._select_labelled_clips(agent)[0])
        )
        if release is None or sensor in self.unreporting:
            return
        result = self._assess_nights(
            sensor, Model(self._settings, release.publication, release.number, release.novelty)
        )
        scores, is_uncertain = result.scores, result.is_uncertain
        if sensor in self.liars:
            scores = release.publication.threshold + forge_margins(sensor, np.arange(self.night_count))
            is_uncertain = np.zeros_like(is_uncertain)
        agent.field.record_scores(
            release,
            times_s,
            scores,
            is_uncertain,
            agent.field.get_label_values(times_s),
            int(self._time_s[0]),
        )
        agent.schedule_alarm_report()

    def _assess_nights(self, sensor: int, model: Model) -> Assessment:
        """Each night is scored once per release, for all sensors together."""
        nights = self._scored.setdefault(model.version, [])
        nights += [
            assess_features(model, self.features[:, night]) for night in range(len(nights), self.night_count)
        ]
        columns = (
            np.array([getattr(night, name)[sensor] for night in nights])
            for name in ("scores", "is_leak", "causes")
        )
        features = self.features[sensor, : self.night_count].astype(np.float32)
        return mark_changed_clips(self._settings.scaling, features, Assessment(*columns))

    def _create_agent(self, config: SensorConfig) -> SensorAgent:
        def pass_datagram(receive: object, *arguments: object) -> None:
            self.metered_bytes[config.sensor_index] += len(arguments[-1]) + DATAGRAM_OVERHEAD_BYTES
            receive(*arguments)

        config = msgspec.structs.replace(config, reply_timeout_s=REPLY_TIMEOUT_S, attempts_per_gateway=1)
        agent = SensorAgent(
            self._host,
            config,
            self._enrollment,
            lambda index, data: pass_datagram(sockets[index].send_datagram, data),
        )
        sockets = {
            gateway.index: GatewaySocket(
                gateway,
                config.max_datagram_bytes,
                partial(pass_datagram, agent.handle_datagram, gateway.index),
                self._host.counters,
            )
            for gateway in config.gateways
        }
        return agent

    def _record_event(self, kind: str, fields: dict) -> None:
        if kind == "alarm_acknowledged":
            self.acknowledged_alarms.add(
                (fields["sensor_index"], fields["sequence"], fields["state"].name.lower())
            )
        self.counts[kind] += fields.get("label_count", 1)
