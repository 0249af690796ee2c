"""The leader's round schedule: closes a round at its deadline, or delays it and says why."""

import dataclasses
from typing import Literal

from msgspec.structs import replace

from maskvote.cloud.gateways.publisher import UPDATE_PARTS, Publisher
from maskvote.cloud.gateways.round_deadline import (
    Deadline,
    correct_deadline,
    find_announced_deadline,
    get_published_deadline,
)
from maskvote.cloud.rounds.collection import Collection
from maskvote.cloud.rounds.handover import Handover, create_handover
from maskvote.cloud.rounds.heartbeats import WRITE_DELAY_S, HeartbeatSender
from maskvote.cloud.rounds.stalls import StallRegister
from maskvote.cloud.state.assignments import get_district_gateways, list_gateway_districts
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.invitations import has_outdated_poll_interval
from maskvote.cloud.state.review_state import start_review
from maskvote.cloud.state.version_change import build_version_change
from maskvote.cloud.state.waits import WakeEvidence
from maskvote.protocol.backhaul_messages import EarlySummaries, RoundSchedule, SummaryReport, TallyReport
from maskvote.protocol.config import CloudConfig
from maskvote.protocol.log_messages import NULL_BALLOT
from maskvote.protocol.round_quorum import get_required_turnout
from maskvote.runtime.host import Callback, Host, Timer

Phase = Literal["no_leader", "follower", "collect", "report", "commit", "delayed", "paused", "finished"]

ROUND_PARTS = (*UPDATE_PARTS, "control", "learning", "trusted")
# Gateways that return together, as after an outage, join one attempt.
RETRY_DELAY_S = 0.2
# How long the leader waits for a district with neither gateway connected; above the longest redial delay.
REDIAL_GRACE_S = 1.5
# On a fast backhaul the first pass runs this long before the deadline, or this share of the period.
EARLY_PASS_LEAD_S, EARLY_PASS_LEAD_PERIODS = 3.0, 0.15
MIN_EARLY_PASS_LEAD_S = 0.25
# From this attempt on, a change of sensors or plan ends a delayed round in which every district reported.
MAX_PENDING_CHANGE_ATTEMPT = 2
# A labelled round with only abstentions waits this long for the labelled sensors. Then the review starts.
MAX_ABSTAINED_ATTEMPT = 8
# Longer than a client retries a command, which may need the longer election timeout that its failures cause.
BACKOFF_CHECK_INTERVAL_S = 30.0


def get_early_pass_lead_s(round_period_s: float) -> float:
    return min(EARLY_PASS_LEAD_S, EARLY_PASS_LEAD_PERIODS * round_period_s)


class Coordinator:
    """Attempts are not logged, since a delayed round may lack witnesses.

    A new leader takes the attempt from the cloud nodes' StallRegister or the gateways, whichever is higher.

    `deadline_s` is on the host's `duration_clock`.
    """

    def __init__(
        self,
        host: Host,
        config: CloudConfig,
        state: ClusterState,
        publisher: Publisher,
        stalls: StallRegister,
        on_result: Callback,
    ) -> None:
        self._stalls = stalls
        self._host, self._config, self._state, self._publisher = host, config, state, publisher
        self._on_result, self._heartbeats = on_result, HeartbeatSender(host, config.election_timeout_s)
        self.attempt, self.deadline_s = 0, 0.0
        self.delay_reason: str | None = None
        self.collection: Collection | None = None
        self._handover: Handover | None = None
        self._round_hashes: tuple[bytes, ...] | None = None
        self._round_number: int | None = None
        self._is_proposed = self._has_awaited_redial = False
        self._needs_pending_change = self._needs_review = self._has_no_votes = False
        self._redial_start_s = 0.0
        self._overrun_count = 0  # The deadlines of this round at which a collection was still in progress.
        self._deadline_timer: Timer | None = None
        self._retry_timer: Timer | None = None
        self._early_timer: Timer | None = None
        self._checked_ballot = NULL_BALLOT
        host.clock.call_later(BACKOFF_CHECK_INTERVAL_S, self._check_backoff)

    def _check_backoff(self) -> None:
        """On every node, end the election timeout's back-off once a lasting leader has nothing to commit.

        Time alone must not end it: on slow lines, each leader may collect for minutes before it stalls.
        """
        self._host.clock.call_later(BACKOFF_CHECK_INTERVAL_S, self._check_backoff)
        log = self._state.log
        previous_ballot, self._checked_ballot = self._checked_ballot, log.promised_ballot
        if previous_ballot == log.promised_ballot and log.get_wait_reason() is None and self._is_idle():
            log.reset_backoff()

    def _is_idle(self) -> bool:
        state = self._state
        if state.release_job is not None:
            return False
        if not state.version.is_training or state.is_paused:
            return True
        return self._stalls.get_delay() is None and self.estimate_remaining_s() > 0

    def get_phase(self) -> Phase:
        if not self._state.version.is_training:
            return "finished"
        if self._state.is_paused:
            return "paused"
        if self._is_proposed or (self.collection is not None and self.collection.is_complete):
            return "commit"
        if self.delay_reason is not None:
            return "delayed"
        return "collect" if self.collection is None else "report"

    def is_delayed_without_votes(self) -> bool:
        """Return whether the last attempt found no vote, and awaits none from an omitted district."""
        return self.get_phase() == "delayed" and self._has_no_votes

    def get_schedule(self) -> RoundSchedule:
        state, remaining_s = self._state, self.get_remaining_s()
        is_paused, is_release_pending = state.is_paused, self._publisher.is_release_pending()
        return RoundSchedule(
            state.version.number + 1, self.attempt, remaining_s, is_paused, is_release_pending
        )

    def reset_round(self) -> None:
        """Call after each commit or change of leadership; it acts if the round's inputs have changed."""
        state = self._state
        round_hashes = state.get_part_hashes(ROUND_PARTS) if state.log.is_leader else None
        if round_hashes == self._round_hashes:
            return
        if self._round_hashes is None:
            self._redial_start_s = self._host.clock.get_time_s()
        self._round_hashes, self._is_proposed = round_hashes, False
        self._stop_attempt()
        if round_hashes is None:
            self._round_number = self.delay_reason = None
            return
        if self._round_number != state.version.number + 1:
            self._round_number, self.attempt, self.delay_reason = state.version.number + 1, 0, None
            self._has_awaited_redial = self._has_no_votes = False
            self._overrun_count = 0
            self._adopt_deadline()
            self._adopt_delay()
        else:
            self._publisher.commit_window.close_window()
            self._publisher.send_schedule()
        if self.get_phase() not in ("finished", "paused"):
            self._start_deadline_timer()
            if self.delay_reason is not None:
                self._schedule_retry()

    def take_change(self) -> Change | None:
        """Return the entry that ends the round, once.

        A commit can complete the collection before `reset_round` discards it, by disconnecting a gateway.
        """
        if self._round_hashes != self._state.get_part_hashes(ROUND_PARTS):
            return None
        change = None
        if self.collection is not None and self.collection.is_complete:
            if change := self.collection.build_change(was_delayed=self.delay_reason is not None):
                self._host.record_event("round_proposed", round_number=self._round_number)
        elif self._needs_review or (self._needs_pending_change and self._has_pending_change()):
            # The change waits for the next version, and the round may wait for sensors that it removes.
            now_s, learning = self._host.schedule_clock.get_time_s(), self._state.learning
            if self._needs_review:
                learning = start_review(self._state.parameters.settings, learning)
            evidence = WakeEvidence(get_radio_use=self._publisher.get_radio_use)
            change = build_version_change(
                self._state, now_s, Change({"learning": learning}), evidence=evidence
            )
            self._host.record_event("round_abandoned", round_number=self._round_number)
        elif self._needs_version_after_upgrade():
            now_s = self._host.schedule_clock.get_time_s()
            change = build_version_change(self._state, now_s)
        if change is not None:
            self._stop_attempt()
            self._is_proposed = True
        return change

    def _needs_version_after_upgrade(self) -> bool:
        """The previous release may have left a change that only a version adopts, and no round will close."""
        state = self._state
        if not state.version.is_training:
            return has_outdated_poll_interval(state)
        return state.awaits_upgrade and self._has_pending_change() and not self._are_only_strata_pending()

    def _has_pending_change(self) -> bool:
        state = self._state
        return state.next_fleet != state.fleet or state.next_parameters != state.parameters

    def handle_summaries(self, summaries: EarlySummaries) -> None:
        self._handover = create_handover(self._state, summaries, self._state.get_part_hashes(ROUND_PARTS))
        # A node that was paused read the gateways' countdowns late. The early pass bounds the deadline.
        lead_s = get_early_pass_lead_s(self._state.parameters.round_period_s)
        bound = Deadline(
            summaries.key.round_number, summaries.attempt, self._host.duration_clock.get_time_s() + lead_s
        )
        for session in self._publisher.sessions.values():
            if session.deadline is not None and session.deadline._replace(time_s=bound.time_s) == bound:
                session.deadline = min(session.deadline, bound)

    def keep_tally(self, gateway: int, report: TallyReport) -> bool:
        """Store a tally that was sent for a failover, and return whether it was one."""
        if self._handover is None or report.collection_id != self._handover.summaries.collection_id:
            return False
        if self._is_own_district(gateway, report.district):
            self._handover.tallies[report.district, gateway] = report
        return True

    def handle_report(self, gateway: int, report: SummaryReport | TallyReport) -> None:
        self._heartbeats.send_if_due()
        if not self._is_own_district(gateway, report.district):
            self._host.counters["rejected_foreign_district"] += 1
        elif self.collection is None or not self.collection.is_report_current(report):
            self._host.counters["stale_reports"] += 1
            if (session := self._publisher.sessions.get(gateway)) is not None:
                session.record_late_report(self._host.clock.get_time_s())
        else:
            if self.collection.current_pass.is_suspended and self.get_remaining_s() < MIN_EARLY_PASS_LEAD_S:
                self._open_commit_window()  # The first tallies can precede the deadline's timer.
            self.collection.handle_report(gateway, report)

    def _is_own_district(self, gateway: int, district: int) -> bool:
        return gateway in get_district_gateways(self._state).get(district, ())

    def handle_available(self, gateway: int) -> None:
        if self.collection is not None and not self.collection.is_complete:
            self.collection.current_pass.handle_available(
                gateway, list_gateway_districts(self._state, gateway)
            )
        if self.get_phase() == "delayed" and len(self._publisher.sessions) >= self._state.quorum_size:
            self._schedule_retry()

    def handle_disconnect(self, gateway: int) -> None:
        is_quorum_lost = len(self._publisher.sessions) == self._state.quorum_size - 1
        is_open = self._round_number is not None and self.get_phase() in ("collect", "report")
        if is_quorum_lost and is_open and not self._has_awaited_redial:
            # They are probably redialing, so the round waits briefly instead of being delayed by a period.
            self._heartbeats.stop()
            self._has_awaited_redial, self._redial_start_s = True, self._host.clock.get_time_s()
            if self.collection is not None and self.collection.pass_number == 2:
                self.collection.current_pass.suspend()
            else:
                self._stop_attempt()
            self._start_deadline_timer()
        if self.collection is not None and not self.collection.is_complete:
            self.collection.current_pass.handle_disconnect(
                gateway, list_gateway_districts(self._state, gateway)
            )

    def get_remaining_s(self) -> float:
        return self.deadline_s - self._host.duration_clock.get_time_s()

    def estimate_remaining_s(self) -> float:
        """On a follower, the time that the gateways have left, or else the version's."""
        if self._round_number is not None:
            return self.get_remaining_s()
        deadline = find_announced_deadline(self._host, self._state, self._publisher.list_deadlines())
        return (
            deadline or get_published_deadline(self._host, self._state)
        ).time_s - self._host.duration_clock.get_time_s()

    def _adopt_deadline(self) -> None:
        corrected = correct_deadline(self._host, self._state, self._publisher.list_deadlines())
        _, self.attempt, self.deadline_s = corrected or get_published_deadline(self._host, self._state)
        if corrected is not None and self._state.version.is_training:
            self._record_delay("the deadline in the version is outdated, or a clock has stepped")

    def _adopt_delay(self) -> None:
        if (delay := self._stalls.get_delay()) is not None:
            self.attempt, self.delay_reason = max(self.attempt, delay.attempt), delay.reason
        elif self.attempt > 0:
            self.delay_reason = f"round {self._round_number} was past its deadline under the previous leader"

    def _start_deadline_timer(self) -> None:
        for timer in (self._deadline_timer, self._early_timer):
            if timer is not None:
                timer.cancel()
        clock, remaining_s = self._host.duration_clock, self.get_remaining_s()
        self._deadline_timer = clock.call_later(max(0.0, remaining_s), self._handle_deadline)
        if self.collection is not None and self.collection.is_early:
            return
        lead_s = get_early_pass_lead_s(self._state.parameters.round_period_s)
        self._early_timer = clock.call_later(max(0.0, remaining_s - lead_s), self._start_early_collection)

    def _start_early_collection(self) -> None:
        is_due = self.collection is None and self.get_remaining_s() >= MIN_EARLY_PASS_LEAD_S
        if is_due and self._publisher.is_published() and not self._publisher.measure_backhaul().is_slow:
            self._start_collection(early_deadline_s=self.deadline_s)
            self._host.call_after_sync(self._host.store.prepare_syncs)
        else:
            self._host.record_event("early_pass_ended", round_number=self._round_number, has_probes=False)

    def _schedule_retry(self) -> None:
        if self._retry_timer is None:
            self._retry_timer = self._host.clock.call_later(RETRY_DELAY_S, self._handle_retry)

    def _handle_retry(self) -> None:
        self._retry_timer = None
        if not self._publisher.is_published() or self._is_awaiting_gateways():
            self._schedule_retry()
        elif self.collection is None:
            self._start_collection()

    def _handle_deadline(self) -> None:
        self._deadline_timer = None
        collection = self.collection
        if collection is not None and collection.is_early and not collection.current_pass.is_suspended:
            self._heartbeats.stop()
            collection.current_pass.cancel()
            collection = self.collection = None
        # A new leader cannot ask for reports until a second cloud node has signed the version.
        if not self._publisher.is_published() or self._is_awaiting_gateways():
            self._deadline_timer = self._host.clock.call_later(RETRY_DELAY_S / 20, self._handle_deadline)
        elif collection is not None and collection.current_pass.is_suspended:
            self._record_collection_start()
            collection.current_pass.resume()
        elif collection is None:
            self._start_collection()
        elif self.delay_reason is not None:
            self._restart_or_extend_collection(collection)

    def _restart_or_extend_collection(self, collection: Collection) -> None:
        """A collection may outlast the period, so it restarts only at every power of 2 of such deadlines."""
        awaited = collection.current_pass.list_awaited_gateways()
        needs_awaited = len(self._publisher.sessions.keys() - awaited) < self._state.quorum_size
        if awaited and (needs_awaited or collection.current_pass.has_quorum()):
            self._overrun_count += 1
            if self._overrun_count.bit_count() > 1:
                self._delay_round()
                return
        self._start_collection()

    def _is_awaiting_gateways(self) -> bool:
        """After an election or a loss of sessions, 60% of the gateways are back before the others."""
        if self._host.clock.get_time_s() > self._redial_start_s + REDIAL_GRACE_S:
            return False
        districts = zip(self._state.topology.districts, self._state.rosters, strict=True)
        is_available = self._publisher.is_available
        reported = () if self.collection is None else self.collection.current_pass.reports
        return any(
            len(roster) and index not in reported and not any(map(is_available, entry.get_gateways()))
            for index, (entry, roster) in enumerate(districts)
        )

    def _record_collection_start(self) -> None:
        self._host.record_event("collection_started", round_number=self._round_number, attempt=self.attempt)
        self._open_commit_window()

    def _open_commit_window(self) -> None:
        """A delayed round, or one on slow lines, waits for the gateways and not for this node's CPU."""
        publisher = self._publisher
        is_due = self.delay_reason is None and not publisher.commit_window.is_open
        if is_due and not publisher.measure_backhaul().is_slow:
            publisher.commit_window.open_window()

    def _start_collection(self, early_deadline_s: float | None = None) -> None:
        if self.collection is not None:
            self.collection.current_pass.cancel()
        if early_deadline_s is None:
            self._record_collection_start()
        handover, self._handover = self._handover, None
        if handover and not handover.is_current(self._state, self._round_hashes, self.attempt):
            handover = None
        self.collection = Collection(
            self._host,
            self._config,
            self._state,
            self._publisher,
            self.attempt,
            self._delay_round,
            self._handle_finish,
            self._start_heartbeats,
            self._is_awaiting_gateways,
            self.deadline_s if handover else early_deadline_s,
        )
        if handover is None or early_deadline_s is not None:
            self.collection.start()
        else:
            self._host.counters["round_handovers"] += 1
            self.collection.continue_handover(handover)
            self.collection.current_pass.resume()

    def _start_heartbeats(self) -> None:
        """Fitting the probes blocks the event loop for longer than a heartbeat allows, so this follows it."""
        if self.collection is not None and not self.collection.is_complete:
            self._heartbeats.start(self.get_remaining_s())

    def _handle_finish(self) -> None:
        assert self.collection is not None
        had_heartbeats = self._heartbeats.stop()
        if self.collection.is_complete:
            self._cancel_timers()
            if had_heartbeats:
                self._host.clock.call_later(WRITE_DELAY_S, self._on_result)
            else:
                self._on_result()
            return
        if self.collection.is_early:  # Both passes run again from the deadline, before any delay.
            self._host.record_event("early_pass_ended", round_number=self._round_number, has_probes=False)
            self.collection = None
            if self._deadline_timer is None:
                self._deadline_timer = self._host.clock.call_later(0, self._handle_deadline)
            return
        was_second_pass = self.collection.pass_number == 2 and self.collection.failure is None
        self._delay_round()
        self.collection = None
        if was_second_pass:  # Gateways that missed the first pass may make a quorum now.
            self._schedule_retry()

    def _delay_round(self) -> None:
        """Reopen the round until a later deadline, unless an earlier delay has already done so."""
        assert self.collection is not None
        self._publisher.commit_window.close_window()
        self.delay_reason = self._describe_delay(self.collection)
        now_s, period_s = self._host.duration_clock.get_time_s(), self._state.parameters.round_period_s
        if self._deadline_timer is None:
            # At least half a period, so that the sensors that wake first do not decide the round alone.
            period_count = max(1, round((now_s - self.deadline_s) / period_s) + 1)
            self.attempt += period_count
            self.deadline_s += period_count * period_s
            self._start_deadline_timer()
            self._publisher.send_schedule()
            self._host.counters["round_delays"] += 1
            self._record_delay(self.delay_reason)
        self._stalls.record_delay(self.attempt, self.delay_reason)
        self._has_no_votes = self._lacks_any_vote(self.collection)
        self._needs_pending_change = self._has_pending_change() and self._should_end_round(self.collection)
        self._needs_review = not self._needs_pending_change and self._lacks_labels(self.collection)
        if self._needs_pending_change or self._needs_review:
            self._host.clock.call_later(0, self._on_result)

    def _lacks_labels(self, collection: Collection) -> bool:
        """Return whether a labelled round has the reports and answers that P4 requires, but no vote."""
        turnout = collection.measure_turnout()
        return (
            self._has_no_votes
            and self._state.teacher_number is None
            and turnout.has_gateway_quorum()
            and turnout.abstention_count >= max(1, get_required_turnout(turnout.invited_count))
            and (self.attempt >= MAX_ABSTAINED_ATTEMPT or collection.measures_local_labels())
        )

    def _lacks_any_vote(self, collection: Collection) -> bool:
        """An omitted district may hold votes, so it gets a second deadline."""
        turnout = collection.measure_turnout()
        is_overdue = (
            self.attempt >= MAX_PENDING_CHANGE_ATTEMPT
            and dataclasses.replace(turnout, vote_count=1).is_sufficient()
        )
        return not turnout.vote_count and (is_overdue or not collection.has_omitted_district())

    def _should_end_round(self, collection: Collection) -> bool:
        """Ending a round makes its votes late, so an outage of gateways alone is no reason for it."""
        answered = self._publisher.sessions.keys() - collection.current_pass.list_awaited_gateways()
        if sum(map(self._publisher.is_available, answered)) < self._state.quorum_size:
            return False
        is_overdue, has_all_reports = (
            self.attempt >= MAX_PENDING_CHANGE_ATTEMPT,
            not collection.has_omitted_district(),
        )
        if (
            self._are_only_strata_pending()
        ):  # They choose who is invited, which only a round without votes needs.
            return self._has_no_votes
        return (is_overdue and has_all_reports) or collection.is_blocked_by_pending_sensors(is_overdue)

    def _are_only_strata_pending(self) -> bool:
        state, fleet = self._state, self._state.fleet
        next_fleet = replace(state.next_fleet, epoch=fleet.epoch, strata=fleet.strata)
        return next_fleet == fleet and state.next_parameters == state.parameters

    def _record_delay(self, reason: str) -> None:
        self._host.record_event(
            "round_delayed",
            round_number=self._round_number,
            attempt=self.attempt,
            deadline_s=self._host.schedule_clock.get_time_s() + self.get_remaining_s(),
            reason=reason,
        )

    def _describe_delay(self, collection: Collection) -> str:
        round_number = self._state.version.number + 1
        if collection.failure is not None:
            return f"the leader cannot aggregate round {round_number}: {collection.failure}"
        enrolled, awaited = (
            self._state.topology.list_enrolled_gateways(),
            collection.current_pass.list_awaited_gateways(),
        )
        unavailable = [gateway for gateway in enrolled if not self._publisher.is_available(gateway)]
        return collection.measure_turnout().describe_shortfall(round_number, unavailable, awaited)

    def _stop_attempt(self) -> None:
        self._needs_pending_change = self._needs_review = False
        self._heartbeats.stop()
        self._cancel_timers()
        if self.collection is not None:
            self.collection.current_pass.cancel()
        self.collection = None

    def _cancel_timers(self) -> None:
        for timer in (self._deadline_timer, self._retry_timer, self._early_timer):
            if timer is not None:
                timer.cancel()
        self._deadline_timer = self._retry_timer = None
