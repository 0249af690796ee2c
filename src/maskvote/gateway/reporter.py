"""A gateway's half of the two aggregation passes."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.round_messages import create_blank_probes
from maskvote.aggregation.rounds import DistrictVotes, filter_district, summarize_district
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
from maskvote.runtime.allocator import reserve_memory
from maskvote.training.vote import get_layout

Request = SummaryRequest | TallyRequest
Report = SummaryReport | TallyReport

MAX_WARM_UP_VOTE_COUNT = 8192
PASS_MEMORY_BYTES, MEMORY_BYTES_PER_SENSOR = 2 * 2**20, 2000


def _build_empty_report(
    request: Request, voters: bytes | None, is_merged: bool, abstention_count: int = 0
) -> Report:
    fields = request.key, request.collection_id, request.district, voters, is_merged, None
    return (
        SummaryReport(*fields, abstention_count)
        if isinstance(request, SummaryRequest)
        else TallyReport(*fields)
    )


class Reporter:
    def __init__(self, held: HeldVersion, intake: VoteIntake) -> None:
        self._held, self._intake = held, intake
        self._preparation: RoundPreparation | None = None
        # By district, the last report's bitmap and votes. The second pass usually asks for the same.
        self._selections: dict[int, tuple[bytes, DistrictVotes]] = {}

    def handle_preparation(self, preparation: RoundPreparation) -> None:
        if preparation.key != self._held.key:
            return
        if self._preparation is None:
            self._warm_up(preparation)
        self._preparation, self._selections = preparation, {}
        get_layout(self._intake.parameters.settings, preparation.key.round_number)  # Fills its cache.

    def build_report(self, request: Request) -> Report:
        intake, preparation = self._intake, self._preparation
        district = intake.districts.get_district(request.district)
        if (
            not intake.is_serving
            or district is None
            or preparation is None
            or not request.key == preparation.key == self._held.key
            or district.index not in preparation.histories
        ):
            return _build_empty_report(request, None, False)
        is_merged = intake.districts.replicators[district.index].is_merged
        selection = self._select_votes(district, request)
        if selection is None:
            return _build_empty_report(request, b"", is_merged, self._count_abstentions(district, request))
        (voters, votes), history = selection, preparation.histories[district.index]
        settings, plan = intake.parameters.settings, preparation.plan
        if isinstance(request, SummaryRequest):
            summary = summarize_district(settings, plan, history, votes)
            abstention_count = self._count_abstentions(district, request)
            return SummaryReport(
                request.key,
                request.collection_id,
                district.index,
                voters,
                is_merged,
                summary,
                abstention_count,
            )
        tally = filter_district(settings, plan, history, request.probes, votes)
        return TallyReport(request.key, request.collection_id, district.index, voters, is_merged, tally)

    def _count_abstentions(self, district: ServedDistrict, request: Request) -> int:
        """A sensor that has abstained and then voted counts as a voter."""
        is_invited, stored = (
            district.invitations.mark_invited(request.attempt),
            self._intake.vote_log.payloads,
        )
        return sum(
            is_invited.item(position) and district.roster.item(position) not in stored
            for position in district.invitations.abstainers
        )

    def _select_votes(self, district: ServedDistrict, request: Request) -> tuple[bytes, DistrictVotes] | None:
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
        payloads = np.frombuffer(b"".join(map(stored.__getitem__, sensor_indexes.tolist())), np.uint8)
        round_number = self._intake.vote_log.round_number
        votes = DistrictVotes(
            round_number, district.index, sensor_indexes, positions, payloads.reshape(len(positions), -1)
        )
        self._selections[district.index] = encode_bitmap(positions, len(district.roster)), votes
        return self._selections[district.index]

    def _warm_up(self, preparation: RoundPreparation) -> None:
        """Run both passes on blank votes, so that their first-use page faults precede the deadline."""
        settings = self._intake.parameters.settings
        for district in self._intake.districts:
            history = preparation.histories.get(district.index)
            indexes = district.roster[:MAX_WARM_UP_VOTE_COUNT]
            if district.is_primary and history is not None and len(indexes):
                payloads = np.zeros((len(indexes), settings.vote_size_bytes), np.uint8)
                round_number = preparation.key.round_number
                positions = decode_bitmap(
                    encode_bitmap(_find_members(indexes, indexes.tolist()), len(indexes))
                )
                votes = DistrictVotes(round_number, district.index, indexes, positions, payloads)
                summarize_district(settings, preparation.plan, history, votes)
                filter_district(settings, preparation.plan, history, create_blank_probes(settings), votes)
        # The first sessions and votes take the memory that was just freed, so the passes need more.
        sensor_count = len(self._intake.districts.sensor_districts)
        reserve_memory(PASS_MEMORY_BYTES + MEMORY_BYTES_PER_SENSOR * sensor_count)


def _find_members(ascending: NDArray[np.int64], values: Collection[int]) -> NDArray[np.int64]:
    """Return the indexes of the elements of `ascending` that are in `values`."""
    return np.flatnonzero(_mark_members(ascending, np.fromiter(values, np.int64, len(values))))


def _mark_members(ascending: NDArray[np.int64], values: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return which elements of `ascending` are in `values`, in a fraction of the time of np.isin."""
    values = np.sort(values)
    return values.searchsorted(ascending, "right") > values.searchsorted(ascending)
