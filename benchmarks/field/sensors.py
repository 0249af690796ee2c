"""Production sensor agents on UDP sockets, which take their clips from a Soundscape in place of files."""

import asyncio
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.field.soundscape import Soundscape, assess_features, forge_margins
from maskvote.field.nights import HISTORY_NIGHT_COUNT, compute_score_bins
from maskvote.model.assessment import Assessment
from maskvote.model.model_file import Model
from maskvote.model.phases import PhaseKind
from maskvote.model.sound_history import mark_changed_clips
from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES
from maskvote.protocol.config import load_config
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import Batch, BatchSource
from maskvote.runtime.shell import LoopClock
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.batching import score_batch
from maskvote.sensor.config import SensorConfig, load_enrollment
from maskvote.sensor.gateway_socket import GatewaySocket
from maskvote.sensor.main import create_sensor_host
from maskvote.sensor.votes import VoteComputer
from maskvote.simulation.sensors.stores import DiscardingStore
from maskvote.training.review_votes import NO_LABEL

CONCURRENT_WAKE_COUNT = 128
MISS_RATE = 0.4
REPLY_TIMEOUT_S = 0.3


class Sensors:
    """`metered_bytes` has each sensor's traffic. A sensor in `unreporting` has no batches: the control."""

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
        self._settings, self._votes = self._enrollment.parameters.settings, VoteComputer(self._enrollment)
        self._step_start_s, self._duration_offset_s = time_s[0], time_s[0] - time.monotonic()
        self._host = create_sensor_host(
            DiscardingStore(),
            LoopClock(self._read_duration_s),
            LoopClock(lambda: time_s[0]),
            self._record_event,
        )
        self._rng, self._scored, self._reported = np.random.default_rng(seed), {}, {}
        self.features, self.night_count = soundscape.quiet.copy(), 0
        self.liars, self.unreporting, self.muted = set(), set(), set()
        self.miss_rate = MISS_RATE
        self.metered_bytes, self.counts = np.zeros(len(files)), Counter()
        self.agents = [self._create_agent(load_config(file, SensorConfig)) for file in files]

    def _read_duration_s(self) -> float:
        """Timeouts run in real time, which the next step of the logical clock absorbs."""
        if self._time_s[0] != self._step_start_s:
            self._step_start_s = self._time_s[0]
            self._duration_offset_s = max(self._duration_offset_s, self._step_start_s - time.monotonic())
        return time.monotonic() + self._duration_offset_s

    async def record_night(self, leaking: list[int]) -> None:
        for sensor in leaking:
            self.features[sensor, self.night_count] = self._soundscape.leaks[sensor][self.night_count]
        self.night_count += 1
        for agent in self.agents:
            self._update_journal(agent)

    async def run_due_wakes(self) -> int:
        """Return the number of wakes. A sensor that misses one tries again a period later."""
        now_s, awake = self._time_s[0], []
        for agent in self.agents:
            if agent.next_wake_s <= now_s and agent.sensor_index not in self.muted:
                agent.next_wake_s += agent.timing.round_period_s
                awake += [agent] * (self._rng.random() >= self.miss_rate)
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
            sensor, labels = agent.sensor_index, self._get_vote_labels(agent)
            if self._votes.has_enough_clips(labels, agent.review.vote_kind):
                features = self.features[sensor, : len(labels)].astype(np.float32)
                vote = self._votes.compute_vote(sensor, agent.version, agent.review, features, labels)
                await run_operation(
                    agent.submit_vote, self._votes.encode_payload(sensor, agent.version, vote)
                )
            else:
                agent.is_abstaining = True
                await run_operation(agent.fetch)
        self._update_journal(agent)

    def _get_vote_labels(self, agent: SensorAgent) -> np.ndarray:
        values = np.array([agent.journal.get_label(number) for number in range(agent.journal.next_number)])
        return np.where(values == LabelValue.UNKNOWN, NO_LABEL, values == LabelValue.LEAK).astype(np.int8)

    def _update_journal(self, agent: SensorAgent) -> None:
        """Batch n has the clip of night n, which a scan has found."""
        sensor, release, journal = agent.sensor_index, agent.models.get_scoring_model(), agent.journal
        inputs = release and release.number, self.night_count, journal.label_cursor
        if self._reported.get(sensor) == inputs:
            return
        self._reported[sensor] = inputs
        if sensor not in self.unreporting:
            clock_minutes = int(agent.host.schedule_clock.get_time_s()) // 60
            for time_s in self._clip_times_s[journal.next_number : self.night_count].tolist():
                stamps = journal.last_scan, journal.get_stamp()
                journal.add_batch(
                    Batch(BatchSource.FILE_TIMES, *stamps, 1, time_s, time_s, clock_minutes=clock_minutes), 0
                )
            if self.night_count >= HISTORY_NIGHT_COUNT:  # The first scan finds the earlier nights.
                journal.record_scan(journal.get_stamp())
            agent.reporter.has_recorder = True
            if release is not None:
                self._score_batches(
                    agent, Model(self._settings, release.publication, release.number, release.novelty)
                )
        labels = self._get_vote_labels(agent)
        agent.is_abstaining = not self._votes.has_enough_clips(labels, PhaseKind.LABELLED)
        agent.review.has_clips = self._votes.has_enough_clips(labels, PhaseKind.REVIEW)

    def _score_batches(self, agent: SensorAgent, model: Model) -> None:
        sensor, threshold = agent.sensor_index, model.publication.threshold
        result = self._assess_nights(sensor, model)
        scores, is_uncertain = result.scores, result.is_uncertain
        if sensor in self.liars:
            scores = threshold + forge_margins(sensor, np.arange(self.night_count))
            is_uncertain = np.zeros_like(is_uncertain)
        clip_scores = list(
            zip(compute_score_bins(scores, threshold).tolist(), is_uncertain.tolist(), strict=True)
        )
        for number, entry in list(enumerate(agent.journal.entries))[-HISTORY_NIGHT_COUNT:]:
            if entry.release != model.version or not entry.batch.score_bin:
                agent.journal.rescore_batch(
                    number, score_batch(entry.batch, [clip_scores[number]]), model.version
                )
                if entry.batch.score_bin:
                    agent.reporter.resend_batches(number)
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
        self.counts[kind] += 1
