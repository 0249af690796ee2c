"""The encodings of witness sets."""

from hypothesis import given
from hypothesis import strategies as st

from maskvote.consensus.witness_set import WitnessSet, decode_members, encode_members
from maskvote.protocol.keys import get_gateway_name
from maskvote.simulation.deterministic.deployment import create_key_set


def create_members(count, absent=()):
    return frozenset(get_gateway_name(index) for index in range(count) if index not in absent)


@given(st.integers(0, 600), st.sets(st.integers(0, 600)))
def test_members_survive_their_encoding(count, absent):
    data = encode_members(members := create_members(count, absent))
    assert decode_members(data) == members and len(data) <= (count + 7) // 8


@given(st.binary(max_size=12), st.booleans())
def test_any_bytes_decode_to_a_set(data, has_marker):
    assert len(decode_members(data + bytes(2 * has_marker))) < 2**16


def test_size_follows_the_revoked_gateways_and_a_stored_bitmap_still_decodes():
    assert len(encode_members(create_members(10_000, {7, 9000}))) == 8
    assert decode_members(b"\xfe" + b"\xff" * 49) == create_members(400, {0})


@given(st.lists(st.tuples(st.sampled_from(["add", "remove", "enroll"]), st.integers(0, 20))))
def test_connected_bitmap_has_the_members_with_a_session(operations):
    witnesses = WitnessSet(create_members(10), create_key_set((0, 0, 0)))
    for operation, index in operations:
        if operation == "enroll":
            witnesses.set_membership(create_members(index), witnesses.key_set)
        else:
            getattr(witnesses, f"{operation}_session")(get_gateway_name(index))
        assert (
            decode_members(witnesses.get_connected_bitmap()) == witnesses.members & witnesses.sessions.keys()
        )
