"""The root key's permission to start a log, for the first time or from a backup (journal/incarnations.md)."""

from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.errors import InputError
from maskvote.protocol.keys import CLOUD_NODE_COUNT, TrustAnchor, is_signature_valid
from maskvote.protocol.log_messages import BootId, Digest

# Each incarnation has its own range of indexes and version numbers, which sensors read as 32-bit integers.
INCARNATION_ENTRY_COUNT = 2**24
FIRST_INCARNATION, LAST_INCARNATION = 1, 2**32 // INCARNATION_ENTRY_COUNT


class Incarnation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The log may continue from entry `base_hash`, on the cloud processes with the ascending `boot_ids`.

    A process forgets nothing while it runs, so a certificate starts at most one log.
    """

    number: Annotated[int, msgspec.Meta(ge=FIRST_INCARNATION, le=2**62)]
    base_hash: Digest
    boot_ids: Annotated[tuple[BootId, ...], msgspec.Meta(max_length=CLOUD_NODE_COUNT)]
    signature: bytes = b""

    @property
    def first_index(self) -> int:
        return (self.number - FIRST_INCARNATION) * INCARNATION_ENTRY_COUNT

    def satisfies(self, required: "Incarnation") -> bool:
        is_same_log = (self.base_hash, self.boot_ids) == (required.base_hash, required.boot_ids)
        return is_same_log and self.number >= required.number


class IncarnationRequiredError(InputError):
    """The request succeeds once it carries `required`, or that with a higher number, signed."""

    def __init__(self, required: Incarnation) -> None:
        super().__init__(f"the root key must sign incarnation {required.number} of the log, or a later one")
        self.required = required


class IncarnationReply(msgspec.Struct, frozen=True):
    """An IncarnationRequiredError in the operator API."""

    error: str
    incarnation: Incarnation


def compute_next_incarnation(known_index: int) -> int:
    """Return the lowest number whose range starts over half a range above `known_index`.

    The lost log may have gone on from there, also into the next range.
    """
    return (known_index + INCARNATION_ENTRY_COUNT // 2) // INCARNATION_ENTRY_COUNT + FIRST_INCARNATION + 1


def _get_signed_content(cluster_id: bytes, incarnation: Incarnation) -> bytes:
    fields = incarnation.number.to_bytes(8) + incarnation.base_hash + b"".join(incarnation.boot_ids)
    return b"maskvote incarnation 1" + cluster_id + fields


def sign_incarnation(
    root_key: Ed25519PrivateKey, cluster_id: bytes, required: Incarnation, last: Incarnation | None
) -> Incarnation:
    """Return a certificate that satisfies `required`. `last` is the previous result."""
    if last is not None and last.satisfies(required):
        return last
    number = max(required.number, last.number + 1 if last else FIRST_INCARNATION)
    if number > LAST_INCARNATION:
        raise InputError(f"the log would need incarnation {number}; a cluster has at most {LAST_INCARNATION}")
    unsigned = msgspec.structs.replace(required, number=number)
    signature = root_key.sign(_get_signed_content(cluster_id, unsigned))
    return msgspec.structs.replace(unsigned, signature=signature)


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
