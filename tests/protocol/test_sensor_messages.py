import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.model.mask import Publication
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.mask_codec import encode_levels
from maskvote.protocol.versions import Version, is_certificate_valid
from tests.sensor.radio_harness import ANCHOR, certify_version, create_key_set

SEEDED = settings(derandomize=True, deadline=None, max_examples=200)
UINT32 = st.integers(0, 2**32 - 1) | st.sampled_from([0, 127, 128])
BASE = Version(0, 0, 0, Publication(bytes(range(16)), 0, 0.0), False, True)
LEVELS = bytes([1, *range(1, 16)])


@SEEDED
@given(UINT32, UINT32, UINT32, st.binary(max_size=8))
def test_requests_round_trip(first, second, third, payload):
    fetch, vote = (
        messages.FetchRequest(first, second, third),
        messages.Vote(first, b"\0\xff", second, payload),
    )
    challenge = messages.Challenge(b"n" * 8, 222, third)
    assert messages.decode_fetch_request(messages.encode_fetch_request(fetch)) == fetch
    assert messages.decode_vote_request(messages.encode_vote_request(vote)) == vote
    assert messages.decode_challenge(messages.encode_challenge(challenge)) == challenge


@SEEDED
@given(UINT32, UINT32, st.integers(0, 2**63 - 1), st.floats(width=16, allow_nan=False), *[st.booleans()] * 3)
def test_updates_round_trip(number, epoch, deadline_s, threshold, is_released, is_training, has_new_keys):
    version = Version(
        number, epoch, deadline_s, Publication(LEVELS, epoch, threshold), is_released, is_training
    )
    certified = certify_version(version, create_key_set(int(has_new_keys)))
    data = messages.encode_update(certified, encode_levels(LEVELS, BASE.publication.levels), has_new_keys)
    assert messages.decode_update(data, BASE, create_key_set(0), 16) == certified


def test_no_altered_or_truncated_update_verifies():
    certified = certify_version(
        Version(3, 1, 1800, Publication(LEVELS, 3, 0.5), True, True), create_key_set(1)
    )
    data, held_keys = messages.encode_update(certified, encode_levels(LEVELS, None), True), create_key_set(0)
    assert is_certificate_valid(ANCHOR, messages.decode_update(data, BASE, held_keys, 16))
    for index in range(len(data)):
        changes = [data[:index] + bytes([data[index] ^ mask]) + data[index + 1 :] for mask in (1, 4, 0x80)]
        for altered in (data[:index], *changes):
            with contextlib.suppress(ValueError):
                assert not is_certificate_valid(ANCHOR, messages.decode_update(altered, BASE, held_keys, 16))


@pytest.mark.parametrize("text", ["", "80", "8080808010", "808080808000"])
def test_truncated_and_oversized_varints_are_refused(text):
    with pytest.raises(ValueError, match="varint"):
        messages.decode_varint(bytes.fromhex(text), 0)


@pytest.mark.parametrize(
    "decode",
    [
        messages.decode_challenge,
        messages.decode_fetch_reply,
        messages.decode_fetch_request,
        messages.decode_id_context,
        messages.decode_sensor_id,
        messages.decode_vote_request,
    ],
)
@SEEDED
@given(data=st.binary(max_size=24))
def test_arbitrary_bytes_decode_or_raise_value_error(decode, data):
    with contextlib.suppress(ValueError):
        assert decode(data) is not None
