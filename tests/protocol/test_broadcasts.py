"""The erasure code, the frames and the address of broadcasts."""

import random
from contextlib import suppress

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from maskvote.errors import InputError
from maskvote.protocol import broadcasts
from maskvote.protocol.broadcast_address import parse_broadcast_address
from maskvote.protocol.erasure_code import FragmentSet, compute_layout, encode_fragments, select_layout
from maskvote.protocol.fragment_checks import compute_checks

LARGEST_OBJECT_BYTES = 65536 * 3 // 8 + 4096  # three bits for each weight that the mask codec takes
CONTENT = broadcasts.BroadcastObject(b"\1\2\3\4", 2, 95, compute_layout(1650, 236))
FRAMES = {
    "50020001ff079601": broadcasts.Beacon(7, 150),
    "50020001ff070001020304025ff20cec0140c501": broadcasts.Beacon(7, 0, CONTENT, 64, 197),
    "50030001ff010203040009abcd": broadcasts.Fragment(b"\1\2\3\4", 9, b"\xab\xcd"),
}


def multiply_elements(first: int, second: int) -> int:
    product = 0
    for bit in range(8):
        product ^= first * (second >> bit & 1)
        first = first << 1 ^ 0x11D * (first >> 7)
    return product


def test_fragments_follow_the_documented_matrix():
    data, source_count = random.Random(1).randbytes(5), 5
    inverses = {a: b for a in range(256) for b in range(256) if multiply_elements(a, b) == 1}
    fragments = encode_fragments(data, compute_layout(source_count, 1))
    assert b"".join(fragments[:source_count]) == data
    for row in range(source_count, 256):
        expected = 0
        for column, value in enumerate(data):
            expected ^= multiply_elements(value, inverses[row ^ column])
        assert fragments[row] == bytes([expected])


@settings(max_examples=60, deadline=None, derandomize=True)
@given(st.integers(1, LARGEST_OBJECT_BYTES), st.sampled_from([64, 65, 255, 1024, 65000]), st.integers(0, 99))
@example(LARGEST_OBJECT_BYTES, 64, 0)
def test_any_sufficient_fragments_give_the_object(size_bytes, datagram_bytes, seed):
    rng = random.Random(seed)
    data = rng.randbytes(size_bytes)
    layout = select_layout(size_bytes, datagram_bytes - broadcasts.FRAGMENT_OVERHEAD_BYTES)
    fragments, received = encode_fragments(data, layout), FragmentSet(layout)
    assert len(broadcasts.encode_frame(broadcasts.Fragment(bytes(4), 0, fragments[0]), 0)) <= datagram_bytes
    received.add_fragment(len(fragments), fragments[0])
    received.add_fragment(0, fragments[0] + b"\0")
    for block in range(layout.block_count):
        for row in rng.sample(range(256), layout.source_count):
            assert received.missing_count > 0
            index = row * layout.block_count + block
            received.add_fragment(index, fragments[index])
            received.add_fragment(index, bytes(layout.fragment_size_bytes))
    assert received.missing_count == 0
    assert received.decode_object() == data


@settings(max_examples=25, deadline=None, derandomize=True)
@given(st.integers(1, 8000), st.sampled_from([53, 244, 1013]), st.integers(0, 99))
def test_announced_checks_accept_every_fragment_and_no_altered_one(size_bytes, fragment_bytes, seed):
    rng = random.Random(seed)
    data, layout = rng.randbytes(size_bytes), select_layout(size_bytes, fragment_bytes)
    announcement = broadcasts.Announcement(5, 60, 3, True, compute_checks(data, layout, rng.randbytes(3)), 4)
    encoded, fragments = broadcasts.encode_announcement(announcement), encode_fragments(data, layout)
    assert broadcasts.decode_announcement(encoded) == announcement
    with pytest.raises(ValueError):
        broadcasts.decode_announcement(encoded[:-1])
    is_valid = announcement.checks.is_fragment_valid
    assert all(map(is_valid, range(len(fragments)), fragments))
    assert not is_valid(len(fragments), fragments[0]) and not is_valid(0, fragments[0] + b"\0")
    altered = [fragment[:-1] + bytes([fragment[-1] ^ 1]) for fragment in fragments]
    assert not any(map(is_valid, range(len(fragments)), altered))


@pytest.mark.parametrize(("encoded", "frame"), FRAMES.items())
def test_frames_have_the_documented_layout(encoded, frame):
    assert broadcasts.encode_frame(frame, 1).hex() == encoded
    assert broadcasts.decode_frame(bytes.fromhex(encoded)) == frame


def test_mutated_frames_and_announcements_raise_only_value_error():
    rng, accepted_count = random.Random(2), 0
    for _ in range(20000):
        data = bytearray.fromhex(rng.choice(list(FRAMES)))
        start = rng.randrange(len(data))
        data[start : start + rng.randrange(4)] = rng.randbytes(rng.randrange(4))
        with suppress(ValueError):
            frame = broadcasts.decode_frame(bytes(data))
            assert broadcasts.decode_frame(broadcasts.encode_frame(frame, 0)) == frame
            accepted_count += 1
        with suppress(ValueError):
            announcement = broadcasts.decode_announcement(bytes(data[start:]))
            assert (
                broadcasts.decode_announcement(broadcasts.encode_announcement(announcement)) == announcement
            )
            assert announcement.interval_s >= 1 and 1 <= announcement.window_count <= 10
    assert 1000 < accepted_count < 19000


@pytest.mark.parametrize("address", ["239.255.0.1:5684", "127.255.255.255:5684", "[ff02::fd%wpan0]:5684"])
def test_group_addresses_are_parsed(address):
    assert parse_broadcast_address(address)[1] == 5684


@pytest.mark.parametrize(
    "address", ["", "239.255.0.1", "239.255.0.1:0", "239.255.0.1:65536", "radio:1", "[::1]:1", "0.0.0.0:1"]
)
def test_other_addresses_are_refused(address):
    with pytest.raises(InputError, match="broadcast_address"):
        parse_broadcast_address(address)


@pytest.mark.parametrize("host", ["127.0.0.1", "192.0.2.7", "192.0.2.127", "[2001:db8::ff]"])
def test_unicast_addresses_are_refused(host):
    with pytest.raises(InputError, match="ends in 255"):
        parse_broadcast_address(f"{host}:5684")
