"""Releases: the binary masks that sensors detect leaks with, and their certificates."""

import hashlib
import struct

import msgspec

from maskvote.model.mask import Publication
from maskvote.protocol.keys import KeySet, TrustAnchor
from maskvote.protocol.versions import Certificate, build_signature_prefix, is_content_certified


class Release(msgspec.Struct, frozen=True, omit_defaults=True):
    """`number` is that of the version it was computed from. It only rises, since a rollback adds a
    version. `model_id` is that version's."""

    number: int
    publication: Publication
    novelty: bytes = b""
    model_id: bytes = b""


class CertifiedRelease(msgspec.Struct, frozen=True):
    release: Release
    certificate: Certificate
    key_set: KeySet


def compute_release_hash(release: Release) -> bytes:
    """Return the SHA-256 of everything in `release` that a sensor predicts with."""
    publication = release.publication
    header = struct.pack(">IeH", publication.step, publication.threshold, len(release.novelty))
    return hashlib.sha256(header + release.novelty + publication.levels).digest()


def get_signed_release_content(cluster_id: bytes, release: Release) -> bytes:
    prefix = build_signature_prefix("release", cluster_id, release.model_id)
    return prefix + struct.pack(">I", release.number) + compute_release_hash(release)


def is_release_certificate_valid(anchor: TrustAnchor, certified: CertifiedRelease) -> bool:
    try:
        content = get_signed_release_content(anchor.cluster_id, certified.release)
    except (struct.error, OverflowError, ValueError):
        return False
    return is_content_certified(anchor, content, certified.certificate, certified.key_set)
