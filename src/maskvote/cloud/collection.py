"""One attempt to close a round: both passes over the gateways, and the change that they lead to."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.rounds import complete_round, get_rule
from maskvote.aggregation.rule import FirstPass
from maskvote.aggregation.weights import concatenate_voters
from maskvote.cloud.assignments import get_district_gateways
from maskvote.cloud.invitations import get_invited_sensors
from maskvote.cloud.publisher import Publisher, get_round_plan
from maskvote.cloud.report_pass import DistrictReport, ReportPass
from maskvote.cloud.state import Change, ClusterState, build_version_change
from maskvote.cloud.transfer_estimator import TransferEstimator
from maskvote.protocol.backhaul_messages import SummaryReport, SummaryRequest, TallyReport, TallyRequest
from maskvote.protocol.bitmaps import decode_bitmap, encode_bitmap
from maskvote.protocol.config import CloudConfig
from maskvote.protocol.entries import RoundRecord
from maskvote.protocol.registry import get_quorum_size
from maskvote.runtime.host import Callback, Host

COLLECTION_ID_SIZE_BYTES = 6


class Collection:
    """`on_finish` is called once; `is_complete` then says whether both passes had a quorum."""

    def __init__(
        self,
        host: Host,
        config: CloudConfig,
        state: ClusterState,
        publisher: Publisher,
        attempt: int,
        on_stall: Callback,
        on_finish: Callback,
    ) -> None:
        self._host, self._config, self._state, self._publisher = host, config, state, publisher
        self._attempt, self._on_stall, self._on_finish = attempt, on_stall, on_finish
        self._key, self._id = state.round_key, int.from_bytes(host.get_random_bytes(COLLECTION_ID_SIZE_BYTES))
        self.quorum_size = get_quorum_size(len(state.topology.list_enrolled_gateways()))
        self.invited = get_invited_sensors(state, attempt)
        self.is_complete = False
        self._rule = get_rule(state.parameters.settings)
        self._first_pass: FirstPass | None = None
        self._summarized: dict[int, DistrictReport[Any]] = {}
        self._voters: dict[tuple[int, bytes], NDArray[np.int64]] = {}
        self.current_pass = self._create_pass(get_district_gateways(state), self._start_second_pass)

    @property
    def pass_number(self) -> int:
        return 1 if self._first_pass is None else 2

    def handle_report(self, gateway: int, message: SummaryReport | TallyReport) -> None:
        is_current = (message.key, message.collection_id) == (self._key, self._id)
        if not is_current or isinstance(message, TallyReport) != (self._first_pass is not None):
            self._host.counters["stale_reports"] += 1
        elif not self.current_pass.is_awaited(message.district, gateway):
            self._host.counters["rejected_unrequested_report"] += 1
        else:
            try:
                report = self._validate_report(gateway, message)
            except ValueError as error:
                self._host.counters["rejected_malformed_report"] += 1
                self._host.record_event("report_rejected", gateway=gateway, reason=str(error))
                report = None
            self.current_pass.add_report(message.district, gateway, report)

    def build_change(self, was_delayed: bool) -> Change:
        """Aggregate the tallies into the next version."""
        assert self.is_complete and self._first_pass is not None
        state, reports = self._state, self._get_reports_with_votes()
        voters = self._get_voters(reports)
        learning, diagnostics = complete_round(
            state.parameters.settings, state.learning, self._first_pass, self._get_contents(reports), voters
        )
        # A sensor can give its two gateways different votes, so one's tally need not fit the other's summary.
        failed_districts = tuple(
            index
            for index in diagnostics.failed_audit_districts
            if reports[index].gateway == self._summarized[index].gateway
        )
        diagnostics = msgspec.structs.replace(diagnostics, failed_audit_districts=failed_districts)
        counted, summarized = encode_bitmap(concatenate_voters(voters), state.fleet.sensor_count), None
        if any(
            index not in reports or reports[index].voters != first.voters
            for index, first in self._summarized.items()
        ):
            first_voters = np.concatenate(list(self._get_voters(self._summarized).values()))
            summarized = encode_bitmap(first_voters, state.fleet.sensor_count)
        reporters = {index: report.gateway for index, report in reports.items()}
        now_s = self._host.schedule_clock.get_time_s()
        change = build_version_change(state, learning, now_s, closes_round=True)
        return replace(
            change, round=RoundRecord(self._attempt, was_delayed, counted, summarized, reporters, diagnostics)
        )

    def _create_pass(
        self, candidates: Mapping[int, Sequence[int]], on_finish: Callable[[], None]
    ) -> ReportPass[Any]:
        return ReportPass(
            self._host.clock,
            self._config,
            self._publisher,
            TransferEstimator(self._state, self._publisher, self.quorum_size),
            candidates,
            self.quorum_size,
            self._send_request,
            self._on_stall,
            on_finish,
        )

    def _send_request(self, district: int, gateway: int) -> None:
        request: SummaryRequest | TallyRequest
        if self._first_pass is None:
            request = SummaryRequest(self._key, self._attempt, self._id, district)
        else:
            voters = self._summarized[district].voters
            probes = self._first_pass.shared_probes, self._first_pass.district_probes[district]
            request = TallyRequest(self._key, self._attempt, self._id, district, voters, *probes)
        self._publisher.send_request(gateway, request)

    def _validate_report(
        self, gateway: int, message: SummaryReport | TallyReport
    ) -> DistrictReport[Any] | None:
        """Raise ValueError for a report that claims a sensor or a weight that the registry does not allow."""
        if message.voters is None:
            return None
        roster_size = len(self._state.rosters[message.district])
        if len(message.voters) not in (0, (roster_size + 7) // 8):
            raise ValueError(f"a bitmap of {len(message.voters)} bytes for a roster of {roster_size} sensors")
        voter_bits = allowed_bits = int.from_bytes(message.voters, "little")
        is_merged = message.is_merged
        if isinstance(message, TallyReport):
            allowed_bits = int.from_bytes(self._summarized[message.district].voters, "little")
            is_merged = voter_bits == allowed_bits
        if voter_bits >> roster_size or voter_bits & ~allowed_bits:
            raise ValueError("the bitmap has a sensor outside the roster or the first pass")
        voter_count = voter_bits.bit_count()
        if (voter_count == 0) != (message.content is None):
            raise ValueError(f"the content does not match a voter count of {voter_count}")
        report = DistrictReport(gateway, message.voters, voter_count, is_merged, message.content)
        if message.content is not None:
            voters = self._get_voters({message.district: report})[message.district]
            if self._first_pass is not None:
                self._rule.validate_tally(self._first_pass, voters, message.content)
            elif not self.invited.is_invited[voters].all():
                raise ValueError("the bitmap has a sensor without an invitation")
            else:
                self._rule.validate_summary(get_round_plan(self._state), voters, message.content)
        return report

    def _get_reports_with_votes(self) -> dict[int, DistrictReport[Any]]:
        reports = sorted(self.current_pass.reports.items())
        return {index: report for index, report in reports if report.content is not None}

    def _get_contents(self, reports: Mapping[int, DistrictReport[Any]]) -> dict[int, Any]:
        return {index: report.content for index, report in reports.items()}

    def _get_voters(self, reports: Mapping[int, DistrictReport[Any]]) -> dict[int, NDArray[np.int64]]:
        """Each bitmap is decoded once, since the second pass usually repeats those of the first."""
        rosters, voters = self._state.rosters, {}
        for index, report in reports.items():
            if (index, report.voters) not in self._voters:
                self._voters[index, report.voters] = rosters[index].take(decode_bitmap(report.voters))
            voters[index] = self._voters[index, report.voters]
        return voters

    def _start_second_pass(self) -> None:
        if not self.current_pass.has_quorum():
            self._on_finish()
            return
        state, reports = self._state, self._get_reports_with_votes()
        self._summarized = reports
        self._first_pass = self._rule.fit_probes(
            get_round_plan(state), self._get_contents(reports), self._get_voters(reports)
        )
        candidates = {}
        for index, report in sorted(reports.items(), key=lambda item: -item[1].voter_count):
            others = [
                gateway
                for gateway in state.topology.districts[index].get_gateways()
                if gateway != report.gateway
            ]
            candidates[index] = [report.gateway, *others]
        self.current_pass = self._create_pass(candidates, self._finish_second_pass)
        self.current_pass.start()

    def _finish_second_pass(self) -> None:
        self.is_complete = self.current_pass.has_quorum()
        self._on_finish()
