"""Certified versions, releases and key sets as sections of a fetch reply. No decoder checks a signature.

Hashes are not sent: the sensor computes them to check the signatures. Decoders raise ValueError.
Nor is the model ID: a decoder is given that of its `settings`, so another model's signature fails.
Levels are coded against one of two `bases`: the levels of version 0, which every sensor is enrolled with, or
those of its held version. A gateway may lack either. A release can also be coded against the held release.
"""

import struct
from functools import lru_cache

from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings
from maskvote.protocol import model_codec
from maskvote.protocol.keys import CLOUD_NODE_COUNT, SIGNATURE_SIZE_BYTES, KeySet
from maskvote.protocol.releases import CertifiedRelease, Release
from maskvote.protocol.varints import PayloadReader, encode_varint, encode_varints
from maskvote.protocol.versions import Certificate, CertifiedVersion, Version

HELD_BASE_FLAG, _TRAINING_FLAG, RELEASE_BASE_FLAG = 0x04, 0x08, 0x20
_SIGNER_PAIRS = ((1, 2), (0, 2), (0, 1))  # by the cloud node that did not sign
_PUBLIC_KEY_SIZE_BYTES = 32
THRESHOLD = struct.Struct(">e")


def encode_key_set(key_set: KeySet) -> bytes:
    return encode_varint(key_set.generation) + b"".join(key_set.public_keys) + key_set.root_signature


def decode_key_set(data: bytes) -> KeySet:
    reader = PayloadReader(data)
    generation = reader.read_varint()
    first, second, third = (reader.read_bytes(_PUBLIC_KEY_SIZE_BYTES) for _ in range(CLOUD_NODE_COUNT))
    signature = reader.read_bytes(SIGNATURE_SIZE_BYTES)
    reader.check_end()
    return KeySet(generation, (first, second, third), signature)


def encode_version(
    certified: CertifiedVersion,
    settings: TrainingSettings,
    bases: tuple[bytes | None, bytes | None],
    delta: bytes | None = None,
) -> bytes:
    """`delta` is the result of encode_version_levels for the held version, if the caller has it."""
    version, publication = certified.version, certified.version.publication
    has_held_base = bool(delta or bases[1])
    sleep_field = 2 * version.max_sleep_s + version.invites_everyone
    flags = has_held_base * HELD_BASE_FLAG | version.is_training * _TRAINING_FLAG
    return (
        encode_certificate(certified.certificate, flags)
        + encode_varints(version.number, version.epoch, version.deadline_s, publication.step, sleep_field)
        + THRESHOLD.pack(publication.threshold)
        + (delta or model_codec.encode_version_levels(settings, publication.levels, bases[has_held_base]))
    )


@lru_cache(maxsize=64)  # The sensors of one simulator process share the result.
def decode_version(
    data: bytes,
    settings: TrainingSettings,
    bases: tuple[bytes, bytes],
    key_set: KeySet,
    model_id: bytes = b"",
) -> CertifiedVersion:
    reader = PayloadReader(data)
    certificate, flags = read_certificate(reader, key_set, HELD_BASE_FLAG | _TRAINING_FLAG)
    number, epoch, deadline_s, step, sleep_field = map(reader.read_varint, (32, 32, 63, 32, 32))
    (threshold,) = THRESHOLD.unpack(reader.read_bytes(THRESHOLD.size))
    base = bases[bool(flags & HELD_BASE_FLAG)]
    publication = Publication(
        model_codec.decode_version_levels(settings, reader.read_rest(), base), step, threshold
    )
    version = Version(
        number,
        epoch,
        deadline_s,
        publication,
        bool(flags & _TRAINING_FLAG),
        sleep_field // 2,
        bool(sleep_field % 2),
        model_id,
    )
    return CertifiedVersion(version, certificate, key_set)


@lru_cache(maxsize=64)
def encode_release(
    certified: CertifiedRelease, settings: TrainingSettings, bases: tuple[bytes | None, bytes | None]
) -> bytes:
    """The held version is the one in the same reply, if there is one."""
    has_held_base = bool(bases[1])
    return _encode_release(certified, settings, bases[has_held_base], has_held_base * HELD_BASE_FLAG)


@lru_cache(maxsize=16)
def encode_release_delta(
    certified: CertifiedRelease, settings: TrainingSettings, release_base: bytes
) -> bytes:
    """`release_base` has the levels of the release that the sensor holds."""
    return _encode_release(certified, settings, release_base, RELEASE_BASE_FLAG)


def encode_shortest_release(
    certified: CertifiedRelease,
    settings: TrainingSettings,
    bases: tuple[bytes | None, bytes | None],
    release_base: bytes | None,
) -> bytes:
    """Select among the bases that are not None. A tie goes to version 0, and then to the held version."""
    codes = [encode_release(certified, settings, (bases[0], None))]
    if bases[1] and bases[1] != bases[0]:
        codes.append(encode_release(certified, settings, bases))
    if release_base:
        codes.append(encode_release_delta(certified, settings, release_base))
    return min(codes, key=len)


def is_release_delta(data: bytes) -> bool:
    """Whether the release section `data` is coded against the held release."""
    return bool(data and data[0] & RELEASE_BASE_FLAG)


def _encode_release(
    certified: CertifiedRelease, settings: TrainingSettings, base: bytes | None, flags: int
) -> bytes:
    release, publication = certified.release, certified.release.publication
    return (
        encode_certificate(certified.certificate, flags)
        + encode_varints(release.number, publication.step, len(release.novelty))
        + release.novelty
        + THRESHOLD.pack(publication.threshold)
        + model_codec.encode_release_levels(settings, publication.levels, base)
    )


@lru_cache(maxsize=64)
def decode_release(
    data: bytes,
    settings: TrainingSettings,
    bases: tuple[bytes, bytes],
    key_set: KeySet,
    release_base: bytes | None = None,
    model_id: bytes = b"",
) -> CertifiedRelease:
    """`release_base` has the levels of the held release. Version 0 stands in for a missing one."""
    reader = PayloadReader(data)
    certificate, flags = read_certificate(reader, key_set, HELD_BASE_FLAG | RELEASE_BASE_FLAG)
    number, step, novelty_size_bytes = map(reader.read_varint, (32, 32, 16))
    novelty = reader.read_bytes(novelty_size_bytes)
    (threshold,) = THRESHOLD.unpack(reader.read_bytes(THRESHOLD.size))
    base = (release_base or bases[0]) if flags & RELEASE_BASE_FLAG else bases[bool(flags & HELD_BASE_FLAG)]
    publication = Publication(
        model_codec.decode_release_levels(settings, reader.read_rest(), base), step, threshold
    )
    return CertifiedRelease(Release(number, publication, novelty, model_id), certificate, key_set)


def encode_certificate(certificate: Certificate, flags: int) -> bytes:
    return (flags | _SIGNER_PAIRS.index(certificate.signers)).to_bytes() + b"".join(certificate.signatures)


def read_certificate(reader: PayloadReader, key_set: KeySet, known_flags: int) -> tuple[Certificate, int]:
    flags = reader.read_byte()
    if (absent_signer := flags & ~known_flags) >= CLOUD_NODE_COUNT:
        raise ValueError(f"a certified section starts with the invalid flags {flags:#04x}")
    signatures = reader.read_bytes(SIGNATURE_SIZE_BYTES), reader.read_bytes(SIGNATURE_SIZE_BYTES)
    return Certificate(key_set.generation, _SIGNER_PAIRS[absent_signer], signatures), flags
