"""Model versions, and the certificates that show that a version is committed."""

import hashlib
import struct

import msgspec

from maskvote.model.mask import Publication
from maskvote.model.specification import MODEL_ID_SIZE_BYTES
from maskvote.protocol.keys import CLOUD_NODE_COUNT, KeySet, TrustAnchor, is_key_set_valid, is_signature_valid

CERTIFICATE_SIGNER_COUNT = 2


class Version(msgspec.Struct, frozen=True, omit_defaults=True):
    """Version 0 is the genesis. Round `number + 1` votes on it until `deadline_s`, if `is_training`.

    No gateway may tell a sensor to sleep for more than `max_sleep_s`, which is 0 in a version of 0.1.0.
    `invites_everyone` says that each round of its schedule invites every sensor.
    `model_id` is from `compute_model_id`, or empty for the cluster's first model.
    """

    number: int
    epoch: int
    deadline_s: int
    publication: Publication
    is_training: bool
    max_sleep_s: int = 0
    invites_everyone: bool = False
    model_id: bytes = b""


class Certificate(msgspec.Struct, frozen=True):
    """Signatures of two cloud nodes; `signers` are their ascending indexes in the key set."""

    key_generation: int
    signers: tuple[int, int]
    signatures: tuple[bytes, bytes]


class CertifiedVersion(msgspec.Struct, frozen=True):
    version: Version
    certificate: Certificate
    key_set: KeySet


def compute_version_hash(version: Version) -> bytes:
    """Return the SHA-256 of everything in `version` that a sensor trains or predicts with."""
    publication = version.publication
    flags = version.is_training << 1
    header = struct.pack(">IeB", publication.step, publication.threshold, flags)
    return hashlib.sha256(header + publication.levels).digest()


def build_signature_prefix(kind: str, cluster_id: bytes, model_id: bytes) -> bytes:
    """Return the start of the signed content of every object that belongs to one model.

    The cluster ID alone identifies the cluster's first model, whose `model_id` is empty, because sensors of
    0.4.0 and 0.5.0 verify that form. The format digit differs and both IDs have a fixed size, so the contents
    of two models never coincide (journal/model-ids.md).
    """
    if len(model_id) not in (0, MODEL_ID_SIZE_BYTES):
        raise ValueError(f"model_id has {len(model_id)} bytes, expected 0 or {MODEL_ID_SIZE_BYTES}")
    return f"maskvote {kind} {2 if model_id else 1}".encode() + cluster_id + model_id


def get_signed_content(cluster_id: bytes, version: Version) -> bytes:
    fields = struct.pack(">IIQ", version.number, version.epoch, version.deadline_s)
    limits = version.max_sleep_s, version.invites_everyone
    suffix = struct.pack(">I?", *limits) if any(limits) else b""
    prefix = build_signature_prefix("version", cluster_id, version.model_id)
    return prefix + fields + compute_version_hash(version) + suffix


def is_certificate_valid(anchor: TrustAnchor, certified: CertifiedVersion) -> bool:
    try:
        content = get_signed_content(anchor.cluster_id, certified.version)
    except (struct.error, OverflowError, ValueError):
        return False
    return is_content_certified(anchor, content, certified.certificate, certified.key_set)


def is_content_certified(
    anchor: TrustAnchor, content: bytes, certificate: Certificate, key_set: KeySet
) -> bool:
    """Whether two cloud nodes of a root-endorsed key set have signed `content`."""
    return (
        certificate.key_generation == key_set.generation
        and 0 <= certificate.signers[0] < certificate.signers[1] < CLOUD_NODE_COUNT
        and is_key_set_valid(anchor, key_set)
        and all(
            is_signature_valid(key_set.public_keys[signer], signature, content)
            for signer, signature in zip(certificate.signers, certificate.signatures, strict=True)
        )
    )
