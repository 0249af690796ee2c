"""The sensor's state machine, without I/O or a clock of its own: it fetches updates and submits votes."""

from collections.abc import Callable
from enum import Enum
from functools import partial

from msgspec.structs import replace

from maskvote.protocol import coap
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.keys import is_key_set_valid
from maskvote.protocol.label_pages import decode_label_page
from maskvote.protocol.releases import Release
from maskvote.protocol.reports import Report
from maskvote.protocol.sensor_messages import FetchReply, FetchRequest, Participation, Section, Vote
from maskvote.protocol.updates import decode_key_set
from maskvote.protocol.versions import Version, compute_version_hash
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.runtime.host import Host
from maskvote.sensor.budget import CHARGE_LIFETIME_S, AirtimeBudget
from maskvote.sensor.charges import BUCKET_LENGTH_S
from maskvote.sensor.client import MAX_SHORT_REPLY_BYTES, GatewayClient
from maskvote.sensor.config import Enrollment, SensorConfig
from maskvote.sensor.datagram_limits import DatagramLimits
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.journal import Journal
from maskvote.sensor.link import Failure, Operation, RadioLink
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.report_queries import ReportQueries
from maskvote.sensor.reporter import Reporter
from maskvote.sensor.review_inputs import ReviewInputs
from maskvote.sensor.state import VOTE_TABLE, SensorStore, VoteRecord
from maskvote.sensor.unanswered_airtime import UnansweredAirtime
from maskvote.sensor.update_checks import UpdateChecks
from maskvote.sensor.wake_timing import WakeTiming

MAX_LABEL_PAGE_COUNT = 32  # per wake
# Bounds the airtime of a version and a release, also if each small block needs a session of its own.
MAX_DOWNLOAD_BYTES_PER_WEIGHT = 4
CHECK_DELAY_S = 1.0  # after an update check's deadline, so that the next wake finds it due
SUSPECT_USAGE_SHARE = 0.25  # of the budget; a gateway whose usage adds more to the ledger is cross-checked
# With more pending votes, the oldest could be evicted here or at the gateway before it is declared again.
MAX_ROTATED_VOTE_COUNT = messages.MAX_UNLOGGED_VOTE_COUNT // 2

_INCOMPATIBILITIES = {
    coap.BAD_REQUEST: "it cannot decrypt or parse the request; check secret, and upgrade the older side",
    coap.FORBIDDEN: "it does not serve this sensor; check gateways, and whether the sensor is revoked",
    coap.NOT_FOUND: "it uses another format of the sensor protocol; upgrade the older side",
    coap.NOT_ACCEPTABLE: "its specification differs; check enrollment_file, and upgrade the older side",
}


class WakeResult(Enum):
    VOTE_NEEDED = 0
    VOTE_SAVED = 1
    VOTE_RECEIVED = 2
    VOTE_REFUSED = 3
    NOT_INVITED = 4
    UNREACHABLE = 5
    OVER_BUDGET = 6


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
    ) -> None:
        parameters = enrollment.parameters
        self.host, self.sensor_index, self.settings = host, config.sensor_index, parameters.settings
        self.has_standby, self.is_abstaining = len(config.gateways) > 1, False
        self._store = store = SensorStore(host, config.sensor_index)
        self.models = HeldModels(store, config, enrollment)
        self.review = ReviewInputs(store, enrollment, self.models)
        self.clock = PersistentClock(store)
        self.timing = WakeTiming(store, self.clock, parameters.round_period_s, self.version)
        self._anchor, self.journal = enrollment.anchor, Journal(store)
        self.reporter = Reporter(store, config, self.journal)
        self.budget = AirtimeBudget(store, config, self.clock)
        self._update_pacing()
        self._checks = UpdateChecks(store, config, self.settings, self.models, self.budget, self.clock)
        limits = DatagramLimits(store, self.journal, self.budget.max_datagram_bytes)
        self._link = RadioLink(
            store,
            config,
            self.budget,
            self.timing,
            self._checks,
            limits,
            UnansweredAirtime(store, self.clock),
            send_datagram,
            count_addresses,
        )
        self._reports = ReportQueries(self._link, self.reporter)
        self._wake_start_s = host.duration_clock.get_time_s()
        self._record = store.load_row(VOTE_TABLE, VoteRecord) or VoteRecord()
        self._last_client: GatewayClient | None = None
        self._is_stopped = self._has_more_labels = self._is_usage_raised = self._has_rejected_labels = False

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

    def expire_timeout(self) -> None:
        """Retry now, as if the reply timeout had passed."""
        self._link.expire_timeout()

    def stop(self) -> None:
        """Send nothing more, and record the time up to now."""
        self._is_stopped = True
        self._link.cancel_operation()
        self._save_clocks()
        self.budget.save_ledger()

    def save_rows(self) -> None:
        """Rewrite every stored row from memory, which repairs a damaged one."""
        for part in (
            self.models,
            self.timing,
            self.journal,
            self.review,
            self.reporter,
            self._checks,
            self._link,
        ):
            part.save_rows()
        self._save_clocks()
        self._save_record()

    def fetch(self, on_done: DoneCallback) -> None:
        """Send the report, learn what is new and the last vote's outcome, and resend an unsaved vote."""
        self.timing.start_cross_check(self._link.gateway_in_use)
        suspected = self.timing.suspected_gateway
        clients, confirming = self._link.list_clients(), self.budget.take_confirming_gateway()
        clients.sort(key=lambda client: client.gateway_index != confirming)
        clients.sort(key=lambda client: client.gateway_index == suspected)
        resuming = self.timing.resuming_gateway
        clients.sort(key=lambda client: client.gateway_index != resuming)
        is_cross_check = (suspected, resuming, confirming) != (None, None, None)
        self._wake_start_s = self.host.duration_clock.get_time_s()
        self._checks.start_wake()
        run_fetch = partial(self._run_fetch, clients, on_done, 0, is_cross_check)
        urgent = [] if self.timing.is_in_outage else self.reporter.list_urgent_gateways()
        queried = clients[self._link.download is None :]  # A fetch that resumes a download carries no report.
        self._reports.send_backlogs(
            [client for client in queried if client.gateway_index in urgent],
            partial(self._check_updates, clients[1:], run_fetch),
        )

    def send_reports(self, on_done: Callable[[], None]) -> None:
        """Send the due batches to the gateway in use, outside a wake."""
        self._reports.send_backlogs(self._link.list_clients()[:1], on_done)

    def schedule_alarm_report(self) -> None:
        """Advance the next wake if a gateway lacks a batch that could start an alarm."""
        if self.reporter.list_urgent_gateways() and not self.timing.is_in_outage:
            self.timing.advance_wake(self.timing.draw_report_delay_s())

    def submit_vote(self, payload: bytes, on_done: DoneCallback) -> None:
        """Vote on `version`. A vote that is already kept for this round is sent in place of `payload`."""
        record, round_number = self._record, self.version.number + 1
        if record.vote is None or record.vote.round_number != round_number:
            prefix = compute_version_hash(self.version)[: messages.HASH_PREFIX_SIZE_BYTES]
            record.vote, record.status = Vote(round_number, prefix, self.version.epoch, payload), None
            self._save_record()
            self._store.record_event("vote_sent", round_number=round_number, payload=payload)
        self._run_vote(record.vote, self._link.list_clients(self._last_client), on_done)

    # Fetching

    def _run_fetch(
        self,
        clients: list[GatewayClient],
        on_done: DoneCallback,
        repeat_count: int = 0,
        is_cross_check: bool = False,
    ) -> None:
        budget, clock, request = self.budget, self.host.duration_clock, FetchRequest(0)
        wake_s, is_resumed, first_client = clock.get_time_s(), False, clients[0]
        added_bytes, contacted = budget.added_bytes, dict[int, GatewayClient]()

        def start_fetch(client: GatewayClient) -> None:
            nonlocal is_resumed, request
            is_resumed, request = self._link.download is not None, self._build_request(client)
            extend_request = partial(self._extend_request, client.gateway_index)
            client.start_fetch(request, self._link.download, extend_request)
            contacted[client.gateway_index] = client

        def handle_reply(client: GatewayClient, reply: FetchReply | VoteStatus) -> bool:
            assert isinstance(reply, FetchReply)
            self._link.unanswered.confirm_request()
            for section in (Section.VERSION, Section.RELEASE, Section.TEACHER) * (
                is_resumed and self._checks.is_download_outdated
            ):
                reply.sections.pop(section, None)
            self._checks.is_download_outdated = False
            age_s = None if is_resumed else clock.get_time_s() - wake_s
            if reply.sections and (reason := self._apply_sections(client, reply.sections, age_s)):
                self.host.counters[f"rejected_{reason}"] += 1
                return False
            if client is not first_client:
                self._checks.record_contact(first_client.gateway_index, has_failed=True)
            if not is_resumed:  # A resumed reply may be old.
                self._checks.record_contact(client.gateway_index)
            self._reports.finish_fetch(
                contacted.values(), {client: reply.sections}, partial(continue_wake, client, reply)
            )
            return True

        def continue_wake(client: GatewayClient, reply: FetchReply) -> None:
            has_more_labels, self._has_more_labels = self._has_more_labels, False
            # A resumed reply's header is old, and a newer version may exist.
            if is_resumed or (has_more_labels and repeat_count < MAX_LABEL_PAGE_COUNT):
                self._run_fetch(self._link.list_clients(client), on_done, repeat_count + 1)
            else:
                self._handle_round_state(client, reply, on_done)

        def handle_failure(failure: Failure) -> None:
            if failure is Failure.OVER_BUDGET and budget.added_bytes > added_bytes:
                self._select_resuming_gateway(operation.clients[0], budget.added_bytes - added_bytes)
            unchecked = [first_client] * (failure is Failure.OVER_BUDGET)
            finish_fetch = partial(
                self._handle_failed_fetch, failure, wake_s, self._record_refusals(), on_done
            )
            self._reports.finish_fetch(
                contacted.values(), {}, partial(self._check_updates, unchecked, finish_fetch)
            )

        # A round is skipped unless its vote is affordable too; the cap lets a tiny budget follow versions.
        vote_cost = budget.get_cost_bytes(self.settings.vote_size_bytes + MAX_SHORT_REPLY_BYTES)
        spare_bytes = min(
            vote_cost + 2 * budget.get_cost_bytes(MAX_SHORT_REPLY_BYTES), budget.capacity_bytes // 4
        )
        operation = Operation(clients, start_fetch, handle_reply, handle_failure, spare_bytes)
        operation.is_cross_check = is_cross_check
        is_invited = self.version.invites_everyone and self.version.is_training
        operation.is_vote_due = is_cross_check and is_invited and not self.reporter.list_urgent_gateways()
        self._link.run_operation(operation)

    def _extend_request(
        self, gateway_index: int, request: FetchRequest, max_size_bytes: int
    ) -> tuple[FetchRequest, Report | None]:
        request, report = self.reporter.extend_request(gateway_index, request, max_size_bytes)
        return self._link.unanswered.extend_request(request, max_size_bytes), report

    def _check_updates(self, clients: list[GatewayClient], on_done: Callable[[], None]) -> None:
        """Query the one in `clients`, if any, for a version and a release, if its update check is due."""
        if not clients or self.timing.is_in_outage or not self._checks.is_due(clients[0].gateway_index):
            on_done()
            return
        client, models, clock = clients[0], self.models, self.host.duration_clock
        start_s, added_bytes = clock.get_time_s(), self.budget.added_bytes
        request = FetchRequest(
            models.base.number,
            key_generation=models.key_set.generation,
            held_release=models.verified_release_number,
            needs_clock=self.budget.needs_clock,
            needs_version=True,
        )

        def handle_result(result: FetchReply | Failure) -> None:
            if self.budget.added_bytes != added_bytes:
                self._checks.record_contact(client.gateway_index, result is Failure.UNREACHABLE)
            if isinstance(result, FetchReply):
                kinds = Section.KEY_SET, Section.VERSION, Section.RELEASE, Section.CLOCK
                sections = {kind: result.sections[kind] for kind in kinds if kind in result.sections}
                if reason := self._apply_sections(client, sections, clock.get_time_s() - start_s):
                    self.host.counters[f"rejected_{reason}"] += 1
                held = models.base.number, models.verified_release_number
                if self._link.download is not None and held != (request.held_version, request.held_release):
                    self._checks.is_download_outdated = True
            on_done()

        self._run_query([client], request, handle_result)

    def _run_query(
        self,
        clients: list[GatewayClient],
        request: FetchRequest,
        on_result: Callable[[FetchReply | Failure], None],
    ) -> None:
        """Ask at most one gateway, without an effect on the round, the schedule or a partial download."""
        specification = messages.get_specification_prefix(self.settings)
        request = replace(request, specification=specification, supports_sections=True, is_query=True)

        def handle_reply(_: GatewayClient, reply: FetchReply | VoteStatus) -> bool:
            assert isinstance(reply, FetchReply)
            on_result(reply)
            return True

        start_query = partial(GatewayClient.start_fetch, request=request)
        self._link.run_operation(
            Operation(clients, start_query, handle_reply, on_result, is_optional=True, is_query=True)
        )

    def _select_resuming_gateway(self, client: GatewayClient, spent_bytes: int) -> None:
        """Stay with the gateway at which the budget ran out, since only it may hold the partial download.

        Leave it if its reply may be endless.
        """
        budget = self.budget
        download_bytes = budget.get_cost_bytes(MAX_DOWNLOAD_BYTES_PER_WEIGHT * self.settings.weight_count)
        allowance_bytes = max(budget.capacity_bytes, download_bytes)
        if self.timing.charge_unfinished_fetch(spent_bytes, allowance_bytes):
            self.timing.resume_at_gateway(client.gateway_index)
        else:
            self.timing.suspect_gateway(client.gateway_index)
            self.reporter.skip_gateway(client.gateway_index)

    def _record_refusals(self) -> bool:
        """Return whether all gateways say, with authentication, that this sensor is revoked."""
        clients = self._link.list_clients()
        for client in clients:
            if reason := _INCOMPATIBILITIES.get(client.error_code):
                self._store.record_event(
                    "gateway_incompatible", gateway_index=client.gateway_index, reason=reason
                )
        if any(client.error_code == coap.FORBIDDEN for client in clients):
            self._rotate_unlogged_rounds()  # A revoked sensor gets this code instead of Outcome.PENDING.
        return all(
            client.error_code == coap.FORBIDDEN and client.refusal_sections is not None for client in clients
        )

    def _handle_failed_fetch(
        self, failure: Failure, wake_s: float, is_revoked: bool, on_done: DoneCallback
    ) -> None:
        timing, clock = self.timing, self.host.duration_clock
        is_extra_wake = timing.handle_failure(wake_s, failure is Failure.UNREACHABLE, self.version)
        if failure is Failure.OVER_BUDGET:  # A forged retry interval causes no busy loop, and no idle budget.
            min_delay_s = min(BUCKET_LENGTH_S, timing.longest_period_s)
            self.next_wake_s = wake_s + min(max(self.next_wake_s - wake_s, min_delay_s), CHARGE_LIFETIME_S)
        elif is_revoked and timing.is_in_outage and not self._record.unlogged_rounds:
            self.next_wake_s = clock.get_time_s() + (self.version.max_sleep_s or messages.MAX_SLEEP_S)
        finish_wake = partial(self._finish_failed_wake, on_done, failure, not is_extra_wake)
        uptime_s = min(wake_s + self.budget.take_required_uptime_s(), self.next_wake_s) - clock.get_time_s()
        if uptime_s > 0:  # The device may power off once the wake has ended.
            clock.call_later(uptime_s, finish_wake)
        else:
            finish_wake()

    def _update_pacing(self) -> None:
        self.budget.set_schedule_length(self.settings.round_count * self.timing.longest_period_s)

    def _finish_failed_wake(self, on_done: DoneCallback, failure: Failure, is_paced: bool) -> None:
        if self._is_stopped:
            return
        if failure is Failure.UNREACHABLE:
            self.budget.finish_probes()
        self.budget.save_ledger()
        self._finish_wake(on_done, WakeResult[failure.name], is_paced)

    def _build_request(self, client: GatewayClient) -> FetchRequest:
        models, record = self.models, self._record
        return FetchRequest(
            held_version=models.base.number,
            acknowledged_round=record.acknowledged_round,
            key_generation=models.key_set.generation,
            unlogged_round=next(iter(record.unlogged_rounds), 0),
            held_release=models.verified_release_number,
            label_cursor=self.journal.label_cursor,
            is_abstaining=self.is_abstaining,
            needs_clock=self.budget.needs_clock,
            needs_version=self.timing.needs_version,
            sections=self.review.build_request_sections(self.is_abstaining),
            needs_usage=self.budget.needs_usage,
            supports_sections=True,
            specification=messages.get_specification_prefix(self.settings),
        )

    def _apply_sections(
        self, client: GatewayClient, sections: dict[Section, bytes], max_age_s: float | None
    ) -> str | None:
        """Return why the reply was refused, or None. `max_age_s` is None if the reply's age is unknown."""
        if reason := self.models.apply_sections(sections) or self.review.apply_sections(sections):
            return reason
        if Section.LABEL_PAGE in sections:
            self._apply_label_page(sections)
        try:
            if Section.CLOCK in sections and max_age_s is not None:
                reading = messages.decode_clock_reading(sections[Section.CLOCK])
                self.budget.apply_clock_reading(reading, max_age_s, client.gateway_index)
            if Section.USAGE in sections and self.budget.needs_usage:
                max_bytes = self.budget.capacity_bytes - self._checks.reserve_bytes
                missing_bytes = self.budget.apply_usage(
                    min(messages.decode_usage(sections[Section.USAGE]), max_bytes)
                )
                self._checks.add_bytes(client.gateway_index, missing_bytes)
                self._is_usage_raised = missing_bytes > SUSPECT_USAGE_SHARE * self.budget.capacity_bytes
        except ValueError:
            return "malformed_update"
        return None

    def _apply_label_page(self, sections: dict[Section, bytes]) -> None:
        """The rest of the reply stays valid if the page is refused."""
        key_set, cursor = self.models.key_set, self.journal.label_cursor
        try:
            offered = decode_key_set(sections[Section.KEY_SET]) if Section.KEY_SET in sections else key_set
            if offered.generation > key_set.generation and is_key_set_valid(self._anchor, offered):
                key_set = offered
            page = decode_label_page(sections[Section.LABEL_PAGE])
            self.journal.apply_label_page(page, self._anchor.cluster_id, key_set)
            self._has_more_labels = page.has_more and page.cursor != cursor
        except ValueError as error:
            self._has_rejected_labels = True
            self.host.counters["rejected_labels"] += 1
            self._store.record_event("labels_rejected", reason=str(error))

    def _handle_round_state(self, client: GatewayClient, reply: FetchReply, on_done: DoneCallback) -> None:
        record, self._last_client = self._record, client
        self.timing.handle_reply(reply, self.version, client.gateway_index)
        if self._is_usage_raised or self._has_rejected_labels:
            self.timing.suspect_gateway(client.gateway_index)  # It may forge either in every reply.
        self._is_usage_raised = self._has_rejected_labels = False
        self._update_pacing()
        self.schedule_alarm_report()
        self._record_outcomes(reply)
        is_kept = record.vote is not None and record.vote.round_number == self.version.number + 1
        vote = record.vote if is_kept else None
        if reply.participation is Participation.NOT_INVITED or not self.version.is_training:
            self._finish_wake(on_done, WakeResult.NOT_INVITED)
        elif (
            reply.participation is Participation.VOTE_NEEDED or self.models.base.number < self.version.number
        ):
            # A gateway that was told an older version may have answered for that version's round.
            if vote is None:
                self._finish_wake(on_done, WakeResult.VOTE_NEEDED)
            else:
                self._run_vote(vote, self._link.list_clients(client), on_done)
        elif vote is None:  # The gateway has a vote that this disk has lost.
            self._finish_wake(on_done, WakeResult[f"VOTE_{reply.participation.name}"])
        else:
            self._acknowledge_vote(vote, VoteStatus[reply.participation.name], client)
            others = [] if record.status is VoteStatus.SAVED else self._link.list_clients(client)[1:]
            self._run_vote(vote, others, on_done, is_second_copy=True)

    def _record_outcomes(self, reply: FetchReply) -> None:
        """An uncounted vote is declared until the log has it, since the gateway may lose its disk first."""
        record = self._record
        if record.unlogged_rounds and reply.unlogged_outcome is not Outcome.PENDING:
            self._settle_unlogged_vote(record.unlogged_rounds[0], reply.unlogged_outcome)
        else:
            self._rotate_unlogged_rounds()
        round_number, is_pending = record.acknowledged_round, reply.outcome is Outcome.PENDING
        if not round_number or (is_pending and round_number > self.version.number):
            return
        if not is_pending:
            self._store.record_event("vote_outcome", round_number=round_number, outcome=reply.outcome)
        else:
            record.unlogged_rounds.append(round_number)
            if len(record.unlogged_rounds) > MAX_ROTATED_VOTE_COUNT:
                record.unlogged_rounds.sort()
            if len(record.unlogged_rounds) > messages.MAX_UNLOGGED_VOTE_COUNT:
                self._settle_unlogged_vote(min(record.unlogged_rounds), Outcome.UNKNOWN)
        if record.vote is not None and record.vote.round_number == round_number:
            record.vote = record.status = None
        record.acknowledged_round = 0
        self._save_record()

    def _rotate_unlogged_rounds(self) -> None:
        """The declared round's entry may be damaged. Call this only while no fetch awaits its reply."""
        rounds = self._record.unlogged_rounds
        if 1 < len(rounds) <= MAX_ROTATED_VOTE_COUNT:
            rounds.append(rounds.pop(0))
            self._save_record()

    def _settle_unlogged_vote(self, round_number: int, outcome: Outcome) -> None:
        self._record.unlogged_rounds.remove(round_number)
        self._store.record_event("vote_outcome", round_number=round_number, outcome=outcome)
        self._save_record()

    # Voting

    def _run_vote(
        self, vote: Vote, clients: list[GatewayClient], on_done: DoneCallback, is_second_copy: bool = False
    ) -> None:
        def finish_vote(unacknowledged_result: WakeResult) -> None:
            status = self._record.status
            if status is None:  # The invitation may have another chance in the next round.
                self.timing.advance_wake(self.timing.round_period_s)
            self._finish_wake(
                on_done, unacknowledged_result if status is None else WakeResult[f"VOTE_{status.name}"]
            )

        def handle_reply(client: GatewayClient, status: FetchReply | VoteStatus) -> bool:
            assert isinstance(status, VoteStatus)
            if status in (VoteStatus.RECEIVED, VoteStatus.SAVED):
                self._acknowledge_vote(vote, status, client)
            else:
                self._store.record_event("vote_refused", round_number=vote.round_number, status=status)
            if status in (VoteStatus.CONFLICT, VoteStatus.MALFORMED) and self._record.status is None:
                self._record.vote = None  # A later acknowledgment would be for another payload.
                self._save_record()
            finish_vote(WakeResult.VOTE_REFUSED)
            return True

        def handle_failure(failure: Failure) -> None:
            finish_vote(WakeResult[failure.name])

        start_vote = partial(GatewayClient.start_vote, vote=vote)
        operation = Operation(
            clients, start_vote, handle_reply, handle_failure, is_optional=is_second_copy, is_vote=True
        )
        self._link.run_operation(operation)

    def _acknowledge_vote(self, vote: Vote, status: VoteStatus, client: GatewayClient) -> None:
        record = self._record
        if record.status is None or status > record.status:
            record.status, record.acknowledged_round = status, vote.round_number
            self._save_record()
            self._store.record_event(
                "vote_acknowledged",
                round_number=vote.round_number,
                status=status,
                gateway_index=client.gateway_index,
                payload=vote.payload,
            )

    def _save_clocks(self) -> None:
        self.clock.save_row(self.next_wake_s)
        sleep_s = self.next_wake_s - self.host.duration_clock.get_time_s()
        self.journal.save_counter(round(sleep_s) * self.clock.can_power_off)

    def _save_record(self) -> None:
        self._store.save_row(VOTE_TABLE, self._record)

    def _finish_wake(self, on_done: DoneCallback, result: WakeResult, is_paced: bool = True) -> None:
        if is_paced:
            step_s = min(self.timing.round_period_s, CHARGE_LIFETIME_S)
            self.next_wake_s = self.budget.pacer.delay_wake(self.next_wake_s, step_s)
        for client in () if self.timing.is_in_outage else self._link.list_clients():
            # A check that was due in this wake has found no budget, and waits for the next one.
            if (deadline_s := self._checks.get_deadline_s(client.gateway_index)) > self._wake_start_s:
                self.timing.advance_wake(
                    max(deadline_s - self.host.duration_clock.get_time_s(), 0.0) + CHECK_DELAY_S
                )
        self._checks.record_planned_wake(self.next_wake_s)
        self._save_clocks()
        self.host.call_after_sync(partial(self._deliver_result, on_done, result))

    def _deliver_result(self, on_done: DoneCallback, result: WakeResult) -> None:
        if not self._is_stopped:
            on_done(result)
