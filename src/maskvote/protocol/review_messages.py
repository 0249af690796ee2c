"""The teacher, the shared clips and their sections (protocol.md). Decoders raise ValueError."""

import hashlib
import struct
from functools import lru_cache

import msgspec

from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings
from maskvote.protocol import model_codec
from maskvote.protocol.keys import (
    CLOUD_NODE_COUNT,
    SIGNATURE_SIZE_BYTES,
    KeySet,
    TrustAnchor,
    is_key_set_valid,
    is_signature_valid,
)
from maskvote.protocol.updates import HELD_BASE_FLAG, THRESHOLD, encode_certificate, read_certificate
from maskvote.protocol.varints import PayloadReader, encode_varint, encode_varints
from maskvote.protocol.versions import Certificate, build_signature_prefix, is_content_certified

_REVIEW_FLAG, _STATISTIC_FLAG = 1, 2


class Teacher(msgspec.Struct, frozen=True, omit_defaults=True):
    """`number` is that of the first version whose round uses it. Teacher 0 is version 0."""

    number: int
    publication: Publication
    model_id: bytes = b""


class CertifiedTeacher(msgspec.Struct, frozen=True):
    teacher: Teacher
    certificate: Certificate


class SharedClips(msgspec.Struct, frozen=True, array_like=True):
    """One sensor's result of select_shared_sounds, signed by cloud node `signer`."""

    number: int
    clips: bytes
    signer: int
    signature: bytes


class RoundKind(msgspec.Struct, frozen=True, array_like=True):
    """`teacher_number` is None in a labelled round."""

    teacher_number: int | None = None
    needs_statistic: bool = False


class HeldInputs(msgspec.Struct, frozen=True):
    """`lacks_clips` extends the request's abstention to review rounds."""

    teacher_number: int = 0
    shared_clips_number: int = 0
    lacks_clips: bool = False


def compute_teacher_hash(teacher: Teacher) -> bytes:
    publication = teacher.publication
    return hashlib.sha256(
        struct.pack(">Ie", publication.step, publication.threshold) + publication.levels
    ).digest()


def get_signed_teacher_content(cluster_id: bytes, teacher: Teacher) -> bytes:
    prefix = build_signature_prefix("teacher", cluster_id, teacher.model_id)
    return prefix + teacher.number.to_bytes(4) + compute_teacher_hash(teacher)


def get_signed_clips_content(cluster_id: bytes, number: int, clips: bytes, model_id: bytes = b"") -> bytes:
    prefix = build_signature_prefix("shared clips", cluster_id, model_id)
    return prefix + number.to_bytes(4) + hashlib.sha256(clips).digest()


def is_teacher_certified(anchor: TrustAnchor, certified: CertifiedTeacher, key_set: KeySet) -> bool:
    try:
        content = get_signed_teacher_content(anchor.cluster_id, certified.teacher)
    except (struct.error, OverflowError, ValueError):
        return False
    return is_content_certified(anchor, content, certified.certificate, key_set)


def are_clips_signed(
    anchor: TrustAnchor, shared: SharedClips, key_set: KeySet, model_id: bytes = b""
) -> bool:
    if not (0 <= shared.signer < CLOUD_NODE_COUNT and 0 <= shared.number < 2**32):
        return False
    content = get_signed_clips_content(anchor.cluster_id, shared.number, shared.clips, model_id)
    public_key = key_set.public_keys[shared.signer]
    return is_key_set_valid(anchor, key_set) and is_signature_valid(public_key, shared.signature, content)


def encode_round_kind(kind: RoundKind) -> bytes:
    """The result is empty if the section is not needed."""
    flags = kind.needs_statistic * _STATISTIC_FLAG
    if kind.teacher_number is None:
        return flags.to_bytes() if flags else b""
    return (flags | _REVIEW_FLAG).to_bytes() + encode_varint(kind.teacher_number)


def decode_round_kind(data: bytes) -> RoundKind:
    """Unknown flags and their fields are ignored."""
    reader = PayloadReader(data or b"\0")
    flags = reader.read_byte()
    return RoundKind(reader.read_varint() if flags & _REVIEW_FLAG else None, bool(flags & _STATISTIC_FLAG))


def encode_held_inputs(held: HeldInputs) -> bytes:
    """The result is empty if the section is not needed."""
    return encode_varints(2 * held.teacher_number + held.lacks_clips, held.shared_clips_number).rstrip(b"\0")


def decode_held_inputs(data: bytes) -> HeldInputs:
    reader = PayloadReader(data)
    teacher_field, clips_number = (0 if reader.is_at_end else reader.read_varint(bits) for bits in (33, 32))
    return HeldInputs(teacher_field // 2, clips_number, bool(teacher_field % 2))


@lru_cache(maxsize=4)
def encode_teacher(
    certified: CertifiedTeacher, settings: TrainingSettings, bases: tuple[bytes | None, bytes]
) -> bytes:
    """Use whichever of version 0 and the open round's version gives the shorter code."""
    teacher, publication = certified.teacher, certified.teacher.publication
    codes = [model_codec.encode_version_levels(settings, publication.levels, base) for base in bases]
    has_held_base = len(codes[1]) < len(codes[0])
    return (
        encode_certificate(certified.certificate, has_held_base * HELD_BASE_FLAG)
        + encode_varints(teacher.number, publication.step)
        + THRESHOLD.pack(publication.threshold)
        + codes[has_held_base]
    )


@lru_cache(maxsize=4)  # The sensors of one simulator process share the result.
def decode_teacher(
    data: bytes,
    settings: TrainingSettings,
    bases: tuple[bytes, bytes],
    key_set: KeySet,
    model_id: bytes = b"",
) -> CertifiedTeacher:
    reader = PayloadReader(data)
    certificate, flags = read_certificate(reader, key_set, HELD_BASE_FLAG)
    number, step = reader.read_varint(), reader.read_varint()
    (threshold,) = THRESHOLD.unpack(reader.read_bytes(THRESHOLD.size))
    levels = model_codec.decode_version_levels(
        settings, reader.read_rest(), bases[bool(flags & HELD_BASE_FLAG)]
    )
    return CertifiedTeacher(Teacher(number, Publication(levels, step, threshold), model_id), certificate)


def encode_shared_clips(shared: SharedClips) -> bytes:
    return encode_varint(shared.number) + shared.clips + shared.signer.to_bytes() + shared.signature


def decode_shared_clips(data: bytes) -> SharedClips:
    reader = PayloadReader(data)
    number, rest = reader.read_varint(), reader.read_rest()
    if (size_bytes := len(rest) - 1 - SIGNATURE_SIZE_BYTES) < 0:
        raise ValueError(f"the shared clips' section of {len(data)} bytes has no room for its signature")
    return SharedClips(number, rest[:size_bytes], rest[size_bytes], rest[size_bytes + 1 :])
