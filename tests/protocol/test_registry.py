import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.protocol.bitmaps import decode_bitmap, encode_bitmap, is_bit_set
from maskvote.protocol.keys import Identity
from maskvote.protocol.registry import NodeRecord, Topology, create_fleet, get_quorum_size


@pytest.mark.parametrize(
    ("gateway_count", "expected"), [(1, 1), (2, 2), (4, 3), (5, 3), (20, 12), (400, 240)]
)
def test_quorum_is_60_percent_rounded_up(gateway_count, expected):
    assert get_quorum_size(gateway_count) == expected


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 4), st.booleans()), min_size=1, max_size=50))
def test_rosters_match_a_naive_filter(sensors):
    fleet = create_fleet(np.array([district for district, _ in sensors]))
    fleet = replace(fleet, revoked=bytes(is_revoked for _, is_revoked in sensors))
    expected = [
        [index for index, sensor in enumerate(sensors) if sensor == (district, False)]
        for district in range(5)
    ]
    assert [roster.tolist() for roster in fleet.build_rosters(5)] == expected


@settings(derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 69)))
def test_bitmap_round_trip(indexes):
    bitmap = encode_bitmap(np.array(sorted(indexes), np.int64), 70)
    assert decode_bitmap(bitmap).tolist() == sorted(indexes)
    assert {index for index in range(-3, 90) if is_bit_set(bitmap, index)} == indexes


@pytest.mark.parametrize(
    ("name", "generation", "expected"),
    [
        ("gateway-0", 1, True),
        ("gateway-0", 2, True),
        ("gateway-0", 0, False),
        ("gateway-1", 0, False),
        ("gateway-2", 0, False),
        ("gateway-00", 1, False),
        ("operator-admin", 0, False),
    ],
)
def test_replaced_revoked_and_unknown_nodes_are_not_authorized(name, generation, expected):
    gateways = (NodeRecord("a:1", "a:2", 1), NodeRecord("b:1", "b:2", 0, is_enrolled=False))
    assert Topology((), gateways, (), None).is_authorized(Identity(name, generation)) == expected
