"""One simulated sensor: the production agent and wake scheduler, with misses, reboots and tampering."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.versions import Version
from maskvote.runtime.host import Host
from maskvote.sensor.agent import DoneCallback, SensorAgent, WakeResult
from maskvote.sensor.config import Enrollment, SensorConfig
from maskvote.sensor.ledger import Boot
from maskvote.sensor.schedule import WakeScheduler
from maskvote.simulation.labels import add_labelled_batches
from maskvote.simulation.radio.broadcast_receiver import BroadcastReceiver
from maskvote.simulation.radio.event_queue import SensorClock
from maskvote.simulation.radio.medium import Lane
from maskvote.simulation.radio.transceiver import Transceiver
from maskvote.simulation.sensors import messages
from maskvote.simulation.sensors.trainer import VoteTrainer

MAX_CLOCK_DRIFT = 20e-6
MAX_REBOOTS_PER_WAKE = 20
REPORT_RETRY_INTERVAL_S = 10
MAX_BOOT_DURATION_S = 1.0
# A vote leaves this long after its fetch, or after this share of a period if that is shorter.
VOTE_COMPUTATION_S, VOTE_COMPUTATION_SHARE = 1.0, 0.01
_BOOT = Boot(b"simulated")  # A sensor's clock continues through its restarts.


@dataclass
class SensorContext:
    """What the sensors of one process share. `flags` are those of `period`, by position in the process."""

    enrollment: Enrollment
    trainer: VoteTrainer
    reboot_rate: float
    create_host: Callable[[SensorClock, Lane], Host]
    create_config: Callable[[int, Lane], SensorConfig]
    on_wake_end: Callable[["SimulatedSensor", bool], None]  # with whether a gateway has answered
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
        """A sensor that sleeps through a period misses its windows too."""
        if self.sensor.has_flag(messages.CAN_WAKE):
            super().receive_broadcast(on_done)
        else:
            self.listener.skip_window(lambda _: on_done(WakeResult.LISTENED))


class SimulatedSensor:
    """It powers on at `boot_time_s`. While it is in `context.held_sensors`, `payload` can be replaced.

    `unreported_counts` is its row of FleetData.label_counts, until a gateway has acknowledged those clips.
    """

    __slots__ = (
        "_context",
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
        self.clock = SensorClock(lane.queue, 1 + lane.medium.rng.uniform(-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT))
        self._transceiver = Transceiver(index, lane, self.clock)
        self.payload, self._reboot_count = b"", 0
        self._is_reporting = False
        self.unreported_counts: NDArray[np.int64] | None = None
        self.clock.call_at(boot_time_s, self._boot_agent)

    def has_flag(self, flag: int) -> bool:
        return bool(self._context.period.flags[self.position] & flag)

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
            self._is_abstaining(False),
            not self._is_abstaining(True),
        )
        if not self.has_flag(messages.CAN_WAKE):
            self._context.on_wake_end(self, False)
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
            context.create_host(self.clock, self._lane),
            context.create_config(self.index, self._lane),
        )
        self.agent = _InterceptedAgent(
            host, config, context.enrollment, self._transceiver.send_datagram, boot=_BOOT
        )
        self.agent.sensor, self._transceiver.receiver = self, self.agent
        if self.unreported_counts is not None and not self.agent.journal.next_number:
            add_labelled_batches(self.agent.journal, self.unreported_counts)
        if self._lane.medium.environment.radio.broadcast:
            self.agent.listener.receiver = BroadcastReceiver(self.index, self._lane, self.clock)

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
        """A reboot cancels `callback`."""
        agent = self.agent
        self.clock.call_later(delay_s, lambda: callback() if agent is self.agent else None)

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

    def _is_abstaining(self, is_review: bool) -> bool:
        return not (
            self.has_flag(messages.IS_ATTACKER)
            or self._context.trainer.has_enough_clips(self.position, self.agent, is_review)
        )

    def _compute_vote(self, version: Version) -> bytes | None:
        if self._is_abstaining(self.agent.review.get_teachers() is not None):
            return None
        is_tampered = self.has_flag(messages.IS_TAMPERED)
        return self._context.trainer.compute_vote(self.position, version, self.agent, is_tampered)

    def _handle_wake_end(self, result: WakeResult) -> None:
        if result is WakeResult.LISTENED:
            return self._context.on_window_end(self)
        self._count_report()
        self._context.on_wake_end(self, result not in (WakeResult.UNREACHABLE, WakeResult.OVER_BUDGET))
