"""A version's levels on the backhaul, as the compressed difference from a version that the gateway holds."""

import zlib

import numpy as np
from msgspec.structs import replace

from maskvote.protocol.review_messages import CertifiedTeacher
from maskvote.protocol.versions import CertifiedVersion


def encode_level_diff(levels: bytes, base: bytes) -> bytes:
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    difference = np.frombuffer(levels, np.uint8) - np.frombuffer(base, np.uint8)
    return compressor.compress(difference.tobytes()) + compressor.flush()


def decode_level_diff(diff: bytes, base: bytes) -> bytes:
    """Raise ValueError unless `diff` fits `base`."""
    try:
        difference = zlib.decompressobj().decompress(diff, len(base) + 1)
    except zlib.error as error:
        raise ValueError(f"the level diff is malformed: {error}") from error
    if len(difference) != len(base):
        raise ValueError(f"the level diff does not have the {len(base)} levels of its base")
    return (np.frombuffer(base, np.uint8) + np.frombuffer(difference, np.uint8)).tobytes()


def replace_levels(certified: CertifiedVersion, levels: bytes) -> CertifiedVersion:
    publication = replace(certified.version.publication, levels=levels)
    return replace(certified, version=replace(certified.version, publication=publication))


def replace_teacher_levels(certified: CertifiedTeacher, levels: bytes) -> CertifiedTeacher:
    publication = replace(certified.teacher.publication, levels=levels)
    return replace(certified, teacher=replace(certified.teacher, publication=publication))
