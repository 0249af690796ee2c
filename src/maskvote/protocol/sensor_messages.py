"""Payloads and session set-up of the sensor link (docs/reference/protocol.md). Decoders raise ValueError."""

import math
import struct
from collections.abc import Mapping
from contextlib import suppress
from enum import IntEnum, IntFlag
from functools import lru_cache
from typing import TypeVar

import msgspec

from maskvote.model.settings import TrainingSettings
from maskvote.model.specification import compute_specification_hash
from maskvote.protocol import coap
from maskvote.protocol.oscore import SecurityContext, encode_integer
from maskvote.protocol.varints import PayloadReader, encode_varint, encode_varints
from maskvote.protocol.votes import Outcome, VoteStatus

# Both name the wire format's version, so that peers with different formats cannot set up a session.
HELLO_PATH = b"v2"
MASTER_SALT = b"maskvote 2"

NONCE_SIZE_BYTES = 8
MAX_ID_CONTEXT_SIZE_BYTES = 2 * NONCE_SIZE_BYTES + 3
# A burst is the datagrams that one end sends without waiting. All but the last are its leading datagrams.
MAX_BURST_LENGTH = 4
MIN_DATAGRAM_BYTES = 64
# An early fetch has proved no address, so its reply is one datagram of at most this size.
MAX_EARLY_REPLY_BYTES = 96
# That reply's OSCORE option has a kid context: the gateway's nonce and its datagram limit.
_EARLY_OPTION_PREFIX = bytes([0x10, NONCE_SIZE_BYTES + 2])
EARLY_OPTION_BYTES = len(_EARLY_OPTION_PREFIX) + NONCE_SIZE_BYTES + 2
MIN_REPLY_LIMIT_BYTES = 256  # holds the header, a key set and all small sections
HASH_PREFIX_SIZE_BYTES = 2
ETAG_SIZE_BYTES = 4
SPECIFICATION_PREFIX_SIZE_BYTES = CLOCK_ID_SIZE_BYTES = 4
REMAINING_TICKS_PER_PERIOD, SLEEP_TICKS_PER_SECOND = 128, 128
MAX_SLEEP_S = 86400
MIN_PERIOD_S, MAX_PERIOD_S = 2**-7, 65504  # as a reply states it; the maximum is that of float16
MAX_UNLOGGED_VOTE_COUNT = 8  # per sensor
MAX_VOTE_HEADER_BYTES = 10 + HASH_PREFIX_SIZE_BYTES
_UNANSWERED_SIZE_BITS = 21
FETCH_HEADER = struct.Struct(">BBeB3s")

VOTE_STATUS_CODES = {
    VoteStatus.SAVED: coap.CREATED,
    VoteStatus.RECEIVED: coap.CHANGED,
    VoteStatus.MALFORMED: coap.BAD_REQUEST,
    VoteStatus.NOT_INVITED: coap.FORBIDDEN,
    VoteStatus.CONFLICT: coap.CONFLICT,
    VoteStatus.WRONG_ROUND: coap.PRECONDITION_FAILED,
    VoteStatus.UNAVAILABLE: coap.SERVICE_UNAVAILABLE,
}

# The flags of a fetch request. Those that few requests have are in the varint's second byte.
_INTEGER_FLAGS = (0x01, 0x02, 0x40, 0x80, 0x04, 0x08)  # in the order of FetchRequest's integers
_ABSTENTION_FLAG, _SPECIFICATION_FLAG, _CLOCK_FLAG, _VERSION_FLAG = 0x10, 0x20, 0x100, 0x200
_USAGE_FLAG, _BROADCAST_FLAG, _QUERY_FLAG = 0x400, 0x800, 0x1000
_SECTIONS_FLAG, _LAST_RESORT_FLAG, _RELEASE_BASE_FLAG, _REQUEST_FLAG_COUNT = 0x2000, 0x4000, 0x8000, 16
_KINDS_PER_GROUP = 8  # A zero byte starts the next group of section kinds.

_Kind = TypeVar("_Kind", bound=IntEnum)


class Participation(IntEnum):
    """The sensor's part in the open round. NOT_INVITED also means that training has ended."""

    VOTE_NEEDED = 0
    RECEIVED = 1
    SAVED = 2
    NOT_INVITED = 3


class Section(IntEnum):
    """The optional parts of a fetch reply."""

    KEY_SET = 0
    VERSION = 1
    RELEASE = 2
    CLOCK = 3
    SIGNAL_CLOCK = 4
    SIGNAL_SETTINGS = 5
    CAPABILITIES = 6
    USAGE = 7
    RECEIPT = 8
    TOKEN = 9
    ROUND = 10
    TEACHER = 11
    SHARED_CLIPS = 12
    LABEL_PAGE = 13
    OMITTED = 14
    BROADCAST = 15
    SLEEP_LIMIT = 19
    ROUND_BROADCAST = 23


class RequestSection(IntEnum):
    """The optional parts of a fetch request."""

    REPORT = 0
    TOKEN_REQUEST = 1
    REVIEW_INPUTS = 2
    REPLY_LIMIT = 3
    DEVICE = 4
    CAPABILITIES = 5
    SIGNAL = 6
    UNANSWERED = 7
    CLOCK_NONCE = 8


class Capability(IntFlag):
    """What one end of a session supports. The other end ignores the bits that it does not know."""

    REPORT_EXTENSIONS = 0x01
    BROADCAST_ROUNDS = 0x02


class Challenge(msgspec.Struct, frozen=True):
    """The gateway's half of a session, sent as an unprotected payload."""

    nonce: bytes
    max_datagram_bytes: int
    generation: int


class FetchRequest(msgspec.Struct, frozen=True, gc=False):
    """`acknowledged_round` is the last acknowledged vote's round while it may still be counted, else 0.

    `unlogged_round` is the round of an uncounted vote whose outcome the log may lack, else 0.
    An abstaining sensor has too few labelled clips to vote. `specification` is empty or a prefix of its hash.
    """

    held_version: int
    acknowledged_round: int = 0
    key_generation: int = 0
    unlogged_round: int = 0
    held_release: int = 0
    label_cursor: int = 0
    is_abstaining: bool = False
    needs_clock: bool = False
    specification: bytes = b""
    needs_version: bool = False  # also without an invitation
    needs_usage: bool = False  # the sensor's bytes in the last hour, as the gateway has metered them
    is_query: bool = False  # changes nothing, and gets only what `needs_clock` and `needs_version` ask for
    is_last_resort: bool = False  # the latest fetch at the other gateway has failed
    prefers_broadcast: bool = False  # implies `supports_sections`
    # Gateways up to 0.5.0 need it once per session, to send kinds 8 and higher. `sections` implies it.
    supports_sections: bool = False
    sections: dict[RequestSection, bytes] = {}
    # It decodes a release against the held one. It is sent only with `specification`, for the session.
    supports_release_base: bool = False
    capabilities: int = 0  # Likewise, as a section.


class FetchReply(msgspec.Struct, frozen=True, gc=False):
    """`remaining_s` is the time to the deadline, and `sleep_s` to the next fetch.

    If that fetch reaches no gateway, the sensor repeats it after `retry_periods` round periods.
    """

    outcome: Outcome
    participation: Participation
    round_period_s: float
    remaining_s: float
    sleep_s: float
    retry_periods: int = 1
    unlogged_outcome: Outcome = Outcome.PENDING
    sections: dict[Section, bytes] = {}


class ClockReading(msgspec.Struct, frozen=True, array_like=True):
    """A gateway's monotonic clock. Only readings with the same `clock_id` are comparable."""

    clock_id: bytes
    time_s: int


class Unanswered(msgspec.Struct, frozen=True):
    """Airtime without an answer, and its mean age. `serial` changes once a gateway has accepted it."""

    serial: int
    age_minutes: int
    size_bytes: int


class Vote(msgspec.Struct, frozen=True, array_like=True, gc=False):
    round_number: int
    base_hash_prefix: bytes
    epoch: int
    payload: bytes


def decode_sensor_id(data: bytes) -> int:
    """Invert encode_integer for a sensor index."""
    if not 1 <= len(data) <= 4 or (len(data) > 1 and data[0] == 0):
        raise ValueError(f"sensor ID {data.hex()} is not the shortest form of a 32-bit index")
    return int.from_bytes(data)


def encode_challenge(challenge: Challenge) -> bytes:
    return challenge.nonce + challenge.max_datagram_bytes.to_bytes(2) + encode_varint(challenge.generation)


def decode_challenge(data: bytes) -> Challenge:
    reader = PayloadReader(data)
    nonce, max_datagram_bytes = reader.read_bytes(NONCE_SIZE_BYTES), int.from_bytes(reader.read_bytes(2))
    generation = reader.read_varint()
    if not reader.is_at_end or max_datagram_bytes < MIN_DATAGRAM_BYTES:
        raise ValueError(f"the challenge has trailing bytes, or a limit below {MIN_DATAGRAM_BYTES}")
    return Challenge(nonce, max_datagram_bytes, generation)


def build_id_context(
    gateway_nonce: bytes, sensor_nonce: bytes, max_datagram_bytes: int, burst_length: int = 1
) -> bytes:
    """The session's keys depend on the sensor's limits, which authenticates those limits."""
    burst_field = burst_length.to_bytes() if burst_length > 1 else b""
    return gateway_nonce + sensor_nonce + max_datagram_bytes.to_bytes(2) + burst_field


def decode_id_context(id_context: bytes) -> tuple[bytes, int, int]:
    """Return the gateway's nonce, and the sensor's datagram limit and burst length."""
    limits = id_context[2 * NONCE_SIZE_BYTES :]
    max_datagram_bytes, burst_length = int.from_bytes(limits[:2]), int.from_bytes(limits[2:] or b"\1")
    if len(limits) not in (2, 3) or max_datagram_bytes < MIN_DATAGRAM_BYTES:
        raise ValueError(
            f"ID context {id_context.hex()} has a wrong size or a limit below {MIN_DATAGRAM_BYTES}"
        )
    if not 1 <= burst_length <= MAX_BURST_LENGTH:
        raise ValueError(f"burst_length is {burst_length}, expected 1 to {MAX_BURST_LENGTH}")
    return id_context[:NONCE_SIZE_BYTES], max_datagram_bytes, burst_length


def is_early_id_context(id_context: bytes) -> bool:
    """Whether it lacks the gateway's nonce. Only requests are ever protected with its keys."""
    return len(id_context) - NONCE_SIZE_BYTES in (2, 3)


def encode_early_option(gateway_nonce: bytes, max_datagram_bytes: int) -> bytes:
    return _EARLY_OPTION_PREFIX + gateway_nonce + max_datagram_bytes.to_bytes(2)


def decode_early_option(option: bytes, generation: int) -> Challenge:
    """`generation` is that of the request's keys, which the gateway must share to have decrypted it."""
    if len(option) != EARLY_OPTION_BYTES or not option.startswith(_EARLY_OPTION_PREFIX):
        raise ValueError(f"OSCORE option {option.hex()} is not that of a reply to an early fetch")
    return decode_challenge(option[len(_EARLY_OPTION_PREFIX) :] + encode_varint(generation))


def get_reply_iv(partial_iv: bytes, burst_index: int) -> bytes:
    """Return the partial IV of a leading reply. It is unique, because a request is answered only once."""
    return encode_integer(int.from_bytes(partial_iv) * MAX_BURST_LENGTH + burst_index)


def is_leading_datagram(data: bytes) -> bool:
    """Whether more of a burst follows `data`, a datagram of the reference sensor or a reply to one."""
    option_size = data[4] - 0x90 if len(data) > 16 else -1  # With no token, the OSCORE option starts here.
    if not 0 < option_size < 12:
        return False
    return data[1] > coap.MAX_REQUEST_CODE or data[5 + option_size] != 0xFF  # a partial IV, or No-Response


def derive_context(pair_key: bytes, id_context: bytes, sensor_index: int, is_sensor: bool) -> SecurityContext:
    return SecurityContext(pair_key, MASTER_SALT, id_context, encode_integer(sensor_index), b"", is_sensor)


def get_specification_prefix(settings: TrainingSettings) -> bytes:
    return compute_specification_hash(settings)[:SPECIFICATION_PREFIX_SIZE_BYTES]


def encode_fetch_request(request: FetchRequest) -> bytes:
    sections = request.sections
    if request.capabilities and request.specification:
        sections = sections | {RequestSection.CAPABILITIES: encode_varint(request.capabilities)}
    integers = msgspec.structs.astuple(request)[: len(_INTEGER_FLAGS)]
    flags = (
        sum(flag for flag, value in zip(_INTEGER_FLAGS, integers, strict=True) if value)
        | request.is_abstaining * _ABSTENTION_FLAG
        | request.needs_clock * _CLOCK_FLAG
        | request.needs_version * _VERSION_FLAG
        | request.needs_usage * _USAGE_FLAG
        | request.is_query * _QUERY_FLAG
        | request.prefers_broadcast * _BROADCAST_FLAG
        | request.is_last_resort * _LAST_RESORT_FLAG
        | bool(request.specification) * _SPECIFICATION_FLAG
        | bool(request.specification and request.supports_release_base) * _RELEASE_BASE_FLAG
        | bool(request.supports_sections or sections or request.prefers_broadcast) * _SECTIONS_FLAG
    )
    fields = encode_varints(flags, *filter(None, integers)) if flags else b""
    return fields + request.specification + encode_sections(sections)


@lru_cache(maxsize=64)  # Most sensors of a round send one of a few requests.
def decode_fetch_request(data: bytes) -> FetchRequest:
    reader = PayloadReader(data or b"\0")
    flags = reader.read_varint(_REQUEST_FLAG_COUNT)
    version, acknowledged, generation, unlogged, release, cursor = (
        reader.read_varint() if flags & flag else 0 for flag in _INTEGER_FLAGS
    )
    specification = reader.read_bytes(SPECIFICATION_PREFIX_SIZE_BYTES * bool(flags & _SPECIFICATION_FLAG))
    sections = decode_sections(reader.read_rest(), RequestSection) if flags & _SECTIONS_FLAG else {}
    return FetchRequest(
        *(version, acknowledged, generation, unlogged, release, cursor),
        is_abstaining=bool(flags & _ABSTENTION_FLAG),
        needs_clock=bool(flags & _CLOCK_FLAG),
        needs_version=bool(flags & _VERSION_FLAG),
        needs_usage=bool(flags & _USAGE_FLAG),
        is_query=bool(flags & _QUERY_FLAG),
        prefers_broadcast=bool(flags & _BROADCAST_FLAG and flags & _SECTIONS_FLAG),
        is_last_resort=bool(flags & _LAST_RESORT_FLAG),
        specification=specification,
        supports_sections=bool(flags & _SECTIONS_FLAG),
        sections=sections,
        supports_release_base=bool(flags & _RELEASE_BASE_FLAG and specification),
    )


def encode_fetch_reply(reply: FetchReply) -> bytes:
    """`remaining_s` is rounded down and `sleep_s` up, and each field is limited to its range."""
    period_s = min(max(reply.round_period_s, MIN_PERIOD_S), MAX_PERIOD_S)
    header = FETCH_HEADER.pack(
        reply.unlogged_outcome << 5 | reply.participation << 3 | reply.outcome,
        min(max(int(reply.remaining_s / period_s * REMAINING_TICKS_PER_PERIOD), 0), 0xFF),
        period_s,
        min(max(reply.retry_periods, 1), 0xFF),
        math.ceil(min(max(reply.sleep_s, 0), MAX_SLEEP_S) * SLEEP_TICKS_PER_SECOND).to_bytes(3),
    )
    return header + encode_sections(reply.sections)


def decode_fetch_reply(data: bytes) -> FetchReply:
    reader = PayloadReader(data)
    flags, remaining, period_s, retry_periods, sleep = FETCH_HEADER.unpack(
        reader.read_bytes(FETCH_HEADER.size)
    )
    sleep_s = int.from_bytes(sleep) / SLEEP_TICKS_PER_SECOND
    if not (MIN_PERIOD_S <= period_s <= MAX_PERIOD_S and retry_periods and sleep_s <= MAX_SLEEP_S):
        raise ValueError(f"one of {period_s=}, {retry_periods=} and {sleep_s=} is out of range")
    sections = decode_sections(reader.read_rest(), Section)
    outcome, participation = Outcome(flags & 7), Participation(flags >> 3 & 3)
    remaining_s = remaining * period_s / REMAINING_TICKS_PER_PERIOD
    return FetchReply(
        outcome, participation, period_s, remaining_s, sleep_s, retry_periods, Outcome(flags >> 5), sections
    )


def encode_sections(sections: Mapping[_Kind, bytes]) -> bytes:
    """The sections of one group keep their order. One of a group's first kind must not be empty."""
    parts, previous_group = [], 0
    for kind in sorted(sections, key=lambda kind: kind // _KINDS_PER_GROUP):
        group, remainder = divmod(kind, _KINDS_PER_GROUP)
        header = encode_varint(len(sections[kind]) * _KINDS_PER_GROUP + remainder)
        parts += [bytes(group - previous_group), header, sections[kind]]
        previous_group = group
    return b"".join(parts)


def decode_sections(data: bytes, kind_type: type[_Kind]) -> dict[_Kind, bytes]:
    """Skip each section whose kind is not in `kind_type`."""
    reader, sections, first_kind = PayloadReader(data), {}, 0
    while not reader.is_at_end:
        size_bytes, remainder = divmod(reader.read_varint(), _KINDS_PER_GROUP)
        if size_bytes == remainder == 0:
            first_kind += _KINDS_PER_GROUP
            continue
        content = reader.read_bytes(size_bytes)
        with suppress(ValueError):
            sections[kind_type(first_kind + remainder)] = content
    return sections


def decode_capabilities(data: bytes) -> int:
    """Further bytes are ignored."""
    return PayloadReader(data).read_varint()


def encode_clock_reading(reading: ClockReading) -> bytes:
    return reading.clock_id + encode_varint(reading.time_s)


def decode_clock_reading(data: bytes) -> ClockReading:
    reader = PayloadReader(data)
    reading = ClockReading(reader.read_bytes(CLOCK_ID_SIZE_BYTES), reader.read_varint())
    reader.check_end()
    return reading


def encode_usage(size_bytes: int) -> bytes:
    return encode_varint(min(size_bytes, 2**32 - 1))


def decode_usage(data: bytes) -> int:
    reader = PayloadReader(data)
    size_bytes = reader.read_varint()
    reader.check_end()
    return size_bytes


def decode_sleep_limit(data: bytes) -> int:
    reader = PayloadReader(data)
    limit_s = reader.read_varint()
    reader.check_end()
    return limit_s


def decode_reply_limit(data: bytes) -> int:
    if (limit_bytes := PayloadReader(data).read_varint()) < MIN_REPLY_LIMIT_BYTES:
        raise ValueError(f"the reply limit is {limit_bytes}, expected at least {MIN_REPLY_LIMIT_BYTES}")
    return limit_bytes


def encode_unanswered(airtime: Unanswered) -> bytes:
    size_bytes = min(airtime.size_bytes, 2**_UNANSWERED_SIZE_BITS - 1)
    return bytes([airtime.serial, airtime.age_minutes]) + encode_varint(size_bytes)


def decode_unanswered(data: bytes) -> Unanswered:
    reader = PayloadReader(data)
    (serial, age_minutes), size_bytes = reader.read_bytes(2), reader.read_varint(_UNANSWERED_SIZE_BITS)
    reader.check_end()
    return Unanswered(serial, age_minutes, size_bytes)


def encode_vote_request(vote: Vote) -> bytes:
    return encode_varints(vote.round_number, vote.epoch) + vote.base_hash_prefix + vote.payload


def decode_vote_request(data: bytes) -> Vote:
    reader = PayloadReader(data)
    round_number, epoch = reader.read_varint(), reader.read_varint()
    return Vote(round_number, reader.read_bytes(HASH_PREFIX_SIZE_BYTES), epoch, reader.read_rest())
