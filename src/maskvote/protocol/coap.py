"""The subset of the CoAP message format (RFC 7252, RFC 7959) that the sensor link uses.

aiocoap's codec and OSCORE context take 7 to 10 times as much CPU per exchange
(journal/oscore-fast-path.md), so the tests use aiocoap as the reference for this module.
"""

import struct
from typing import Final

import msgspec

# The IP and UDP headers, which the airtime of every datagram includes.
DATAGRAM_OVERHEAD_BYTES: Final = 48
# Carrier sense and the wait for a reply's start, per burst, as the bytes that would take as long.
LISTENING_BYTES, UNANSWERED_LISTENING_BYTES = 38, 88

CONFIRMABLE, NON_CONFIRMABLE, ACKNOWLEDGEMENT, RESET = range(4)

# Codes are class << 5 | detail.
EMPTY, POST, PUT, FETCH = 0, 2, 3, 5
MAX_REQUEST_CODE = 31
CREATED, CHANGED, CONTENT, CONTINUE = 65, 68, 69, 95
BAD_REQUEST, UNAUTHORIZED, BAD_OPTION, FORBIDDEN, NOT_FOUND, METHOD_NOT_ALLOWED = range(128, 134)
NOT_ACCEPTABLE = 134
REQUEST_ENTITY_INCOMPLETE, CONFLICT, PRECONDITION_FAILED, REQUEST_ENTITY_TOO_LARGE = 136, 137, 140, 141
SERVICE_UNAVAILABLE = 163

IF_MATCH, URI_HOST, ETAG, IF_NONE_MATCH, URI_PORT, OSCORE, URI_PATH = 1, 3, 4, 5, 7, 9, 11
URI_QUERY, ACCEPT = 15, 17
BLOCK2, BLOCK1, NO_RESPONSE = 23, 27, 258
SUPPRESS_ALL_RESPONSES = b"\x1a"  # RFC 7967, 2.1

MAX_BLOCK_SIZE_BYTES = 1024
# Our extension: with the size exponent 7, which RFC 7959 reserves, the block number is a byte offset and the
# payload has any length. Powers of two would leave up to half of each datagram empty.
BYTE_RANGE: Final = 1
_BLOCK_SIZES_BYTES = (16, 32, 64, 128, 256, 512, 1024, BYTE_RANGE)  # by size exponent

Options = dict[int, bytes]

_HEADER = struct.Struct(">BBH")
_HEADER_SIZE_BYTES = _HEADER.size
_MAX_TOKEN_SIZE_BYTES = 8
_MAX_BLOCK_OPTION_BYTES = 3
_PAYLOAD_MARKER = 0xFF


class Message(msgspec.Struct, gc=False):
    """What OSCORE encrypts: a code, one value per option number, and a payload."""

    code: int
    options: Options = {}
    payload: bytes = b""


class Datagram(msgspec.Struct, gc=False):
    message_type: int
    message_id: int
    token: bytes
    message: Message


class Block(msgspec.Struct, frozen=True, gc=False):
    """The value of a Block1 or Block2 option; `offset` is a multiple of `size_bytes`."""

    offset: int
    size_bytes: int
    has_more: bool = False


def encode_message(message: Message, header: bytes | None = None) -> bytes:
    """Return the options and the payload after `header`; an OSCORE plaintext has only the code there."""
    data = message.code.to_bytes() if header is None else header
    previous = 0
    for number, value in sorted(message.options.items()) if message.options else ():
        delta, delta_extension = _encode_option_field(number - previous)
        size, size_extension = _encode_option_field(len(value))
        data += (delta << 4 | size).to_bytes() + delta_extension + size_extension + value
        previous = number
    return data + b"\xff" + message.payload if message.payload else data


def decode_message(code: int, data: bytes, position: int) -> Message:
    """Decode the options and the payload from `position` on; raise ValueError for a format error.

    Path segments are joined with slashes. Any other repeated critical (odd) option is an error, and a
    repeated elective one is ignored (RFC 7252, 5.4.5).
    """
    options: Options = {}
    number, end = 0, len(data)
    while position < end:
        first = data[position]
        position += 1
        if first == _PAYLOAD_MARKER:
            if position == end:
                raise ValueError("the payload marker is followed by no payload")
            return Message(code, options, data[position:])
        delta, size = first >> 4, first & 15
        if delta > 12:
            delta, position = _decode_option_field(delta, data, position)
        if size > 12:
            size, position = _decode_option_field(size, data, position)
        number += delta
        value, position = data[position : position + size], position + size
        if position > end or number > 0xFFFF:
            raise ValueError(f"option {number} of {size} bytes is truncated or out of range")
        if number not in options:
            options[number] = value
        elif number == URI_PATH:
            options[number] += b"/" + value
        elif number & 1:
            raise ValueError(f"the critical option {number} is repeated")
    return Message(code, options)


def encode_header(message_type: int, code: int, message_id: int, token: bytes = b"") -> bytes:
    return _HEADER.pack(0x40 | message_type << 4 | len(token), code, message_id) + token


def encode_datagram(message_type: int, message_id: int, token: bytes, message: Message) -> bytes:
    return encode_message(message, encode_header(message_type, message.code, message_id, token))


def decode_datagram(data: bytes) -> Datagram:
    """Raise ValueError unless `data` is a well-formed CoAP version 1 message."""
    size_bytes = len(data)
    if size_bytes < _HEADER_SIZE_BYTES:
        raise ValueError(f"a datagram of {size_bytes} bytes has no CoAP header")
    first, code, message_id = _HEADER.unpack_from(data)
    token_end = _HEADER_SIZE_BYTES + (first & 15)
    if first >> 6 != 1 or first & 15 > _MAX_TOKEN_SIZE_BYTES or token_end > size_bytes:
        raise ValueError(f"header byte {first:#04x} has an unknown version or an invalid token length")
    token = data[_HEADER_SIZE_BYTES:token_end]
    return Datagram(first >> 4 & 3, message_id, token, decode_message(code, data, token_end))


def build_reset(data: bytes) -> bytes | None:
    """Return the Reset that rejects `data`, or None unless `data` starts as a confirmable message."""
    if len(data) < _HEADER_SIZE_BYTES or data[0] >> 4 != 4 | CONFIRMABLE:
        return None
    return encode_header(RESET, EMPTY, int.from_bytes(data[2:4]))


def has_unknown_critical_option(options: Options, known: frozenset[int]) -> bool:
    return not known.issuperset(options) and any(number & 1 for number in options.keys() - known)


def has_oversized_block_option(options: Options) -> bool:
    """Such an option counts as an unknown one (RFC 7252, 5.4.3)."""
    return max(len(options.get(BLOCK1, b"")), len(options.get(BLOCK2, b""))) > _MAX_BLOCK_OPTION_BYTES


def encode_block(block: Block) -> bytes:
    exponent = _BLOCK_SIZES_BYTES.index(block.size_bytes)
    value = block.offset // block.size_bytes << 4 | block.has_more << 3 | exponent
    return value.to_bytes((value.bit_length() + 7) // 8)


def decode_block(data: bytes) -> Block:
    value = int.from_bytes(data)
    if len(data) > _MAX_BLOCK_OPTION_BYTES:
        raise ValueError(f"block option {data.hex()} has more than {_MAX_BLOCK_OPTION_BYTES} bytes")
    size_bytes = _BLOCK_SIZES_BYTES[value & 7]
    return Block((value >> 4) * size_bytes, size_bytes, bool(value & 8))


def select_block_size(available_bytes: int) -> int:
    """Return the largest block size of at most `available_bytes`, which must be at least 16."""
    return min(MAX_BLOCK_SIZE_BYTES, 1 << available_bytes.bit_length() - 1)


def _encode_option_field(value: int) -> tuple[int, bytes]:
    if value < 13:
        return value, b""
    return (13, (value - 13).to_bytes(1)) if value < 269 else (14, (value - 269).to_bytes(2))


def _decode_option_field(nibble: int, data: bytes, position: int) -> tuple[int, int]:
    end = position + nibble - 12
    if nibble == 15 or end > len(data):
        raise ValueError(f"the option field with nibble {nibble} is reserved or truncated")
    return int.from_bytes(data[position:end]) + (13 if nibble == 13 else 269), end
