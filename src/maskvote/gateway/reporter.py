"""A gateway's half of the two aggregation passes."""

from collections.abc import Collection
from dataclasses import dataclass, field, replace
from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.rounds import get_rule
from maskvote.aggregation.rule import DistrictVotes, PartialTally
from maskvote.gateway.districts import ServedDistrict
from maskvote.gateway.held_version import HeldVersion
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol.backhaul_messages import (
    RoundPreparation,
    SummaryReport,
    SummaryRequest,
    TallyReport,
    TallyRequest,
)
from maskvote.protocol.bitmaps import decode_bitmap, encode_bitmap
from maskvote.protocol.votes import split_payloads
from maskvote.runtime.allocator import reserve_memory
from maskvote.training.vote import get_layout

Request = SummaryRequest | TallyRequest
Report = SummaryReport | TallyReport

PASS_MEMORY_BYTES = 4 * 2**20


class _Result(NamedTuple):
    """The fields of a report that depend on the votes."""

    voters: bytes | None = b""
    content: bytes | None = None
    statistics: bytes = b""


class _Selection(NamedTuple):
    voters: bytes
    votes: DistrictVotes
    statistics: bytes


@dataclass
class _HeldTally:
    """`result` answered `request` when `stored_count` votes were stored."""

    request: TallyRequest
    partial: PartialTally = field(default_factory=PartialTally)
    stored_count: int = 0
    result: _Result = field(default_factory=_Result)


def _remove_delivery_options(request: TallyRequest) -> TallyRequest:
    return msgspec.structs.replace(request, delay_s=0.0, is_broadcast=False)


def _build_report(request: Request, result: _Result, is_merged: bool, abstainers: bytes) -> Report:
    report_type = SummaryReport if isinstance(request, SummaryRequest) else TallyReport
    return report_type(
        request.key,
        request.collection_id,
        request.district,
        result.voters,
        is_merged,
        result.content,
        abstainers,
        result.statistics,
    )


class Reporter:
    def __init__(self, held: HeldVersion, intake: VoteIntake) -> None:
        self._held, self._intake = held, intake
        self._preparation: RoundPreparation | None = None
        # By district, the last report's bitmap and votes. The second pass usually asks for the same.
        self._selections: dict[int, _Selection] = {}
        self._held_tallies: dict[int, _HeldTally] = {}  # by district

    def handle_preparation(self, preparation: RoundPreparation) -> None:
        """After a restart the key may match although the gateway has refused every update."""
        if preparation.key != self._held.key or (assignment := self._held.assignment) is None:
            return
        if self._preparation is None:
            reserve_memory(PASS_MEMORY_BYTES)  # The page faults of first use then precede the deadline.
        self._preparation, self._selections, self._held.deltas = preparation, {}, preparation.deltas
        get_layout(assignment.parameters.settings, preparation.key.round_number)  # Fills its cache.

    def prepare_tally(self, request: TallyRequest) -> None:
        """Count the stored votes now, so that only later ones remain for the deadline."""
        self._held_tallies[request.district] = _HeldTally(_remove_delivery_options(request))
        self.build_report(request)

    def build_report(self, request: Request) -> Report:
        intake, preparation = self._intake, self._preparation
        district = intake.districts.get_district(request.district)
        if (
            not intake.is_serving
            or district is None
            or preparation is None
            or not request.key == preparation.key == self._held.key
        ):
            return _build_report(request, _Result(None), False, b"")
        is_merged = intake.districts.replicators[district.index].is_merged
        result = (
            self._summarize_votes(district, request, preparation)
            if isinstance(request, SummaryRequest)
            else self._tally_votes(district, request)
        )
        return _build_report(request, result, is_merged, self._encode_abstainers(district, request))

    def _summarize_votes(
        self, district: ServedDistrict, request: SummaryRequest, preparation: RoundPreparation
    ) -> _Result:
        if (selection := self._select_votes(district, request)) is None:
            return _Result()
        rule = get_rule(self._intake.parameters.settings)
        return _Result(
            selection.voters, rule.summarize_district(preparation.plan, selection.votes), selection.statistics
        )

    def _tally_votes(self, district: ServedDistrict, request: TallyRequest) -> _Result:
        """A held tally stands unless the district has a new vote. A round's votes are only appended."""
        stored, held = self._intake.vote_log.payloads, self._held_tallies.get(district.index)
        if held is None or held.request != _remove_delivery_options(request):
            held = _HeldTally(request)
        has_new_vote = not district.positions.keys().isdisjoint(islice(stored, held.stored_count, None))
        if has_new_vote and (selection := self._select_votes(district, request)) is not None:
            rule, votes = (
                get_rule(self._intake.parameters.settings),
                replace(selection.votes, partial_tally=held.partial),
            )
            held.result = _Result(
                selection.voters,
                rule.tally_district(request.shared_probes, request.district_probes, votes),
                selection.statistics,
            )
        held.stored_count = len(stored)
        return held.result

    def _encode_abstainers(self, district: ServedDistrict, request: Request) -> bytes:
        if not (abstainers := self._intake.vote_log.abstainers):
            return b""
        positions = _find_members(district.roster, abstainers)
        positions = positions[district.invitations.mark_invited(request.attempt)[positions]]
        return encode_bitmap(positions, len(district.roster)) if len(positions) else b""

    def _select_votes(self, district: ServedDistrict, request: Request) -> _Selection | None:
        """Return the stored votes that `request` allows, and their bitmap.

        A new leader's attempt can be lower than the one that admitted a vote, and a partner's copy is
        unchecked.
        """
        allowed = request.voters if isinstance(request, TallyRequest) else None
        previous = self._selections.get(district.index)
        if previous is not None and previous[0] == allowed:
            return previous
        stored = self._intake.vote_log.payloads
        positions = _find_members(district.roster, stored)
        positions = positions[district.invitations.mark_invited(request.attempt)[positions]]
        if allowed is not None:
            positions = positions[_mark_members(positions, decode_bitmap(allowed))]
        if len(positions) == 0:
            return None
        sensor_indexes = district.roster[positions]
        payloads = [stored[index] for index in sensor_indexes.tolist()]
        bits, statistics = split_payloads(payloads, self._intake.vote_size_bytes)
        round_number = self._intake.vote_log.round_number
        votes = DistrictVotes(round_number, sensor_indexes, district.strata[positions], bits)
        self._selections[district.index] = _Selection(
            encode_bitmap(positions, len(district.roster)),
            votes,
            statistics if self._held.review.kind.needs_statistic else b"",
        )
        return self._selections[district.index]


def _find_members(ascending: NDArray[np.int64], values: Collection[int]) -> NDArray[np.int64]:
    """Return the indexes of the elements of `ascending` that are in `values`."""
    sorted_values = np.sort(np.fromiter(values, np.int64, len(values)))
    indexes = ascending.searchsorted(sorted_values)
    return indexes[ascending.searchsorted(sorted_values, "right") > indexes]


def _mark_members(ascending: NDArray[np.int64], values: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return which elements of `ascending` are in `values`, in a fraction of the time of np.isin."""
    values = np.sort(values)
    return values.searchsorted(ascending, "right") > values.searchsorted(ascending)
