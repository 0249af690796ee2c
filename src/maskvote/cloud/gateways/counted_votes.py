"""Tells each gateway which of its sensors the recent rounds counted, at a cost that follows the voters.

A gateway asks the leader about any vote that these lists omit, so they need not be complete.
"""

from itertools import pairwise

import numpy as np

from maskvote.cloud.state.assignments import list_gateway_districts
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.bitmaps import decode_bitmap

MAX_CATCH_UP_ROUND_COUNT = 64


def split_counted_sensors(state: ClusterState, round_number: int) -> list[bytes]:
    """Return the sensors that the round counted, as uint32[n] by their current district."""
    cache: dict[int, list[bytes]] = state.compute_cached("counted_sensors", ["fleet", "topology"], dict)
    if round_number not in cache:
        record = state.find_version_record(round_number)
        sensors = decode_bitmap(record.round.counted if record and record.round else b"")
        districts = state.fleet.get_districts()[sensors].astype(np.uint16)  # NumPy radix-sorts 16-bit keys.
        data = sensors[np.argsort(districts, kind="stable")].astype("<u4").tobytes()
        offsets = 4 * np.cumsum(np.bincount(districts, minlength=len(state.topology.districts)))
        cache[round_number] = [data[start:stop] for start, stop in pairwise([0, *offsets.tolist()])]
        for number in [number for number in cache if number <= round_number - MAX_CATCH_UP_ROUND_COUNT]:
            del cache[number]
    return cache[round_number]


def get_counted_votes(state: ClusterState, gateway: int, known_round: int) -> dict[int, bytes]:
    """Return RoundUpdate.counted_votes for a gateway that has the lists up to `known_round`."""
    latest, districts = state.version.number, list_gateway_districts(state, gateway)
    first = known_round + 1 if known_round + 1 >= latest else max(known_round + 1, _get_oldest_round(state))
    votes = {}
    for number in range(first, latest + 1):
        by_district = split_counted_sensors(state, number)
        if sensors := b"".join([by_district[index] for index in districts]):
            votes[number] = sensors
    return votes


def _get_oldest_round(state: ClusterState) -> int:
    """A catch-up covers about one vote per sensor."""

    def find_round() -> int:
        number, vote_count = state.version.number + 1, 0
        oldest = max(1, number - MAX_CATCH_UP_ROUND_COUNT)
        while number > oldest and vote_count < state.fleet.sensor_count:
            number -= 1
            vote_count += sum(map(len, split_counted_sensors(state, number))) // 4
        return number

    return state.compute_cached("oldest_catch_up_round", ["version"], find_round)


def find_latest_round(state: ClusterState) -> int:
    """Return the latest version that a round created, or 0 if none of the recent ones."""

    def find_round() -> int:
        latest = state.version.number
        for number in range(latest, max(0, latest - MAX_CATCH_UP_ROUND_COUNT), -1):
            if (record := state.find_version_record(number)) is not None and record.round is not None:
                return number
        return 0

    return state.compute_cached("latest_round", ["version"], find_round)
