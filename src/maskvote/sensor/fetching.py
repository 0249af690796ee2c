"""Fetches from one gateway after the other, until one's reply is verified and current."""

from dataclasses import dataclass
from functools import partial

from maskvote.protocol import coap
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.keys import is_key_set_valid
from maskvote.protocol.label_pages import decode_label_page
from maskvote.protocol.reports import Report
from maskvote.protocol.sensor_messages import FetchReply, FetchRequest, Section
from maskvote.protocol.updates import decode_key_set
from maskvote.sensor.broadcast_listener import BroadcastListener
from maskvote.sensor.client import MAX_SHORT_REPLY_BYTES
from maskvote.sensor.clock_query import query_cloud_clock
from maskvote.sensor.config import Enrollment
from maskvote.sensor.device_status import DeviceStatus
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.journal import Journal
from maskvote.sensor.link import (
    CONTINUATION_SHARE,
    MAX_OPTIONAL_ATTEMPTS,
    Failure,
    Operation,
    RadioLink,
    Task,
)
from maskvote.sensor.pending_votes import PendingVotes
from maskvote.sensor.report_queries import finish_reports, send_backlog
from maskvote.sensor.reporter import Reporter
from maskvote.sensor.review_inputs import ReviewInputs
from maskvote.sensor.round_listener import RoundListener
from maskvote.sensor.signal_listener import SignalListener
from maskvote.sensor.state import SensorStore

_INCOMPATIBILITIES = {
    coap.BAD_REQUEST: "it cannot decrypt or parse the request; check secret, and upgrade the older side",
    coap.FORBIDDEN: "it does not serve this sensor; check gateways, and whether the sensor is revoked",
    coap.NOT_FOUND: "it uses another format of the sensor protocol; upgrade the older side",
    coap.NOT_ACCEPTABLE: "its specification differs; check enrollment_file, and upgrade the older side",
}


@dataclass(slots=True)
class Fetcher:
    store: SensorStore
    enrollment: Enrollment
    link: RadioLink
    models: HeldModels
    review: ReviewInputs
    journal: Journal
    reporter: Reporter
    votes: PendingVotes
    listener: BroadcastListener
    signal: SignalListener
    rounds: RoundListener
    device: DeviceStatus
    is_revoked: bool = False  # All gateways have said so, with authentication, in the last failed fetch.
    _consulted: tuple[int, ...] = ()  # the gateways whose usage this run has applied

    def fetch_reply(self, is_abstaining: bool) -> Task[tuple[int, FetchReply] | Failure]:
        """Send the due reports, and apply a reply. Return it with its gateway's index."""
        link, plan = self.link, self._plan_attempts()
        self.rounds.discard_plan()
        self.signal.end_scan()
        urgent = [] if link.timing.is_in_outage else self.reporter.list_urgent_gateways()
        for index in link.failover.list_gateways(plan[0][0]):
            link.clients[index].is_urgent = index in self.reporter.list_urgent_gateways()
            # The fetch carries the first gateway's report, unless it resumes a download.
            if index in urgent and (index != plan[0][0] or link.downloads.get(index)):
                yield from send_backlog(link, self.reporter, index)
        replies: dict[int, dict[Section, bytes] | None] = {}
        failure, is_suspect = Failure.UNREACHABLE, False
        while plan:
            (index, max_attempt_count), *plan = plan
            client, download = link.clients[index], link.downloads.get(index)
            request = self._build_request(index, is_abstaining, bool(replies) or link.timing.was_unreachable)
            start_s = self.store.host.duration_clock.get_time_s()
            if self._is_first_contact(index):
                link.omit_hello(index)
            client.start_fetch(request, download, partial(self._extend_request, index))
            reply = yield from link.run_operation(
                client, Operation(max_attempt_count, self._get_spare_bytes())
            )
            if reply is Failure.OVER_BUDGET:
                failure, plan = Failure.OVER_BUDGET, plan if self._can_divert(index) else []
            elif not isinstance(reply, FetchReply) or not self._apply_updates(index, request, reply.sections):
                replies[index] = client.refusal_sections
                self.store.host.counters["failovers"] += bool(plan)
            else:
                has_more_labels = self._apply_label_page(reply.sections)
                is_suspect |= has_more_labels is None  # The gateway may forge labels in every reply.
                header_time_s = link.header_time_s  # The queries' replies replace it.
                is_new = download is None and index not in self._consulted
                needs_proof = is_new and self._correct_ledger(index, reply.sections, start_s)
                yield from finish_reports(link, self.reporter, replies | {index: reply.sections}, True)
                if needs_proof:
                    key = self.reporter.report_key
                    is_suspect |= not (yield from query_cloud_clock(self.store.host, link, index, key))
                is_suspect |= needs_proof is None
                # A resumed reply's header is old, and a newer version may exist.
                if download is None and not has_more_labels:
                    link.failover.record_check(index, link.timing.handle_reply(reply) or is_suspect)
                    self.listener.handle_reply(index, reply, header_time_s, request.prefers_broadcast)
                    self.signal.handle_reply(index, reply, header_time_s)
                    self.rounds.handle_reply(index, reply, header_time_s, link.timing.round_period_s)
                    return index, reply
                plan, replies = [(other, None) for other in link.failover.list_gateways(index)], {}
        self._record_refusals()
        yield from finish_reports(link, self.reporter, replies, False)
        return failure

    def _plan_attempts(self) -> list[tuple[int, int | None]]:
        """Return the gateways to try, each with its limit on the attempts."""
        failover, version = self.link.failover, self.models.version
        due = [] if failover.has_missed_wakes() else failover.list_due_gateways()
        first, *others = failover.list_gateways(next(iter(due), self.listener.fallback_gateway))
        plan: list[tuple[int, int | None]] = [(index, None) for index in others]
        is_vote_due = version.invites_everyone and version.is_training and not self.link.timing.is_in_outage
        if due and is_vote_due and not self.reporter.list_urgent_gateways():
            return [(first, MAX_OPTIONAL_ATTEMPTS), *plan, (first, None)]  # The other is tried in time.
        is_probe = not due and failover.has_failed(first) and not all(map(failover.has_failed, others))
        return [(first, 1 if is_probe else None), *plan]

    def _is_first_contact(self, gateway_index: int) -> bool:
        """Whether a gateway may serve the fetch early. A report needs a session, and a probe is cheaper."""
        link = self.link
        return not (
            link.timing.has_had_reply
            or link.clients[gateway_index].has_session
            or link.failover.has_failed(gateway_index)
            or self.reporter.has_backlog(gateway_index)
        )

    def _can_divert(self, gateway_index: int) -> bool:
        """Whether a fetch that finds no budget at that gateway may go to the other one.

        It must not take the budget that this one awaits, or a share that a restored ledger may have spent.
        """
        is_other_unknown = self.link.budget.needs_usage and self._consulted == (gateway_index,)
        return not (self.link.has_share(gateway_index) or is_other_unknown)

    def _get_spare_bytes(self) -> int:
        """A round is skipped unless its vote is affordable too; the cap lets a tiny budget get versions."""
        budget, vote_size_bytes = self.link.budget, self.enrollment.parameters.settings.vote_size_bytes
        cost_bytes = sum(
            budget.get_cost_bytes(size + MAX_SHORT_REPLY_BYTES) for size in (vote_size_bytes, 0, 0)
        )
        return min(cost_bytes, budget.capacity_bytes // 4)

    def _build_request(self, gateway_index: int, is_abstaining: bool, is_last_resort: bool) -> FetchRequest:
        return FetchRequest(
            held_version=self.models.base.number,
            acknowledged_round=self.votes.record.acknowledged_round,
            key_generation=self.models.key_set.generation,
            unlogged_round=next(iter(self.votes.record.unlogged_rounds), 0),
            held_release=self.models.verified_release_number,
            label_cursor=self.journal.label_cursor,
            is_abstaining=is_abstaining,
            is_last_resort=is_last_resort,
            prefers_broadcast=self.listener.start_fetch(gateway_index),
            needs_clock=self.link.budget.needs_clock,
            needs_usage=gateway_index not in self._consulted and self.link.budget.needs_usage,
            needs_version=self.link.timing.needs_version,
            sections=self.review.build_request_sections(is_abstaining),
            supports_sections=True,
            supports_release_base=True,
            capabilities=0 if self.rounds.receiver is None else messages.Capability.BROADCAST_ROUNDS,
            specification=messages.get_specification_prefix(self.enrollment.parameters.settings),
        )

    def _extend_request(
        self, gateway_index: int, request: FetchRequest, max_size_bytes: int
    ) -> tuple[FetchRequest, Report | None]:
        request, report = self.reporter.extend_request(gateway_index, request, max_size_bytes)
        request = self.signal.extend_request(gateway_index, request, max_size_bytes)
        if self.link.clients[gateway_index].is_early:  # A gateway stores the other sections.
            max_size_bytes = 0
        request = self.link.unanswered.extend_request(request, max_size_bytes)
        return self.device.extend_request(request, max_size_bytes), report

    def _apply_updates(
        self, gateway_index: int, request: FetchRequest, sections: dict[Section, bytes]
    ) -> bool:
        """Return False if the reply is refused."""
        self.link.unanswered.confirm_request()
        self.device.confirm_request()
        return self.apply_models(gateway_index, request, sections)

    def apply_models(self, gateway_index: int, held: FetchRequest, sections: dict[Section, bytes]) -> bool:
        """Return False if a section is refused. `held` has the numbers of the models before."""
        models = self.models
        if reason := models.apply_sections(sections) or self.review.apply_sections(sections):
            self.store.host.counters[f"rejected_{reason}"] += 1
            self.link.failover.record_failure(gateway_index)
        if models.base.number > held.held_version or models.verified_release_number > held.held_release:
            self.link.discard_downloads()  # The other gateway's is coded against the earlier models.
        return reason is None

    def _correct_ledger(
        self, gateway_index: int, sections: dict[Section, bytes], start_s: float
    ) -> bool | None:
        """Return whether the cloud's clock is needed, or None if a section is malformed.

        A forged usage fills only this gateway's share.
        """
        budget, max_bytes = self.link.budget, self.link.get_share_bytes(gateway_index, CONTINUATION_SHARE)
        try:
            usage_bytes = messages.decode_usage(sections.get(Section.USAGE, b"\0"))
            reading = (
                budget.has_missed_time
                and Section.CLOCK in sections
                and messages.decode_clock_reading(sections[Section.CLOCK])
            )
        except ValueError:
            return None
        self._consulted += (gateway_index,) * (usage_bytes <= max_bytes)
        budget.has_missed_time, age_s = False, self.store.host.duration_clock.get_time_s() - start_s
        is_unconfirmed = reading and budget.apply_clock_reading(gateway_index, reading, age_s)
        budget.apply_usage(gateway_index, min(usage_bytes, max_bytes))
        return bool(is_unconfirmed)

    def _apply_label_page(self, sections: dict[Section, bytes]) -> bool | None:
        """Return whether more pages follow, or None if this one is refused. The other sections stay valid."""
        if Section.LABEL_PAGE not in sections:
            return False
        key_set, anchor = self.models.key_set, self.enrollment.anchor
        try:
            offered = decode_key_set(sections[Section.KEY_SET]) if Section.KEY_SET in sections else key_set
            if offered.generation > key_set.generation and is_key_set_valid(anchor, offered):
                key_set = offered
            page = decode_label_page(sections[Section.LABEL_PAGE])
            return self.journal.apply_label_page(page, anchor.cluster_id, key_set)
        except ValueError as error:
            self.store.host.counters["rejected_labels"] += 1
            self.store.record_event("labels_rejected", reason=str(error))
            return None

    def _record_refusals(self) -> None:
        clients = self.link.clients
        for index, client in clients.items():
            if reason := _INCOMPATIBILITIES.get(client.error_code):
                self.store.record_event("gateway_incompatible", gateway_index=index, reason=reason)
        refusing = [client for client in clients.values() if client.error_code == coap.FORBIDDEN]
        if refusing:
            self.votes.rotate_unlogged_rounds()  # A revoked sensor gets this code instead of Outcome.PENDING.
        self.is_revoked = sum(client.refusal_sections is not None for client in refusing) == len(clients)
