import contextlib

import aiocoap
import pytest
from aiocoap.optiontypes import BlockOption, OpaqueOption
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.protocol import coap

SEEDED = settings(derandomize=True, deadline=None, max_examples=200)
# Unassigned numbers, which aiocoap treats as opaque, on both sides of each extended-length boundary.
OPTION_NUMBERS = st.sampled_from([1, 4, 9, 22, 29, 252, 297, 298, 2050, 65000])
OPTION_VALUES = st.sampled_from([0, 1, 12, 13, 14, 268, 269, 300]).map(lambda size: b"\xff" * size)


@SEEDED
@given(
    st.integers(0, 3),
    st.integers(0, 0xFFFF),
    st.binary(max_size=8),
    st.dictionaries(OPTION_NUMBERS, OPTION_VALUES),
    st.binary(max_size=20),
)
def test_codec_agrees_with_aiocoap(message_type, message_id, token, options, payload):
    reference = aiocoap.Message(code=aiocoap.PUT, payload=payload)
    reference.mtype, reference.mid, reference.token = aiocoap.Type(message_type), message_id, token
    for number, value in options.items():
        reference.opt.add_option(OpaqueOption(aiocoap.OptionNumber(number), value))
    message = coap.Message(coap.PUT, options, payload)
    assert coap.encode_datagram(message_type, message_id, token, message) == reference.encode()
    assert coap.decode_datagram(reference.encode()) == coap.Datagram(message_type, message_id, token, message)


def test_constants_agree_with_aiocoap():
    codes = [name for name in aiocoap.Code.__members__ if hasattr(coap, name)]
    options = [name for name in dir(aiocoap.OptionNumber) if name.isupper() and hasattr(coap, name)]
    assert [getattr(coap, name) for name in codes] == [aiocoap.Code[name] for name in codes]
    assert [getattr(coap, name) for name in options] == [
        getattr(aiocoap.OptionNumber, name) for name in options
    ]
    assert (len(codes), len(options)) == (20, 12)


@SEEDED
@given(st.integers(0, 2**20 - 1), st.booleans(), st.integers(0, 6))
def test_block_option_agrees_with_aiocoap(number, has_more, exponent):
    expected = BlockOption(aiocoap.OptionNumber.BLOCK2, (number, has_more, exponent)).encode()
    block = coap.Block(number * (16 << exponent), 16 << exponent, has_more)
    assert coap.encode_block(block) == expected and coap.decode_block(expected) == block


@pytest.mark.parametrize(
    "text",
    [
        "500200",  # no header
        "90020001",  # version 2
        "59020001" + "00" * 9,  # token length 9
        "5202000100",  # truncated token
        "50020001ff",  # a marker without a payload
        "50020001f0",  # reserved delta
        "500200010f",  # reserved length
        "50020001d0",  # truncated extension
        "5002000192aa",  # truncated value
        "500200019000",  # a repeated critical option
        "50020001e0ffff",  # an option number above 65535
    ],
)
def test_format_errors_are_refused(text):
    with pytest.raises(ValueError):
        coap.decode_datagram(bytes.fromhex(text))


def test_a_byte_range_has_size_exponent_7_and_its_offset_as_the_number():
    block = coap.Block(0x123, coap.BYTE_RANGE, True)
    assert coap.encode_block(block).hex() == "123f" and coap.decode_block(b"\x12\x3f") == block


def test_a_block_option_of_4_bytes_is_refused():
    with pytest.raises(ValueError):
        coap.decode_block(bytes.fromhex("00000010"))


@SEEDED
@given(st.binary(max_size=24))
def test_arbitrary_bytes_decode_consistently_or_raise_value_error(data):
    with contextlib.suppress(ValueError):
        datagram = coap.decode_datagram(b"\x50\x02\x00\x01" + data)
        assert coap.decode_datagram(coap.encode_datagram(1, 1, b"", datagram.message)) == datagram
