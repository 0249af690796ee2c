import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.varints import PayloadReader
from maskvote.protocol.votes import Outcome

SEEDED = settings(derandomize=True, deadline=None, max_examples=100)
UINT32 = st.integers(0, 2**32 - 1) | st.sampled_from([0, 127, 128])


@SEEDED
@given(st.tuples(*[UINT32] * 6, st.booleans(), st.booleans(), st.sampled_from([b"", b"\0bc\0"])))
def test_fetch_requests_round_trip(fields):
    request = messages.FetchRequest(*fields)
    assert messages.decode_fetch_request(messages.encode_fetch_request(request)) == request


@SEEDED
@given(UINT32, UINT32, st.binary(max_size=8))
def test_votes_and_challenges_round_trip(first, second, payload):
    vote, challenge = (
        messages.Vote(first, b"\0\xff", second, payload),
        messages.Challenge(b"n" * 8, 222, first),
    )
    assert messages.decode_vote_request(messages.encode_vote_request(vote)) == vote
    assert messages.decode_challenge(messages.encode_challenge(challenge)) == challenge


@SEEDED
@given(
    st.floats(0.1, 60000),
    st.floats(-1, 1),
    st.floats(0, 1e6),
    st.dictionaries(st.sampled_from(messages.Section), st.binary()).filter(
        lambda sections: all(data or kind % 8 for kind, data in sections.items())
    ),
)
def test_a_reply_never_wakes_a_sensor_early(period_s, remaining_share, sleep_s, sections):
    participation, remaining_s = messages.Participation.SAVED, remaining_share * period_s
    reply = messages.FetchReply(
        Outcome.LATE, participation, period_s, remaining_s, sleep_s, 7, Outcome.LOST, sections
    )
    decoded = messages.decode_fetch_reply(messages.encode_fetch_reply(reply))
    assert 0 <= decoded.sleep_s - min(sleep_s, 86400) <= 1 / 128
    assert decoded.round_period_s == pytest.approx(period_s, rel=0.001)
    assert decoded.remaining_s == pytest.approx(max(0, remaining_s), abs=period_s / 100)
    assert (decoded.outcome, decoded.unlogged_outcome) == (Outcome.LATE, Outcome.LOST)
    assert (decoded.participation, decoded.retry_periods, decoded.sections) == (participation, 7, sections)


@pytest.mark.parametrize("text", ["", "80", "8080808010", "808080808000"])
def test_truncated_and_oversized_varints_are_refused(text):
    with pytest.raises(ValueError, match="varint"):
        PayloadReader(bytes.fromhex(text)).read_varint()


@pytest.mark.parametrize(
    "header", ["00007e0001000080", "0000000001000080", "00003c0000000080", "00003c0001ffffff"]
)
def test_a_reply_with_a_duration_out_of_range_is_refused(header):
    with pytest.raises(ValueError, match="out of range"):
        messages.decode_fetch_reply(bytes.fromhex(header))


@pytest.mark.parametrize("decode", [messages.decode_id_context, messages.decode_sensor_id])
@SEEDED
@given(data=st.binary(max_size=24))
def test_arbitrary_bytes_decode_or_raise_value_error(decode, data):
    with contextlib.suppress(ValueError):
        assert decode(data) is not None


@pytest.mark.parametrize("unknown_kind", [24, 31, 200])
def test_sections_of_an_unknown_kind_are_ignored(unknown_kind):
    known = {messages.Section.TOKEN: b"abcd", messages.Section.VERSION: b"levels"}
    reply = messages.FetchReply(
        Outcome.LATE, messages.Participation.SAVED, 60, 1, 1, sections={unknown_kind: bytes(9), **known}
    )
    assert messages.decode_fetch_reply(messages.encode_fetch_reply(reply)).sections == known
    known = {messages.RequestSection.TOKEN_REQUEST: b""}
    request = messages.FetchRequest(3, sections={unknown_kind: bytes(9), **known})
    assert messages.decode_fetch_request(messages.encode_fetch_request(request)).sections == known


def test_the_status_and_the_certificate_flag_of_a_sensor_of_0_3_0_are_ignored():
    data = bytes.fromhex("8110 04 8003050900010300000396989505a0fe0a95")
    assert messages.decode_fetch_request(data) == messages.FetchRequest(4)
