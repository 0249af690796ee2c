"""One simulated sensor: the production agent and wake scheduler, with misses, reboots and tampering."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from numpy.typing import NDArray

from maskvote.model.phases import PhaseKind
from maskvote.protocol.reports import THRESHOLD_BIN, Batch, BatchSource
from maskvote.protocol.versions import Version
from maskvote.runtime.host import Host
from maskvote.sensor.agent import DoneCallback, SensorAgent, WakeResult
from maskvote.sensor.config import Enrollment, SensorConfig
from maskvote.sensor.ledger import Boot
from maskvote.sensor.schedule import WakeScheduler
from maskvote.simulation.labels import add_labelled_batches
from maskvote.simulation.month import DAY_S
from maskvote.simulation.outages import OutageProcess
from maskvote.simulation.radio.broadcast_receiver import BroadcastReceiver
from maskvote.simulation.radio.event_queue import DriftingClock, SensorClock
from maskvote.simulation.radio.medium import Lane
from maskvote.simulation.radio.transceiver import Transceiver
from maskvote.simulation.scenario import SLOW_RATE_DIVISOR
from maskvote.simulation.sensors import messages
from maskvote.simulation.sensors.trainer import VoteTrainer

MAX_REBOOTS_PER_WAKE = 20
REPORT_RETRY_INTERVAL_S = 10
MAX_BOOT_DURATION_S = 1.0
# A vote leaves this long after its fetch, or after this share of a period if that is shorter.
VOTE_COMPUTATION_S, VOTE_COMPUTATION_SHARE = 1.0, 0.01
NIGHTLY_CLIP_COUNT = 3
_BOOT = Boot(b"simulated")  # A sensor's clock continues through its restarts.


@dataclass
class SensorContext:
    """What the sensors of one process share. The arrays and `period.flags` are by position in the process."""

    enrollment: Enrollment
    trainer: VoteTrainer
    reboot_rate: float
    outages: OutageProcess
    miss_rates: NDArray[np.float64]
    is_slow: NDArray[np.bool_]
    is_polling: NDArray[np.bool_]
    create_host: Callable[[DriftingClock, Lane], Host]
    create_config: Callable[[int, Lane, float], SensorConfig]  # with the sensor's bit rate
    on_wake_end: Callable[["SimulatedSensor", WakeResult], None]  # A missed wake is UNREACHABLE.
    on_window_end: Callable[["SimulatedSensor"], None]
    period: messages.RunPeriod = field(init=False)
    held_sensors: list["SimulatedSensor"] = field(default_factory=list)


class _InterceptedAgent(SensorAgent):
    """Passes the scheduler's calls through `sensor`."""

    sensor: "SimulatedSensor"

    def fetch(self, on_done: DoneCallback) -> None:
        self.sensor.start_fetch(on_done)

    def submit_vote(self, payload: bytes, on_done: DoneCallback) -> None:
        self.sensor.start_vote(payload, on_done)

    def receive_broadcast(self, on_done: DoneCallback) -> None:
        self.sensor.call_when_awake(partial(super().receive_broadcast, on_done))

    def receive_round(self, on_done: DoneCallback) -> None:
        self.sensor.call_when_awake(partial(super().receive_round, on_done))

    def submit_vote_in_slot(self, payload: bytes, on_done: DoneCallback) -> None:
        self.sensor.call_when_awake(partial(super().submit_vote_in_slot, payload, on_done))

    def check_signal(self, on_done: DoneCallback) -> None:
        self.sensor.call_when_awake(partial(super().check_signal, on_done))


class SimulatedSensor:
    """It powers on at `boot_time_s`. While it is in `context.held_sensors`, `payload` can be replaced.

    `unreported_counts` is its row of FleetData.label_counts, until a gateway has acknowledged those clips.
    """

    __slots__ = (
        "_context",
        "_crystal",
        "_is_reporting",
        "_lane",
        "_reboot_count",
        "_scheduler",
        "_transceiver",
        "agent",
        "clock",
        "index",
        "payload",
        "position",
        "unreported_counts",
    )

    def __init__(
        self, context: SensorContext, index: int, position: int, lane: Lane, boot_time_s: float
    ) -> None:
        self._context, self.index, self.position, self._lane = context, index, position, lane
        self.clock, max_drift = SensorClock(lane.queue), 1e-6 * lane.medium.environment.radio.clock_drift_ppm
        self._crystal = DriftingClock(self.clock, 1 + lane.medium.rng.uniform(-max_drift, max_drift))
        rate_divisor = SLOW_RATE_DIVISOR if context.is_slow.item(position) else 1
        self._transceiver = Transceiver(index, lane, self.clock, rate_divisor)
        self.payload, self._reboot_count = b"", 0
        self._is_reporting = False
        self.unreported_counts: NDArray[np.int64] | None = None
        self.clock.call_at(boot_time_s, self._boot_agent)

    def has_flag(self, flag: int) -> bool:
        return bool(self._context.period.flags[self.position] & flag)

    def is_awake(self) -> bool:
        """An outage only keeps a wake from starting."""
        if not self.has_flag(messages.CAN_WAKE):
            return False
        miss_rate, time_s = self._context.miss_rates.item(self.position), self.clock.get_time_s()
        return self.has_flag(messages.HAS_NO_OUTAGES) or not self._context.outages.is_out(
            self.index, miss_rate, time_s
        )

    def call_when_awake(self, callback: Callable[[], None]) -> None:
        """In an outage, the call is late, as that of a timer after a suspend."""
        if self.is_awake():
            return callback()
        context, now_s = self._context, self.clock.get_time_s()
        end_s = context.period.end_s  # The flags may have changed by then.
        if self.has_flag(messages.CAN_WAKE):
            miss_rate = context.miss_rates.item(self.position)
            end_s = context.outages.find_end_s(self.index, miss_rate, now_s, end_s)
        self._call_at(end_s, partial(self.call_when_awake, callback))

    def record_night(self) -> None:
        """Add a batch of quiet clips to the journal, now and every 24 hours."""
        agent = self.agent
        journal, agent.reporter.has_recorder = agent.journal, True
        now = journal.get_stamp()
        batch = Batch(
            BatchSource.STAMPS, journal.last_scan, now, NIGHTLY_CLIP_COUNT, 0, 0, THRESHOLD_BIN // 2
        )
        journal.add_batch(batch, agent.release.number if agent.release else 0)
        journal.record_scan(now)
        self.clock.call_later(DAY_S, self.record_night)

    def report_clips(self) -> None:
        """Boot early and report the clips, since the cloud labels only batches that it has."""
        self._create_agent()
        self._is_reporting = True
        self._send_reports()

    def schedule_reboot(self, time_s: float) -> None:
        """Cut the power, which returns at `time_s`."""
        self.clock.call_at(time_s + self._lane.medium.rng.uniform(0, MAX_BOOT_DURATION_S), self._reboot_agent)

    def start_fetch(self, on_done: DoneCallback) -> None:
        """A missed wake sends nothing, and is repeated one period later."""
        self.agent.is_abstaining, self.agent.review.has_clips = (
            self._is_abstaining(PhaseKind.LABELLED),
            not self._is_abstaining(PhaseKind.REVIEW),
        )
        if not self.is_awake():
            self._context.on_wake_end(self, WakeResult.UNREACHABLE)
            self._call_later(self._context.period.round_period_s, partial(self.start_fetch, on_done))
        elif self._context.reboot_rate:
            SensorAgent.fetch(self.agent, partial(self._draw_reboot, on_done))
        else:
            SensorAgent.fetch(self.agent, on_done)

    def start_vote(self, payload: bytes, on_done: DoneCallback) -> None:
        self.payload = payload
        delay_s = min(VOTE_COMPUTATION_S, VOTE_COMPUTATION_SHARE * self._context.period.round_period_s)
        schedule_vote = partial(self._call_later, delay_s, partial(self._send_vote, on_done))
        if self.has_flag(messages.IS_TAMPERED | messages.IS_LATE):
            self.clock.suspend(schedule_vote)
            self._context.held_sensors.append(self)
        else:
            schedule_vote()

    def _send_vote(self, on_done: DoneCallback) -> None:
        payload, self.payload = self.payload, b""
        SensorAgent.submit_vote(self.agent, payload, on_done)

    def _send_reports(self) -> None:
        self._count_report()
        if self.unreported_counts is not None and self._is_reporting:
            self.agent.send_reports(self._schedule_reports)

    def _count_report(self) -> None:
        if self.unreported_counts is not None and not self.agent.reporter.has_new_batches():
            self.unreported_counts = None
            self.agent.host.counters["reporting_sensors"] += 1

    def _schedule_reports(self) -> None:
        self.clock.call_later(REPORT_RETRY_INTERVAL_S, self._send_reports)

    def _create_agent(self) -> None:
        context = self._context
        host, config = (
            context.create_host(self._crystal, self._lane),
            context.create_config(self.index, self._lane, self._transceiver.bits_per_second),
        )
        self.agent = _InterceptedAgent(
            host, config, context.enrollment, self._transceiver.send_datagram, boot=_BOOT
        )
        self.agent.sensor, self._transceiver.receiver = self, self.agent
        if self.unreported_counts is not None and not self.agent.journal.next_number:
            add_labelled_batches(self.agent.journal, self.unreported_counts)
        if self._lane.medium.environment.radio.broadcast and not context.is_slow.item(self.position):
            self.agent.listener.receiver = receiver = BroadcastReceiver(self.index, self._lane, self.clock)
            if not context.is_polling.item(self.position):
                self.agent.signal.attach_receiver(receiver)
                self.agent.rounds.receiver = receiver

    def _boot_agent(self) -> None:
        if not self._is_reporting:
            self._create_agent()
        self._is_reporting = False
        self._scheduler = WakeScheduler(self.agent, self._compute_vote, self._handle_wake_end)
        self._scheduler.start()

    def _reboot_agent(self) -> None:
        self.agent.host.counters["reboots"] += 1
        self._scheduler.stop()
        self._boot_agent()

    def _call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._call_at(self.clock.get_time_s() + delay_s, callback)

    def _call_at(self, time_s: float, callback: Callable[[], None]) -> None:
        """A reboot cancels `callback`."""
        agent = self.agent
        self.clock.call_at(time_s, lambda: callback() if agent is self.agent else None)

    def _draw_reboot(self, on_done: DoneCallback, result: WakeResult) -> None:
        if (
            self._reboot_count < MAX_REBOOTS_PER_WAKE
            and self._lane.medium.rng.random() < self._context.reboot_rate
        ):
            self._reboot_count += 1
            self._reboot_agent()
        else:
            self._reboot_count = 0
            on_done(result)

    def _is_abstaining(self, kind: PhaseKind) -> bool:
        return not (
            self.has_flag(messages.IS_ATTACKER)
            or self._context.trainer.has_enough_clips(self.position, self.agent, kind)
        )

    def _compute_vote(self, version: Version) -> bytes | None:
        if self._is_abstaining(self.agent.review.vote_kind):
            return None
        is_tampered = self.has_flag(messages.IS_TAMPERED)
        return self._context.trainer.compute_vote(self.position, version, self.agent, is_tampered)

    def _handle_wake_end(self, result: WakeResult) -> None:
        if result is WakeResult.LISTENED:
            return self._context.on_window_end(self)
        self._count_report()
        self._context.on_wake_end(self, result)
