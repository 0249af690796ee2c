import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.protocol.backhaul_messages import DECODERS, GatewayState, RadioUse, VersionSignature
from maskvote.runtime.framing import KEEPALIVE_FRAME, FrameReader, encode_frame


@settings(derandomize=True, deadline=None)
@given(st.lists(st.binary(max_size=300), max_size=8), st.integers(1, 64))
def test_frames_survive_any_segmentation(payloads, segment_size):
    stream = b"".join(KEEPALIVE_FRAME + encode_frame(payload) for payload in payloads)
    reader, frames = FrameReader(1000), []
    for start in range(0, len(stream), segment_size):
        frames += reader.read_frames(stream[start : start + segment_size])
    assert [msgspec.msgpack.decode(frame) for frame in frames] == payloads


def test_oversized_frame_is_refused_at_its_prefix():
    with pytest.raises(ValueError, match="1001 bytes"):
        FrameReader(1000).read_frames((1001).to_bytes(4))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.tuples(st.integers(0, 60), st.integers(0, 255)), max_size=4))
def test_mutated_frames_decode_to_a_message_or_are_rejected(mutations):
    frame = encode_frame(GatewayState(3, bytes(32), bytes(16), True, RadioUse()))
    for index, value in mutations:
        frame[index] = value
    with contextlib.suppress(ValueError, msgspec.DecodeError):
        for body in FrameReader(1000).read_frames(bytes(frame)):
            assert isinstance(DECODERS["gateway", "cloud"].decode(body), msgspec.Struct)


def test_gateway_cannot_send_a_cloud_message():
    body = msgspec.msgpack.encode(VersionSignature(1, 0, bytes(64)))
    assert DECODERS["cloud", "cloud"].decode(body).version_number == 1
    with pytest.raises(msgspec.ValidationError):
        DECODERS["gateway", "cloud"].decode(body)
