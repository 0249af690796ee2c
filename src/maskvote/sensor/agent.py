"""The sensor's state machine, without I/O or a clock of its own: it fetches updates and submits votes."""

from collections.abc import Callable
from enum import Enum
from functools import partial

from maskvote.protocol.releases import Release
from maskvote.protocol.sensor_messages import FetchReply, FetchRequest, Participation, Section, Vote
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.runtime.host import Host
from maskvote.sensor.broadcast_listener import BroadcastListener
from maskvote.sensor.budget import AirtimeBudget
from maskvote.sensor.config import Enrollment, SensorConfig
from maskvote.sensor.device_status import DeviceStatus
from maskvote.sensor.fetching import Fetcher
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.journal import Journal
from maskvote.sensor.ledger import Boot
from maskvote.sensor.link import Failure, RadioLink, Task
from maskvote.sensor.pacing import PACING_WINDOW_S
from maskvote.sensor.pending_votes import PendingVotes
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.report_queries import send_backlog
from maskvote.sensor.reporter import Reporter
from maskvote.sensor.review_inputs import ReviewInputs
from maskvote.sensor.round_listener import RoundListener
from maskvote.sensor.signal_listener import SignalListener
from maskvote.sensor.state import SensorStore
from maskvote.sensor.wake_timing import WakeTiming


class WakeResult(Enum):
    VOTE_NEEDED = 0
    VOTE_SAVED = 1
    VOTE_RECEIVED = 2
    VOTE_REFUSED = 3
    NOT_INVITED = 4
    UNREACHABLE = 5
    OVER_BUDGET = 6
    LISTENED = 7  # to a broadcast window or for the wake-up signal, without a fetch
    VERSION_ANNOUNCED = 8  # The vote is needed, and its version comes by broadcast.


DoneCallback = Callable[[WakeResult], None]


class SensorAgent:
    """`host.clock` times replies, and `host.duration_clock` the budget and the wakes.

    Its owner sets `is_abstaining` while there are too few labelled clips to vote, and adds their batches to
    `journal`. Results are delivered after the store is synced. All that a later wake depends on is stored, so
    a restart between two wakes changes only the sessions and the boot count.
    """

    def __init__(
        self,
        host: Host,
        config: SensorConfig,
        enrollment: Enrollment,
        send_datagram: Callable[[int, bytes], None],
        count_addresses: Callable[[int], int] = lambda _: 1,
        boot: Boot | None = None,
    ) -> None:
        self.host, self.sensor_index, self.settings = (
            host,
            config.sensor_index,
            enrollment.parameters.settings,
        )
        self.has_standby, self.is_abstaining, self._is_stopped = len(config.gateways) > 1, False, False
        self.store = store = SensorStore(host, config.sensor_index)
        self.models = HeldModels(store, config, enrollment)
        self.review = ReviewInputs(store, enrollment, self.models)
        self.clock = PersistentClock(store)
        boot = boot or Boot()
        self.budget = AirtimeBudget(store, config, self.clock, boot)
        self.timing = WakeTiming(store, self.clock, enrollment.parameters.round_period_s, self.models)
        self.journal, self.device = Journal(store, boot.kernel_id), DeviceStatus(store, self.clock)
        self.reporter = Reporter(store, config, self.journal)
        self._update_pacing()
        self._link = link = RadioLink(
            store, config, self.budget, self.clock, self.timing, send_datagram, count_addresses
        )
        self.votes = PendingVotes(store, link)
        self.listener = BroadcastListener(store, config, self.settings, self.models, self.budget, self.timing)
        self.signal = SignalListener(
            store, config, enrollment.cluster_id, self.models, self.budget, self.timing, self.listener
        )
        self.rounds = RoundListener(store, config, self.budget)
        self._fetcher = Fetcher(
            store,
            enrollment,
            link,
            self.models,
            self.review,
            self.journal,
            self.reporter,
            self.votes,
            self.listener,
            self.signal,
            self.rounds,
            self.device,
        )
        self._last_gateway: int | None = None
        self._wake_s = self.next_wake_s

    @property
    def version(self) -> Version:
        return self.models.version

    @property
    def release(self) -> Release | None:
        return self.models.release

    @property
    def next_wake_s(self) -> float:
        return self.timing.next_wake_s

    @next_wake_s.setter
    def next_wake_s(self, time_s: float) -> None:
        self.timing.next_wake_s = time_s

    @property
    def is_busy(self) -> bool:
        return self._link.is_busy

    def handle_datagram(self, gateway_index: int, data: bytes) -> None:
        self._link.handle_datagram(gateway_index, data)

    def stop(self) -> None:
        """Send nothing more, and record the time up to now."""
        self._is_stopped = True
        self._link.cancel_wait()
        self.listener.stop()
        self.signal.stop()
        self.rounds.stop()
        self._save_clocks()

    def fetch(self, on_done: DoneCallback) -> None:
        """Send the report, learn what is new and the last vote's outcome, and resend an unsaved vote."""
        self._link.start_task(self._run_task(self._run_fetch(), on_done))

    def submit_vote(self, payload: bytes, on_done: DoneCallback) -> None:
        """Vote on `version`. A vote that is already kept for this round is sent in place of `payload`."""
        vote = self.votes.get_vote(self.version) or self.votes.store_vote(self.version, payload)
        self._link.start_task(self._run_task(self._run_vote(vote), on_done))

    def receive_broadcast(self, on_done: DoneCallback) -> None:
        """Call this at `listener.get_window_time_s()`, outside a wake."""
        self.listener.start_window(partial(self._finish_window, on_done))

    def receive_round(self, on_done: DoneCallback) -> None:
        """Call this at `rounds.get_start_s()`. The result is VOTE_NEEDED if the version has arrived."""

        def apply_sections(gateway_index: int, sections: dict[Section, bytes] | None) -> None:
            held = FetchRequest(self.models.base.number, held_release=self.models.verified_release_number)
            is_received = sections is not None and self._fetcher.apply_models(gateway_index, held, sections)
            if is_received:  # A round that is still acknowledged was pending in the announcing reply.
                self.votes.record_outcome(Outcome.PENDING, self.version.number)
            self.host.counters["rounds_received" if is_received else "rounds_missed"] += 1
            result = (
                WakeResult.VOTE_NEEDED if is_received and self.version.is_training else WakeResult.LISTENED
            )
            if result is WakeResult.LISTENED:
                self.next_wake_s = min(self.next_wake_s, self.rounds.slot_s)
            self._save_clocks()
            self.host.call_after_sync(partial(self._deliver_result, on_done, result))

        self.rounds.start_reception(apply_sections)

    def submit_vote_in_slot(self, payload: bytes, on_done: DoneCallback) -> None:
        """Call this at `rounds.slot_s`. After the deadline, a fetch first asks whether the round is open."""
        if self.host.duration_clock.get_time_s() < self.timing.deadline_s:
            return self.submit_vote(payload, on_done)
        if self.votes.get_vote(self.version) is None:
            self.votes.store_vote(self.version, payload)
        self.fetch(on_done)

    def start_scan(self, on_done: DoneCallback) -> bool:
        """Call this at a start. Return whether the sensor listens first; `on_done` then follows the sync."""
        if is_scanning := not self.reporter.list_urgent_gateways() and self.signal.start_scan():
            self.host.call_after_sync(partial(self._deliver_result, on_done, WakeResult.LISTENED))
        return is_scanning

    def check_signal(self, on_done: DoneCallback) -> None:
        """Call this at `signal.get_check_time_s()`, outside a wake."""
        release_number, wake_s = self.models.verified_release_number, self.next_wake_s

        def finish_check(has_listened: bool) -> None:
            if self.next_wake_s > wake_s:  # A header has spread the fetches after a restart.
                self.schedule_alarm_report()
            if not has_listened:
                return self._deliver_result(on_done, WakeResult.LISTENED)
            self._finish_window(on_done, self.models.verified_release_number > release_number)

        self.signal.start_check(finish_check)

    def send_reports(self, on_done: Callable[[], None]) -> None:
        """Send the due batches to the gateway in use, outside a wake."""

        def run_queries() -> Task[None]:
            yield from send_backlog(self._link, self.reporter, self._link.failover.list_gateways()[0])
            on_done()

        self._link.start_task(run_queries())

    def schedule_alarm_report(self) -> None:
        """Advance the next wake if a gateway lacks a batch that could start an alarm."""
        if self.reporter.list_urgent_gateways() and not self.timing.is_in_outage:
            self.timing.advance_wake(self.timing.draw_report_delay_s())

    def _run_task(self, task: Task[WakeResult], on_done: DoneCallback) -> Task[None]:
        result = yield from task
        if self.timing.is_paced:
            self._pace_wake()
        self._save_clocks()
        self.host.call_after_sync(partial(self._deliver_result, on_done, result))

    def _run_fetch(self) -> Task[WakeResult]:
        timing, self._wake_s = self.timing, self.host.duration_clock.get_time_s()
        self.budget.start_wake()
        result = yield from self._fetcher.fetch_reply(self.is_abstaining)
        if not isinstance(result, Failure):
            return (yield from self._handle_reply(*result))
        timing.handle_failure(self._wake_s, result is Failure.UNREACHABLE)
        if self._fetcher.is_revoked and timing.is_in_outage and not self.votes.record.unlogged_rounds:
            self.next_wake_s = self.host.duration_clock.get_time_s() + timing.max_sleep_s
        return WakeResult[result.name]

    def _handle_reply(self, gateway_index: int, reply: FetchReply) -> Task[WakeResult]:
        self._last_gateway, participation = gateway_index, reply.participation
        self._update_pacing()
        self.schedule_alarm_report()
        self.votes.record_outcomes(reply, self.version.number)
        vote = self.votes.get_vote(self.version)
        if Section.ROUND_BROADCAST in reply.sections:  # The held version is an earlier one.
            return WakeResult.VERSION_ANNOUNCED
        if participation is Participation.NOT_INVITED or not self.version.is_training:
            return WakeResult.NOT_INVITED
        # A gateway that was told an older version may have answered for that version's round.
        if participation is Participation.VOTE_NEEDED or self.models.base.number < self.version.number:
            return WakeResult.VOTE_NEEDED if vote is None else (yield from self._run_vote(vote))
        if vote is None:  # The gateway has a vote that this disk has lost.
            return WakeResult[f"VOTE_{participation.name}"]
        self.votes.record_status(vote, VoteStatus[participation.name], gateway_index)
        if self.votes.record.status is VoteStatus.SAVED:
            return WakeResult.VOTE_SAVED
        return (yield from self._run_vote(vote, is_second_copy=True))

    def _run_vote(self, vote: Vote, is_second_copy: bool = False) -> Task[WakeResult]:
        failure = yield from self.votes.send_vote(vote, self._last_gateway, is_second_copy)
        if (status := self.votes.record.status) is not None:
            return WakeResult[f"VOTE_{status.name}"]
        self.timing.advance_wake(self.timing.round_period_s)  # The invitation may last another round.
        return WakeResult.VOTE_REFUSED if failure is None else WakeResult[failure.name]

    def _pace_wake(self) -> None:
        """The pacing that one gateway causes delays the other's cross-check by at most a longest sleep."""
        paced_s = self.budget.pacer.delay_wake(
            self.next_wake_s, min(self.timing.round_period_s, PACING_WINDOW_S)
        )
        cheapest = min(self._link.clients, key=self.budget.get_used_bytes)
        check_s = self._link.failover.get_check_time_s(cheapest) + self.timing.max_sleep_s
        is_unaffordable = check_s <= self._wake_s  # It was overdue in this wake, and has found no budget.
        self.next_wake_s = paced_s if is_unaffordable else min(paced_s, max(check_s, self.next_wake_s))

    def _finish_window(self, on_done: DoneCallback, has_new_release: bool) -> None:
        if has_new_release:
            self._link.discard_downloads()
        self._save_clocks()
        self.host.call_after_sync(partial(self._deliver_result, on_done, WakeResult.LISTENED))

    def _update_pacing(self) -> None:
        """A training schedule of less than an hour may use the whole hour's budget."""
        schedule_s = self.settings.round_count * self.timing.longest_period_s
        self.budget.pacer.window_s = min(PACING_WINDOW_S, schedule_s)

    def _save_clocks(self) -> None:
        sleep_s = self.listener.get_power_off_s() * self.clock.can_power_off
        self.clock.save_row(sleep_s)
        self.journal.save_counter(round(sleep_s))
        self.budget.save_rows()

    def _deliver_result(self, on_done: DoneCallback, result: WakeResult) -> None:
        if not self._is_stopped:
            on_done(result)
