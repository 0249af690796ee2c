"""Payloads and session set-up of the sensor link (docs/protocol.md). Decoders raise ValueError."""

import struct
from enum import IntEnum
from functools import lru_cache

import msgspec

from maskvote.model.mask import Publication
from maskvote.protocol import coap
from maskvote.protocol.keys import CLOUD_NODE_COUNT, KeySet
from maskvote.protocol.mask_codec import decode_levels
from maskvote.protocol.oscore import SecurityContext, encode_integer
from maskvote.protocol.versions import Certificate, CertifiedVersion, Version
from maskvote.protocol.votes import Outcome, VoteStatus

# Both name the wire format's version, so that peers with different formats cannot set up a session.
HELLO_PATH = b"v1"
MASTER_SALT = b"maskvote 1"

NONCE_SIZE_BYTES = 8
MAX_ID_CONTEXT_SIZE_BYTES = 2 * NONCE_SIZE_BYTES + 3
# A burst is the datagrams that one end sends without waiting. All but the last are its leading datagrams.
MAX_BURST_LENGTH = 4
MIN_DATAGRAM_BYTES = 64
HASH_PREFIX_SIZE_BYTES = 2
ETAG_SIZE_BYTES = 4
TICKS_PER_PERIOD = 128
MAX_IDLE_SLEEP_PERIODS = 48  # after training has ended
MAX_REMAINING_TICKS, MAX_SLEEP_TICKS = 0xFF, 0xFFFF
MAX_UNLOGGED_VOTE_COUNT = 8  # per sensor
MAX_VOTE_HEADER_BYTES = 10 + HASH_PREFIX_SIZE_BYTES
FETCH_HEADER = struct.Struct(">BBH")

VOTE_STATUS_CODES = {
    VoteStatus.SAVED: coap.CREATED,
    VoteStatus.RECEIVED: coap.CHANGED,
    VoteStatus.MALFORMED: coap.BAD_REQUEST,
    VoteStatus.NOT_INVITED: coap.FORBIDDEN,
    VoteStatus.CONFLICT: coap.CONFLICT,
    VoteStatus.WRONG_ROUND: coap.PRECONDITION_FAILED,
    VoteStatus.UNAVAILABLE: coap.SERVICE_UNAVAILABLE,
}

_RELEASED_FLAG, _TRAINING_FLAG, _KEY_SET_FLAG = 0x04, 0x08, 0x10
_SIGNER_PAIRS = ((1, 2), (0, 2), (0, 1))
_SIGNATURE_SIZE_BYTES, _PUBLIC_KEY_SIZE_BYTES = 64, 32


class Participation(IntEnum):
    """The sensor's part in the open round. NOT_INVITED also means that training has ended."""

    VOTE_NEEDED = 0
    RECEIVED = 1
    SAVED = 2
    NOT_INVITED = 3


class Challenge(msgspec.Struct, frozen=True):
    """The gateway's half of a session, sent unprotected in the Echo option."""

    nonce: bytes
    max_datagram_bytes: int
    generation: int


class FetchRequest(msgspec.Struct, frozen=True, gc=False):
    """`acknowledged_round` is the last acknowledged vote's round while it may still be counted, else 0.

    `unlogged_round` is the round of the oldest uncounted vote whose outcome the log may lack, else 0.
    """

    held_version: int
    acknowledged_round: int = 0
    key_generation: int = 0
    unlogged_round: int = 0


class FetchReply(msgspec.Struct, frozen=True, gc=False):
    """A tick is 1/TICKS_PER_PERIOD round periods. `update` is empty if no newer version is sent."""

    outcome: Outcome
    participation: Participation
    remaining_ticks: int
    sleep_ticks: int
    update: bytes
    unlogged_outcome: Outcome = Outcome.PENDING


class Vote(msgspec.Struct, frozen=True, array_like=True, gc=False):
    round_number: int
    base_hash_prefix: bytes
    epoch: int
    payload: bytes


def encode_varint(value: int) -> bytes:
    """Return the unsigned LEB128 form of `value`."""
    data = b""
    while value > 0x7F:
        data += (value & 0x7F | 0x80).to_bytes()
        value >>= 7
    return data + value.to_bytes()


def decode_varint(data: bytes, position: int, bit_count: int = 32) -> tuple[int, int]:
    """Return the value, which must be below 2**bit_count, and the position after it."""
    if position < len(data) and data[position] < 0x80:
        return data[position], position + 1
    value = shift = 0
    while position < len(data) and shift < bit_count:
        byte = data[position]
        position += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80 and not value >> bit_count:
            return value, position
        shift += 7
    raise ValueError(f"the varint before offset {position} is truncated or has more than {bit_count} bits")


def decode_sensor_id(data: bytes) -> int:
    """Invert encode_integer for a sensor index."""
    if not 1 <= len(data) <= 4 or (len(data) > 1 and data[0] == 0):
        raise ValueError(f"sensor ID {data.hex()} is not the shortest form of a 32-bit index")
    return int.from_bytes(data)


def encode_challenge(challenge: Challenge) -> bytes:
    return challenge.nonce + challenge.max_datagram_bytes.to_bytes(2) + encode_varint(challenge.generation)


def decode_challenge(data: bytes) -> Challenge:
    generation, end = decode_varint(data, NONCE_SIZE_BYTES + 2)
    max_datagram_bytes = int.from_bytes(data[NONCE_SIZE_BYTES : NONCE_SIZE_BYTES + 2])
    if end != len(data) or max_datagram_bytes < MIN_DATAGRAM_BYTES:
        raise ValueError(f"challenge {data.hex()} has trailing bytes or a limit below {MIN_DATAGRAM_BYTES}")
    return Challenge(data[:NONCE_SIZE_BYTES], max_datagram_bytes, generation)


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


def encode_fetch_request(request: FetchRequest) -> bytes:
    fields = (
        request.held_version,
        request.acknowledged_round,
        request.key_generation,
        request.unlogged_round,
    )
    return b"".join(map(encode_varint, fields)).rstrip(b"\0")


@lru_cache(maxsize=64)  # Most sensors of a round send one of a few requests.
def decode_fetch_request(data: bytes) -> FetchRequest:
    """Fields that are missing at the end are 0."""
    fields: list[int] = []
    position = 0
    while position < len(data):
        if len(fields) == 4:
            raise ValueError(f"the fetch request has {len(data) - position} bytes after its 4 fields")
        value, position = decode_varint(data, position)
        fields.append(value)
    return FetchRequest(*fields or [0])


def encode_fetch_reply(reply: FetchReply) -> bytes:
    flags = reply.unlogged_outcome << 5 | reply.participation << 3 | reply.outcome
    return FETCH_HEADER.pack(flags, reply.remaining_ticks, reply.sleep_ticks) + reply.update


def decode_fetch_reply(data: bytes) -> FetchReply:
    if len(data) < FETCH_HEADER.size:
        raise ValueError(f"the fetch reply has {len(data)} bytes, expected at least {FETCH_HEADER.size}")
    flags, remaining_ticks, sleep_ticks = FETCH_HEADER.unpack_from(data)
    update = data[FETCH_HEADER.size :]
    outcome, participation = Outcome(flags & 7), Participation(flags >> 3 & 3)
    return FetchReply(outcome, participation, remaining_ticks, sleep_ticks, update, Outcome(flags >> 5))


def encode_vote_request(vote: Vote) -> bytes:
    return encode_varint(vote.round_number) + encode_varint(vote.epoch) + vote.base_hash_prefix + vote.payload


def decode_vote_request(data: bytes) -> Vote:
    round_number, position = decode_varint(data, 0)
    epoch, position = decode_varint(data, position)
    prefix, position = _read_bytes(data, position, HASH_PREFIX_SIZE_BYTES)
    return Vote(round_number, prefix, epoch, data[position:])


def encode_update(certified: CertifiedVersion, encoded_levels: bytes, includes_key_set: bool) -> bytes:
    """The version's hash is not sent: the sensor computes it to check the signatures."""
    version, certificate, key_set = certified.version, certified.certificate, certified.key_set
    flags = (
        _SIGNER_PAIRS.index(certificate.signers)
        | version.is_released * _RELEASED_FLAG
        | version.is_training * _TRAINING_FLAG
        | includes_key_set * _KEY_SET_FLAG
    )
    integers = (version.number, version.epoch, version.deadline_s, version.publication.step)
    parts = [
        flags.to_bytes(),
        *map(encode_varint, integers),
        struct.pack(">e", version.publication.threshold),
    ]
    parts += certificate.signatures
    if includes_key_set:
        parts += [encode_varint(key_set.generation), *key_set.public_keys, key_set.root_signature]
    return b"".join(parts) + encoded_levels


def decode_update(data: bytes, base: Version, key_set: KeySet, weight_count: int) -> CertifiedVersion:
    """Decode an update for a sensor that holds `base` and `key_set`. No signature is checked."""
    if not data or data[0] >> 5 or data[0] & 3 == 3:
        raise ValueError(f"the update starts with the invalid flags {data[:1].hex()!r}")
    flags = data[0]
    number, position = decode_varint(data, 1)
    epoch, position = decode_varint(data, position)
    deadline_s, position = decode_varint(data, position, 63)
    step, position = decode_varint(data, position)
    threshold, position = _read_bytes(data, position, 2)
    first_signature, position = _read_bytes(data, position, _SIGNATURE_SIZE_BYTES)
    second_signature, position = _read_bytes(data, position, _SIGNATURE_SIZE_BYTES)
    if flags & _KEY_SET_FLAG:
        key_set, position = _decode_key_set(data, position)
    levels = decode_levels(data[position:], base.publication.levels, weight_count)
    publication = Publication(levels, step, struct.unpack(">e", threshold)[0])
    is_released, is_training = bool(flags & _RELEASED_FLAG), bool(flags & _TRAINING_FLAG)
    certificate = Certificate(
        key_set.generation, _SIGNER_PAIRS[flags & 3], (first_signature, second_signature)
    )
    version = Version(number, epoch, deadline_s, publication, is_released, is_training)
    return CertifiedVersion(version, certificate, key_set)


def _decode_key_set(data: bytes, position: int) -> tuple[KeySet, int]:
    generation, position = decode_varint(data, position)
    keys, position = _read_bytes(data, position, CLOUD_NODE_COUNT * _PUBLIC_KEY_SIZE_BYTES)
    signature, position = _read_bytes(data, position, _SIGNATURE_SIZE_BYTES)
    return KeySet(generation, (keys[:32], keys[32:64], keys[64:]), signature), position


def _read_bytes(data: bytes, position: int, size_bytes: int) -> tuple[bytes, int]:
    end = position + size_bytes
    if end > len(data):
        raise ValueError(f"the payload has {len(data)} bytes, expected at least {end}")
    return data[position:end], end
