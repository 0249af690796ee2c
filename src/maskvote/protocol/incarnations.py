"""The root key's permission to start a log, for the first time or from a backup (journal/incarnations.md)."""

from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.errors import InputError
from maskvote.protocol.keys import CLOUD_NODE_COUNT, TrustAnchor, is_signature_valid
from maskvote.protocol.log_messages import BootId, Digest, Natural

# Sensors read version numbers as 32-bit integers. The cluster's age takes up to half of them, in 34 years.
INDEX_COUNT, INCARNATION_ENTRY_COUNT, INDEXES_PER_SECOND = 2**32, 2**24, 2
FIRST_INCARNATION = 1


class Incarnation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The log may continue from entry `base_hash` at `first_index`, on the processes with these `boot_ids`.

    A process forgets nothing while it runs, so a certificate starts at most one log.
    """

    number: Annotated[int, msgspec.Meta(ge=FIRST_INCARNATION, le=2**62)]
    base_hash: Digest
    boot_ids: Annotated[tuple[BootId, ...], msgspec.Meta(max_length=CLOUD_NODE_COUNT)]
    first_index: Natural = 0
    signature: bytes = b""

    def satisfies(self, required: "Incarnation") -> bool:
        is_same_log = (self.base_hash, self.boot_ids) == (required.base_hash, required.boot_ids)
        return is_same_log and self.number >= required.number and self.first_index >= required.first_index


class IncarnationRequiredError(InputError):
    """The request succeeds once it carries `required`, or that with a higher number and index, signed."""

    def __init__(self, required: Incarnation) -> None:
        super().__init__(f"the root key must sign incarnation {required.number} of the log, or a later one")
        self.required = required


def _get_signed_content(cluster_id: bytes, incarnation: Incarnation) -> bytes:
    fields = msgspec.structs.astuple(msgspec.structs.replace(incarnation, signature=b""))
    return b"maskvote incarnation 1" + cluster_id + msgspec.msgpack.encode(fields)


def sign_incarnation(
    key: Ed25519PrivateKey, cluster_id: bytes, required: Incarnation, last: Incarnation | None, age_s: float
) -> Incarnation:
    """`last` is the previous result. If it is outdated, the cluster's `age_s` still raises the index."""
    number, min_index = required.number, required.first_index
    if last is not None:
        if last.satisfies(required):
            return last
        number = max(number, last.number + 1)
        min_index = max(min_index, last.first_index + INCARNATION_ENTRY_COUNT)
    offset = min(max(0, int(age_s * INDEXES_PER_SECOND)), INDEX_COUNT // 2) * (number > FIRST_INCARNATION)
    number = max(number, FIRST_INCARNATION - (offset - min_index) // INCARNATION_ENTRY_COUNT)
    index = (number - FIRST_INCARNATION) * INCARNATION_ENTRY_COUNT + offset
    if index + INCARNATION_ENTRY_COUNT > INDEX_COUNT:
        raise InputError(f"incarnation {number} would start at index {index}; version numbers have 32 bits")
    unsigned = msgspec.structs.replace(required, number=number, first_index=index)
    return msgspec.structs.replace(unsigned, signature=key.sign(_get_signed_content(cluster_id, unsigned)))


def verify_incarnation(
    anchor: TrustAnchor, offered: Incarnation | None, required: Incarnation
) -> Incarnation:
    """Return `offered`. Raise IncarnationRequiredError unless it satisfies `required`."""
    if offered is None or not offered.satisfies(required):
        raise IncarnationRequiredError(required)
    content = _get_signed_content(anchor.cluster_id, offered)
    if not is_signature_valid(anchor.root_public_key, offered.signature, content):
        raise InputError(f"incarnation {offered.number} is not signed by this cluster's root key")
    return offered
