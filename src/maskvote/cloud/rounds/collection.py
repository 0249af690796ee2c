"""One attempt to close a round: both passes over the gateways, and the change that they lead to."""

import logging
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.revealed_tallies import compute_revealed_tallies
from maskvote.aggregation.rounds import complete_round, get_rule
from maskvote.aggregation.rule import FirstPass
from maskvote.aggregation.weights import concatenate_voters
from maskvote.cloud.gateways.publisher import Publisher, get_round_kind, get_round_plan
from maskvote.cloud.gateways.transfer_estimator import TransferEstimator
from maskvote.cloud.rounds.handover import Handover, compute_probes_hash
from maskvote.cloud.rounds.report_pass import DistrictReport, ReportPass
from maskvote.cloud.state.assignments import get_district_gateways, get_spare_gateways, list_idle_gateways
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.invitations import get_invited_sensors
from maskvote.cloud.state.operators import OPERATIONS_PART
from maskvote.cloud.state.review_state import (
    REVIEW_PART,
    estimate_local_label_share,
    is_schedule_start,
    lacks_imported_labels,
)
from maskvote.cloud.state.version_change import build_version_change
from maskvote.cloud.state.waits import WakeEvidence
from maskvote.errors import StorageError
from maskvote.protocol.backhaul_messages import (
    EarlySummaries,
    SummaryReport,
    SummaryRequest,
    TallyReport,
    TallyRequest,
)
from maskvote.protocol.bitmaps import decode_bitmap, encode_bitmap
from maskvote.protocol.config import CloudConfig
from maskvote.protocol.entries import RoundRecord
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name
from maskvote.protocol.round_quorum import Turnout, get_required_report_count, get_required_turnout
from maskvote.protocol.votes import STATISTIC_SIZE_BYTES, decode_statistics
from maskvote.runtime.host import Callback, Host

COLLECTION_ID_SIZE_BYTES = 6


Report = DistrictReport[bytes]
ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class Collection:
    """`on_finish` follows the last pass or a `failure`; `is_complete` then says if the round can close.

    With `early_deadline_s` (on the `duration_clock`), the first pass precedes the deadline, and the gateways
    hold the second pass's requests until then. Their tallies include the votes that came in between.
    """

    def __init__(
        self,
        host: Host,
        config: CloudConfig,
        state: ClusterState,
        publisher: Publisher,
        attempt: int,
        on_stall: Callback,
        on_finish: Callback,
        on_handover: Callback,
        is_awaiting_redial: Callable[[], bool],
        early_deadline_s: float | None = None,
    ) -> None:
        self._on_handover, self._is_awaiting_redial = on_handover, is_awaiting_redial
        self._host, self._config, self._state, self._publisher = host, config, state, publisher
        self._attempt, self._on_stall, self._on_finish = attempt, on_stall, on_finish
        self._key, self._id = state.round_key, int.from_bytes(host.get_random_bytes(COLLECTION_ID_SIZE_BYTES))
        self._early_deadline_s, self.is_early = early_deadline_s, early_deadline_s is not None
        self._idle_gateways = list_idle_gateways(state)
        self._responsive_idle_gateways: set[int] = set()
        self._gateway_count = len(state.topology.list_enrolled_gateways()) - len(self._idle_gateways)
        self._invited = get_invited_sensors(state, attempt)
        self._precedes_wakes = attempt * state.parameters.round_period_s < state.open_round.unwoken_s
        self._invited_counts: list[int] = self._invited.district_counts.tolist()
        self.is_complete = False
        self.failure: str | None = None
        self._rule = get_rule(state.parameters.settings)
        self._needs_statistics = get_round_kind(state).needs_statistic
        self._first_pass: FirstPass | None = None
        self._is_broadcast = False
        self._received_tallies: dict[tuple[int, int], TallyReport] = {}
        self._summaries: dict[int, Report] = {}
        self._abstainer_bits: dict[int, int] = {}  # by district, the union of its reports' bitmaps
        self._voters: dict[tuple[int, bytes], NDArray[np.int64]] = {}
        self.current_pass = self._create_pass(
            get_district_gateways(state),
            self._abort_collection if self.is_early else on_stall,
            self._start_second_pass,
        )

    @property
    def pass_number(self) -> int:
        return 1 if self._first_pass is None else 2

    def start(self) -> None:
        if self._call_rule(partial(get_round_plan, self._state)) is not None:
            self.current_pass.start()

    def continue_handover(self, handover: Handover) -> None:
        """Start from the previous leader's early pass, and ask only for the tallies that are missing."""
        self._id, self._received_tallies = handover.summaries.collection_id, handover.tallies
        for gateway, message in handover.summaries.reports:
            self.current_pass.set_report(message.district, self._convert_report(gateway, message))
        self._request_tallies(handover.first_pass)

    def is_awaiting_reports(self) -> bool:
        return not self.is_complete and not self.current_pass.is_suspended

    def measure_turnout(self) -> Turnout:
        reports = self.current_pass.reports
        return Turnout(
            self._gateway_count,
            self.current_pass.signer_count,
            len(self._invited.indexes),
            sum(report.voter_count for report in reports.values()),
            sum(report.abstention_count for report in reports.values()),
            len(self._idle_gateways),
            self._count_responsive_idle_gateways(),
            self._precedes_wakes,
        )

    def _count_responsive_idle_gateways(self) -> int:
        """Like a report, the confirmation of the version stands for the rest of the collection."""
        self._responsive_idle_gateways.update(
            index
            for index in self._idle_gateways
            if self._publisher.is_available(index) and self._publisher.is_responsive(index)
        )
        return len(self._responsive_idle_gateways)

    def measures_local_labels(self) -> bool:
        """Return whether this round's abstentions decide the kinds of the schedule's other rounds."""
        return is_schedule_start(self._state.learning) and lacks_imported_labels(self._state.fleet)

    def has_omitted_district(self) -> bool:
        reports = self.current_pass.reports
        return any(count and index not in reports for index, count in enumerate(self._invited_counts))

    def is_blocked_by_pending_sensors(self, includes_omitted_districts: bool) -> bool:
        """Return whether the pass lacks only sensors that a pending change revokes, moves or rotates.

        Those of an omitted district may have voted, so they count only with `includes_omitted_districts`.
        """
        fleet, next_fleet, invited = self._state.fleet, self._state.next_fleet, self._invited.indexes
        districts, reports = fleet.get_active_districts()[invited], self.current_pass.reports
        is_changed = (districts != next_fleet.get_active_districts()[invited]) | (
            fleet.get_key_generations()[invited] != next_fleet.get_key_generations()[invited]
        )
        is_dropped = is_changed & ~self._find_answered_sensors()[invited]
        if not includes_omitted_districts:
            is_dropped &= np.isin(districts, list(reports))
        emptied = reports.keys() & set(np.setdiff1d(districts, districts[~is_dropped]).tolist())
        signers = {*self.current_pass.list_signers(), *(reports[index].gateway for index in emptied)}
        turnout = self.measure_turnout()
        remaining = replace(turnout, invited_count=int((~is_dropped).sum()), reporting_count=len(signers))
        return not turnout.is_sufficient() and remaining.is_sufficient()

    def _find_answered_sensors(self) -> NDArray[np.bool_]:
        """Return bool[N]: whether the pass has a vote or an abstention of each sensor."""
        is_answered = np.zeros(self._state.fleet.sensor_count, np.bool_)
        for district, report in self.current_pass.reports.items():
            bits = int.from_bytes(report.voters, "little") | self._abstainer_bits.get(district, 0)
            bitmap = bits.to_bytes((bits.bit_length() + 7) // 8, "little")
            is_answered[self._decode_voters(district, bitmap)] = True
        return is_answered

    def is_report_current(self, message: SummaryReport | TallyReport) -> bool:
        is_own = (message.key, message.collection_id) == (self._key, self._id)
        return (
            is_own
            and not self.is_complete
            and isinstance(message, TallyReport) == (self._first_pass is not None)
        )

    def handle_report(self, gateway: int, message: SummaryReport | TallyReport) -> None:
        """Requires `is_report_current(message)`."""
        if not (self.current_pass.is_awaited(message.district, gateway) or self._is_held_tally(message)):
            self._host.counters["rejected_unrequested_report"] += 1
        else:
            # A failure may be due to this report alone, so the other reports may still close the round.
            report = self._call_rule(partial(self._accept_report, gateway, message), is_required=False)
            self.current_pass.add_report(message.district, gateway, report)

    def build_change(self, was_delayed: bool) -> Change | None:
        """Aggregate the tallies into the next version, or return None after a failure."""
        return self._call_rule(partial(self._aggregate_tallies, was_delayed))

    def _call_rule(self, compute: Callable[[], ResultT], is_required: bool = True) -> ResultT | None:
        """A defect or a lack of memory here delays the round; it must not stop the leader or blame a peer."""
        try:
            return compute()
        except StorageError:
            raise
        except Exception as error:
            if self.failure is None:
                logger.exception("cannot aggregate round %d", self._key.round_number)
            self._host.counters["aggregation_failures"] += 1
            self.failure = f"{type(error).__name__}: {error}"
        if is_required:
            self._abort_collection()
        return None

    def _abort_collection(self) -> None:
        self.is_complete = False
        self.current_pass.cancel()
        self._on_finish()

    def _aggregate_tallies(self, was_delayed: bool) -> Change:
        assert self.is_complete and self._first_pass is not None
        state, reports, turnout = self._state, self.current_pass.reports, self.measure_turnout()
        voters, first_voters = self._get_voters(reports), self._get_voters(self._summaries)
        statistics = {
            index: decode_statistics(reports[index].statistics) for index in voters if self._needs_statistics
        }
        learning, diagnostics = complete_round(
            state.parameters.settings,
            state.learning,
            self._first_pass,
            _get_contents(reports),
            voters,
            statistics,
        )
        # A sensor can give its two gateways different votes, so one's tally need not fit the other's summary.
        failed_districts = tuple(
            index
            for index in diagnostics.failed_audit_districts
            if self._summaries.get(index, reports[index]).gateway == reports[index].gateway
        )
        counted, summarized = (
            encode_bitmap(concatenate_voters(indexes), state.fleet.sensor_count)
            for indexes in (voters, first_voters)
        )
        record = RoundRecord(
            self._attempt,
            was_delayed,
            counted,
            None if summarized == counted else summarized,
            {index: reports[index].gateway for index in voters},
            msgspec.structs.replace(diagnostics, failed_audit_districts=failed_districts),
            {
                index: reports[index].gateway
                for index in sorted(reports.keys() - voters)
                if reports[index].is_excused
            },
            turnout.invited_count,
            turnout.abstention_count,
            tuple(sorted(self.current_pass.spare_signers)),
            state.teacher_number,
        )
        parts: dict[str, object] = {"learning": learning}
        if self.measures_local_labels():
            label_share = estimate_local_label_share(turnout)
            parts[REVIEW_PART] = msgspec.structs.replace(state.review, local_label_share=label_share)
        now_s, evidence = (
            self._host.schedule_clock.get_time_s(),
            WakeEvidence(get_radio_use=self._publisher.get_radio_use),
        )
        return build_version_change(state, now_s, Change(parts, record), evidence=evidence)

    def _create_pass(
        self, candidates: Mapping[int, Sequence[int]], on_stall: Callback, on_finish: Callback
    ) -> ReportPass[bytes]:
        report_pass: ReportPass[bytes] = ReportPass(
            self._host.clock,
            self._config,
            self._publisher,
            TransferEstimator(self._state, self._publisher),
            candidates,
            get_required_report_count(
                self._gateway_count, len(self._idle_gateways), self._count_responsive_idle_gateways()
            ),
            self._send_request,
            on_stall,
            on_finish,
            {index for index in candidates if not self._invited_counts[index]},
            self._publisher.is_redundant(),
            get_required_turnout(len(self._invited.indexes), self._precedes_wakes),
            get_spare_gateways(self._state),
            self._is_awaiting_redial,
        )
        self._add_known_signers(report_pass, candidates)
        return report_pass

    def _add_known_signers(self, report_pass: ReportPass[bytes], asked_districts: Container[int]) -> None:
        """A spare gateway's summary stands if no tally is due for its district."""
        for gateway, district in self.current_pass.spare_signers.items() if self._first_pass else ():
            if district not in asked_districts:
                report_pass.add_spare_signer(gateway, district)

    def _send_request(self, district: int, gateway: int) -> None:
        fields = self._key, self._attempt, self._id, district
        if self._first_pass is None:
            self._publisher.send_request(gateway, SummaryRequest(*fields))
            return
        probes = self._first_pass.shared_probes, self._first_pass.district_probes[district]
        if self._early_deadline_s is None:
            request = TallyRequest(*fields, self._summaries[district].voters, *probes)
        else:
            delay_s = max(0.0, self._early_deadline_s - self._host.duration_clock.get_time_s())
            request = TallyRequest(*fields, None, *probes, delay_s, self._is_broadcast and delay_s > 0)
        self._publisher.send_request(gateway, request)

    def _accept_report(self, gateway: int, message: SummaryReport | TallyReport) -> Report | None:
        if message.voters is None:
            return None
        district = message.district
        current = self.current_pass.reports.get(district)
        try:
            if current is None or (current.voters, current.content) != (message.voters, message.content):
                self._validate_report(district, message.voters, message.content)
            self._validate_abstainers(district, message.abstainers)
            self._validate_statistics(message.voters, message.statistics)
        except ValueError as error:
            self._host.counters["rejected_malformed_report"] += 1
            self._host.record_event("report_rejected", gateway=gateway, reason=str(error))
            return None
        return self._convert_report(gateway, message)

    def _is_held_tally(self, message: SummaryReport | TallyReport) -> bool:
        """It may answer a request of an earlier session or leader."""
        return (
            self.is_early and isinstance(message, TallyReport) and self._invited_counts[message.district] > 0
        )

    def _convert_report(self, gateway: int, message: SummaryReport | TallyReport) -> Report:
        assert message.voters is not None
        district, is_merged = message.district, message.is_merged
        voter_count = int.from_bytes(message.voters).bit_count()
        self._add_abstainers(district, message.abstainers)
        if self._first_pass is not None and not self.is_early:
            is_merged = message.voters == self._summaries[district].voters
        is_merged = is_merged or not self._invited_counts[district]
        report = DistrictReport(
            gateway, message.voters, voter_count, is_merged, message.content, statistics=message.statistics
        )
        return self._count_abstentions(district, report)

    def _add_abstainers(self, district: int, bitmap: bytes) -> None:
        """Partners without their link know different abstainers, so those of an unused report count too."""
        known_bits = self._abstainer_bits.get(district, 0)
        if added_bits := int.from_bytes(bitmap, "little") & ~known_bits:
            self._abstainer_bits[district] = known_bits | added_bits
            if (current := self.current_pass.reports.get(district)) is not None:
                self.current_pass.set_report(district, self._count_abstentions(district, current))

    def _count_abstentions(self, district: int, report: Report) -> Report:
        """A sensor that has both abstained and voted, at either gateway, counts only as a voter."""
        count = (self._abstainer_bits.get(district, 0) & ~int.from_bytes(report.voters, "little")).bit_count()
        is_excused = count > 0 or not self._invited_counts[district]
        if (report.abstention_count, report.is_excused) == (count, is_excused):
            return report
        return replace(report, abstention_count=count, is_excused=is_excused)

    def _validate_abstainers(self, district: int, bitmap: bytes) -> None:
        if not bitmap:
            return
        roster_size = len(self._state.rosters[district])
        if len(bitmap) != (roster_size + 7) // 8 or int.from_bytes(bitmap, "little") >> roster_size:
            raise ValueError(f"abstainers is not a bitmap of a roster of {roster_size} sensors")
        if not self._invited.is_invited[self._decode_voters(district, bitmap)].all():
            raise ValueError("abstainers has a sensor without an invitation")

    def _validate_statistics(self, bitmap: bytes, statistics: bytes) -> None:
        expected_size = STATISTIC_SIZE_BYTES * int.from_bytes(bitmap).bit_count() * self._needs_statistics
        if len(statistics) != expected_size:
            raise ValueError(f"statistics has {len(statistics)} bytes, expected {expected_size}")

    def _validate_report(self, district: int, bitmap: bytes, content: bytes | None) -> None:
        """Raise ValueError for a report that claims a sensor or a weight that the registry does not allow."""
        roster_size, voter_bits = len(self._state.rosters[district]), int.from_bytes(bitmap, "little")
        if len(bitmap) not in (0, (roster_size + 7) // 8):
            raise ValueError(f"a bitmap of {len(bitmap)} bytes for a roster of {roster_size} sensors")
        is_restricted = self._first_pass is not None and not self.is_early
        allowed_bits = (
            int.from_bytes(self._summaries[district].voters, "little") if is_restricted else voter_bits
        )
        if voter_bits >> roster_size or voter_bits & ~allowed_bits:
            raise ValueError("the bitmap has a sensor outside the roster or the first pass")
        if (voter_bits == 0) != (content is None):
            raise ValueError(f"the content does not match a voter count of {voter_bits.bit_count()}")
        if content is None:
            return
        voters = self._decode_voters(district, bitmap)
        if not is_restricted and not self._invited.is_invited[voters].all():
            raise ValueError("the bitmap has a sensor without an invitation")
        if self._first_pass is None:
            self._rule.validate_summary(get_round_plan(self._state), voters, content)
        else:
            self._rule.validate_tally(self._first_pass, voters, content)

    def _decode_voters(self, district: int, bitmap: bytes) -> NDArray[np.int64]:
        """Each bitmap is decoded once, since the second pass usually repeats those of the first."""
        if (district, bitmap) not in self._voters:
            self._voters[district, bitmap] = self._state.rosters[district].take(decode_bitmap(bitmap))
        return self._voters[district, bitmap]

    def _get_voters(self, reports: Mapping[int, Report]) -> dict[int, NDArray[np.int64]]:
        return {index: self._decode_voters(index, reports[index].voters) for index in _get_contents(reports)}

    def _start_second_pass(self) -> None:
        if not self.measure_turnout().is_sufficient():
            self._on_finish()
            return
        summaries = self.current_pass.reports
        inputs = get_round_plan(self._state), _get_contents(summaries), self._get_voters(summaries)
        if (first_pass := self._call_rule(partial(self._rule.fit_probes, *inputs))) is None:
            return
        is_revealed = first_pass.plan.sample_share >= 1
        if is_revealed and not self.is_early and self._publisher.measure_backhaul().is_slow:
            self._tally_summaries(first_pass)
            return
        if self.is_early and self._publisher.is_redundant():
            self._share_summaries(summaries, compute_probes_hash(first_pass))
        self._request_tallies(first_pass)
        if self._is_broadcast:
            self._host.call_after_sync(self._on_handover)
        if self.is_early:
            self._host.record_event("early_pass_ended", round_number=self._key.round_number, has_probes=True)

    def _tally_summaries(self, first_pass: FirstPass) -> None:
        """Replace the second pass, whose messages take a slow line longer than the tallies take this node."""
        summaries = self._summaries = self.current_pass.reports
        inputs = self._rule, first_pass, _get_contents(summaries), self._get_voters(summaries)
        if (tallies := self._call_rule(partial(compute_revealed_tallies, *inputs))) is None:
            return
        self._first_pass = first_pass
        self.current_pass = self._create_pass({}, self._on_stall, self._finish_second_pass)
        for index, summary in summaries.items():
            self.current_pass.set_report(index, replace(summary, content=tallies.get(index)))
        self.current_pass.start()

    def _share_summaries(self, summaries: Mapping[int, Report], probes_hash: bytes) -> None:
        self._is_broadcast, reports = True, []
        for index, report in sorted(summaries.items()):
            bits, roster_size = self._abstainer_bits.get(index, 0), len(self._state.rosters[index])
            abstainers = bits.to_bytes((roster_size + 7) // 8, "little") if bits else b""
            fields = report.voters, report.is_merged, report.content, abstainers
            reports.append((report.gateway, SummaryReport(self._key, self._id, index, *fields)))
        clouds = [get_cloud_name(index) for index in range(CLOUD_NODE_COUNT)]
        hashes = probes_hash, self._state.log.get_part_hash(OPERATIONS_PART)
        self._host.broadcast(clouds, EarlySummaries(self._key, self._attempt, self._id, reports, *hashes))

    def _request_tallies(self, first_pass: FirstPass) -> None:
        self._first_pass = first_pass
        summaries = self._summaries = self.current_pass.reports
        candidates: dict[int, Sequence[int]] = {}
        for index, gateways in get_district_gateways(self._state).items():
            summary = summaries.get(index)
            if self._invited_counts[index] if self.is_early else summary and summary.voter_count:
                is_reversed = summary is not None and summary.gateway != gateways[0] and not self.is_early
                candidates[index] = gateways[::-1] if is_reversed else gateways
        self.current_pass = self._create_pass(candidates, self._on_stall, self._finish_second_pass)
        for index in summaries.keys() - candidates:
            self.current_pass.set_report(index, summaries[index])
        for (index, gateway), message in self._received_tallies.items():
            report = self._call_rule(partial(self._accept_report, gateway, message), is_required=False)
            if index in candidates and report is not None:
                self.current_pass.add_earlier_report(index, report)
        self.current_pass.start(is_suspended=self.is_early)

    def _finish_second_pass(self) -> None:
        self.is_complete = self.measure_turnout().is_sufficient()
        self._on_finish()


def _get_contents(reports: Mapping[int, Report]) -> dict[int, bytes]:
    """Return the content of each report with votes, in the order of the districts."""
    return {index: content for index in sorted(reports) if (content := reports[index].content) is not None}
