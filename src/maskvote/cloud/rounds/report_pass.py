"""Gathers at most one report per district for one aggregation pass.

The primary is asked first. The standby is asked when the primary is unavailable, fails, may lack votes, or is
slow. Slow is relative to the other gateways and to the district's size, so the same rule suits a fast
backhaul and one of 20 kbit/s. A redundant pass asks both at once, so that no single lost packet delays it.

A report is valid only if the leader asked for it, and only for invited sensors. A sensor's abstention counts
if either gateway's report names it.

- If the primary is disconnected, not caught up, or sends an invalid report, the leader asks the standby at
  once.
- If the primary has not merged its partner's votes, the leader also asks the standby, and uses the report
  with more votes.
- If the primary has reported, and its standby is no district's primary, the leader also asks the standby,
  which then counts toward the 60%.
- If the primary is silent for `hedge_delay_s` after the round has its quorum, or as long again as that took,
  the leader also asks the standby. It does the same when the quorum is overdue, unless the backhaul is slow.
- If the primary and its standby stay silent for `report_timeout_s` more, or 4 times as long as the quorum
  took, the leader omits the district.

For 1.5 s after its election, or after losing most sessions, a leader waits for districts whose gateways are
redialing.
"""

from collections import Counter
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Generic, Protocol, TypeVar

from maskvote.protocol.config import CloudConfig
from maskvote.runtime.host import Callback, Clock, Timer

ContentT = TypeVar("ContentT")
# Multiples of the time that the quorum took, until the standby is asked and until a district is omitted.
HEDGE_FACTOR, TIMEOUT_FACTOR = 1.0, 4.0
REDIAL_POLL_INTERVAL_S = 0.01


class GatewayDirectory(Protocol):
    def is_available(self, gateway: int) -> bool: ...

    def is_responsive(self, gateway: int) -> bool: ...


class TransferModel(Protocol):
    max_pass_duration_s: float

    def is_backhaul_slow(self) -> bool: ...

    def estimate_transfer_s(self, gateway: int) -> float: ...


@dataclass(frozen=True)
class DistrictReport(Generic[ContentT]):
    """`content` is None if the gateway holds no vote. `is_merged`: its partner holds no other.

    `is_excused`: the report counts toward the quorum even without a vote.
    """

    gateway: int
    voters: bytes
    voter_count: int
    is_merged: bool
    content: ContentT | None
    is_excused: bool = False
    abstention_count: int = 0
    statistics: bytes = b""

    @property
    def counts_toward_quorum(self) -> bool:
        return self.content is not None or self.is_excused


class ReportPass(Generic[ContentT]):
    """Calls `on_finish` once, with or without a quorum, and `on_stall` when the quorum is overdue.

    A quorum is `quorum_size` gateways, and `min_answer_count` votes and abstentions.
    The `optional_districts` cannot have votes, so the pass waits for them only while it lacks a quorum.

    The `spare_gateways` are no district's primary, so the pass may use none of their reports. Each is asked
    after the primary has answered, and counts toward the quorum once it has reported.

    The pass does not finish while `is_awaiting_redial` holds, since a district's gateways may return.
    """

    def __init__(
        self,
        clock: Clock,
        config: CloudConfig,
        directory: GatewayDirectory,
        transfers: TransferModel,
        candidates: Mapping[int, Sequence[int]],
        quorum_size: int,
        send_request: Callable[[int, int], None],
        on_stall: Callback,
        on_finish: Callback,
        optional_districts: Container[int] = (),
        is_redundant: bool = False,
        min_answer_count: int = 0,
        spare_gateways: Container[int] = (),
        is_awaiting_redial: Callable[[], bool] = lambda: False,
    ) -> None:
        self._clock, self._config, self._directory, self._transfers = clock, config, directory, transfers
        self._candidates, self._quorum_size, self._send_request = candidates, quorum_size, send_request
        self._on_stall, self._on_finish = on_stall, on_finish
        self._optional_districts, self._is_redundant = optional_districts, is_redundant
        self.is_suspended, self._missing_answer_count = False, min_answer_count
        self.reports: dict[int, DistrictReport[ContentT]] = {}
        self._signer_counts: Counter[int] = Counter()
        self._spare_gateways, self._is_awaiting_redial = spare_gateways, is_awaiting_redial
        self._redial_timer: Timer | None = None
        self._overdue_timer: Timer | None = None
        self.spare_signers: dict[int, int] = {}  # the district that each has reported
        self._asked: dict[tuple[int, int], float] = {}  # in seconds since the start
        self._outstanding: set[tuple[int, int]] = set()
        self._open_districts = set(candidates)
        # Until its estimated transfer time, a request is not timed out and, on a slow backhaul, not hedged.
        self._extended: set[tuple[int, int]] = set()
        self._extended_districts: set[int] = set()  # the open ones with such a request outstanding
        self._started_s = clock.get_time_s()
        self._timers: list[Timer] = []
        self._stall_s, self._has_votes = 0.0, False
        self._has_quorum_timers = self._is_hedged = self._is_timed_out = self._is_finished = False
        self._is_overdue = False  # whether the quorum is overdue on a backhaul that is not slow

    @property
    def signer_count(self) -> int:
        """The distinct gateways whose reports are in use and count toward the quorum, and `spare_signers`."""
        return len(self._signer_counts)

    def list_signers(self) -> list[int]:
        return list(self._signer_counts)

    def has_quorum(self) -> bool:
        return self.signer_count >= self._quorum_size and self._missing_answer_count <= 0

    def list_awaited_gateways(self) -> list[int]:
        return sorted({gateway for _, gateway in self._outstanding})

    def is_awaited(self, district: int, gateway: int) -> bool:
        return (district, gateway) in self._outstanding

    def start(self, is_suspended: bool = False) -> None:
        """A suspended pass sends its requests, but neither times out nor finishes until `resume`."""
        self.is_suspended = is_suspended
        for district in self._candidates:
            self._advance_district(district)
        self._check_progress()

    def suspend(self) -> None:
        self._cancel_timers()
        self._extended.clear()
        self._extended_districts.clear()
        self.is_suspended, self._has_quorum_timers = True, False
        self._is_hedged = self._is_timed_out = self._is_overdue = False

    def resume(self) -> None:
        self.is_suspended, self._started_s = False, self._clock.get_time_s()
        self._asked = dict.fromkeys(self._asked, 0.0)
        if self.reports:
            self._postpone_stall(self._config.report_timeout_s)
        self._check_progress()

    def cancel(self) -> None:
        self._is_finished = True
        self._cancel_timers()

    def add_spare_signer(self, gateway: int, district: int) -> None:
        if gateway not in self.spare_signers:
            self.spare_signers[gateway] = district
            self._signer_counts[gateway] += 1

    def _count_spare_report(self, district: int, report: DistrictReport[ContentT]) -> None:
        is_spare = report.gateway in self._spare_gateways
        if is_spare and report.counts_toward_quorum and self.reports[district].counts_toward_quorum:
            self.add_spare_signer(report.gateway, district)

    def add_earlier_report(self, district: int, report: DistrictReport[ContentT]) -> None:
        """Before `start`, take a report that makes a request unnecessary."""
        self._asked[district, report.gateway] = 0.0
        if self._is_better(district, report):
            self.set_report(district, report)
        self._count_spare_report(district, report)

    def add_report(self, district: int, gateway: int, report: DistrictReport[ContentT] | None) -> None:
        """Take the answer to a request; None means that the gateway could not report."""
        self._outstanding.discard((district, gateway))
        if report is not None and self._is_better(district, report):
            self.set_report(district, report)
            if report.content is not None and not self._has_quorum_timers:
                if not self._has_votes:
                    self._cancel_timers()
                self._has_votes = True
                self._postpone_stall(self._config.report_timeout_s)
        if report is not None:
            self._count_spare_report(district, report)
        if not self._has_votes and not self._has_quorum_timers:
            # An empty answer is short, so it says little about how long a report takes on this backhaul.
            self._postpone_stall(self._config.link_timeout_s)
            self._start_overdue_timer()
        self._advance_district(district)
        self._check_progress()

    def handle_available(self, gateway: int, districts: Sequence[int]) -> None:
        for district in districts:
            report = self.reports.get(district)
            is_answered = report is not None and report.is_merged and report.gateway == gateway
            if (
                district in self._candidates
                and (district, gateway) not in self._outstanding
                and not is_answered
            ):
                self._asked.pop((district, gateway), None)
                self._advance_district(district)

    def handle_disconnect(self, gateway: int, districts: Sequence[int]) -> None:
        for district in districts:
            if (district, gateway) in self._outstanding:
                self._outstanding.remove((district, gateway))
                self._advance_district(district)
        self._check_progress()

    def _is_better(self, district: int, report: DistrictReport[ContentT]) -> bool:
        current = self.reports.get(district)
        return current is None or self._rank_report(district, report) > self._rank_report(district, current)

    def _rank_report(self, district: int, report: DistrictReport[ContentT]) -> tuple[bool, int, int]:
        """A complete report of the first candidate wins, whatever the other one claims."""
        order = self._candidates[district].index(report.gateway)
        return order == 0 and report.is_merged, report.voter_count, -order

    def set_report(self, district: int, report: DistrictReport[ContentT]) -> None:
        previous = self.reports.get(district)
        if previous is not None and previous.counts_toward_quorum:
            self._signer_counts[previous.gateway] -= 1
            if not self._signer_counts[previous.gateway]:
                del self._signer_counts[previous.gateway]
        if report.counts_toward_quorum:
            self._signer_counts[report.gateway] += 1
        self._missing_answer_count -= report.voter_count + report.abstention_count
        if previous is not None:
            self._missing_answer_count += previous.voter_count + previous.abstention_count
        self.reports[district] = report

    def _advance_district(self, district: int) -> None:
        """Ask the next gateway that can help, and note whether the district still waits for one."""
        report, is_open = self.reports.get(district), False
        is_optional = district in self._optional_districts
        for rank, gateway in enumerate(self._candidates[district]):
            is_final = report is not None and report.is_merged
            # The primary is always asked, even after the standby's report, because it is one more signer.
            is_new_signer = rank == 0 or (
                gateway in self._spare_gateways and gateway not in self.spare_signers
            )
            if is_final and not is_new_signer:
                break
            if (district, gateway) not in self._asked and self._directory.is_available(gateway):
                self._asked[district, gateway] = self._get_elapsed_s()
                self._outstanding.add((district, gateway))
                self._send_request(district, gateway)
                if self._is_hedged:
                    self._extend_request(district, gateway)
            if (district, gateway) in self._outstanding and not is_final:
                is_on_time = self._is_on_time(district, gateway)
                is_open |= report is None or is_on_time
                if is_on_time and (is_optional or not self._is_redundant):
                    break
        self._open_districts.discard(district)
        self._extended_districts.discard(district)
        if is_open and not is_optional:
            self._open_districts.add(district)
            if self._extended and any(
                (district, gateway) in self._extended and (district, gateway) in self._outstanding
                for gateway in self._candidates[district]
            ):
                self._extended_districts.add(district)

    def _is_on_time(self, district: int, gateway: int) -> bool:
        if self._is_overdue:
            return False
        return self._directory.is_responsive(gateway) and (
            not self._is_hedged
            or ((district, gateway) in self._extended and self._transfers.is_backhaul_slow())
        )

    def _extend_request(self, district: int, gateway: int) -> None:
        """The pass has time for one report at least, or every round would omit a large district."""
        transfer_s = self._transfers.estimate_transfer_s(gateway)
        max_duration_s = max(transfer_s, self._transfers.max_pass_duration_s)
        remaining_s = min(self._asked[district, gateway] + transfer_s, max_duration_s) - self._get_elapsed_s()
        if remaining_s > 0 and self._directory.is_responsive(gateway):
            self._extended.add((district, gateway))
            end_extension = partial(self._end_extension, district, gateway)
            self._timers.append(self._clock.call_later(remaining_s, end_extension))

    def _end_extension(self, district: int, gateway: int) -> None:
        self._extended.discard((district, gateway))
        self._advance_district(district)
        self._check_timeout()

    def _is_waiting(self) -> bool:
        return bool(self._extended_districts if self._is_timed_out else self._open_districts)

    def _check_progress(self) -> None:
        if self._is_finished or self.is_suspended:
            return
        if not self._outstanding or (self.has_quorum() and not self._is_waiting()):
            if not self._is_awaiting_redial():
                self.cancel()
                self._on_finish()
            elif self._redial_timer is None:
                self._redial_timer = self._clock.call_later(REDIAL_POLL_INTERVAL_S, self._handle_redial_timer)
        elif self.has_quorum() and not self._has_quorum_timers:
            self._has_quorum_timers = True
            self._cancel_timers()
            hedge_delay_s = max(self._config.hedge_delay_s, HEDGE_FACTOR * self._get_elapsed_s())
            self._timers.append(self._clock.call_later(hedge_delay_s, self._hedge_requests))

    def _handle_redial_timer(self) -> None:
        self._redial_timer = None
        self._check_progress()

    def _get_elapsed_s(self) -> float:
        return self._clock.get_time_s() - self._started_s

    def _get_timeout_s(self, reference_s: float) -> float:
        return max(self._config.report_timeout_s, TIMEOUT_FACTOR * reference_s)

    def _postpone_stall(self, min_timeout_s: float) -> None:
        if self.is_suspended:
            return
        elapsed_s = self._get_elapsed_s()
        self._stall_s = elapsed_s + max(min_timeout_s, self._get_timeout_s(elapsed_s))
        if not self._timers:
            self._timers.append(self._clock.call_later(self._stall_s - elapsed_s, self._check_stall))

    def _check_stall(self) -> None:
        self._timers.clear()
        remaining_s = self._stall_s - self._get_elapsed_s()
        if remaining_s > 1e-3:
            self._timers.append(self._clock.call_later(remaining_s, self._check_stall))
            return
        self._hedge_overdue_requests()
        self._on_stall()

    def _start_overdue_timer(self) -> None:
        """Asking a standby loses nothing, so it does not wait for the stall, which delays the round."""
        if self._overdue_timer is None and not self.is_suspended:
            timeout_s = self._get_timeout_s(self._get_elapsed_s())
            self._overdue_timer = self._clock.call_later(timeout_s, self._hedge_overdue_requests)

    def _hedge_overdue_requests(self) -> None:
        """The quorum may need the votes of a silent primary, which keeps its session until the timeout."""
        self._is_overdue = not self._transfers.is_backhaul_slow()
        for district in sorted(self._open_districts):
            self._advance_district(district)

    def _hedge_requests(self) -> None:
        self._is_hedged = True
        timeout_s = self._get_timeout_s(self._get_elapsed_s() / (1 + HEDGE_FACTOR))
        self._timers.append(self._clock.call_later(timeout_s, self._handle_timeout))
        for district, gateway in sorted(self._outstanding):
            self._extend_request(district, gateway)
        for district in sorted(self._open_districts):
            self._advance_district(district)
        self._check_progress()

    def _handle_timeout(self) -> None:
        self._is_timed_out = True
        self._check_timeout()

    def _check_timeout(self) -> None:
        self._check_progress()
        if self._is_timed_out and not self._is_finished and not self.has_quorum():
            self._on_stall()  # A standby's report replaced its primary's, and the quorum lost a signer.

    def _cancel_timers(self) -> None:
        for timer in self._timers:
            timer.cancel()
        self._timers.clear()
        if self._overdue_timer is not None:
            self._overdue_timer.cancel()
        self._overdue_timer = None
