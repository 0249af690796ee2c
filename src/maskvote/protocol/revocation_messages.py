"""The signed revocation list, which gateways store so that it outlives the cloud's disks."""

import hashlib
import struct
from typing import Annotated

import msgspec

from maskvote.protocol.byte_patches import Patch
from maskvote.protocol.keys import KeySet, TrustAnchor, is_key_set_valid, is_signature_valid
from maskvote.protocol.log_messages import CloudIndex, LegacyTag, Natural

MAX_CONTENT_SIZE_BYTES, CONTENT_DIGEST_SIZE_BYTES = 16 * 2**20, 16
# A list's key set generation and entry index. A replaced cloud key thus cannot outrank a later list.
Rank = tuple[Natural, Natural]


class SignedRevocations(msgspec.Struct, frozen=True, array_like=True, tag=82):
    """`content` is the cloud's RevocationList after entry `index`. No gateway decodes it."""

    index: Natural
    content: Annotated[bytes, msgspec.Meta(max_length=MAX_CONTENT_SIZE_BYTES)]
    key_set: KeySet
    signer: CloudIndex
    signature: Annotated[bytes, msgspec.Meta(max_length=64)] = b""
    legacy_tag: LegacyTag = b""

    @property
    def rank(self) -> Rank:
        return self.key_set.generation, self.index

    @property
    def signer_key(self) -> bytes:
        return self.key_set.public_keys[self.signer]

    def compute_content_digest(self) -> bytes:
        return hashlib.sha256(self.content).digest()[:CONTENT_DIGEST_SIZE_BYTES]

    def get_signed_content(self, cluster_id: bytes) -> bytes:
        fields = struct.pack(">QQ", *self.rank) + hashlib.sha256(self.content).digest()
        return b"maskvote revocations 1" + cluster_id + fields + self.legacy_tag

    def is_valid(self, anchor: TrustAnchor) -> bool:
        return is_key_set_valid(anchor, self.key_set) and is_signature_valid(
            self.signer_key, self.signature, self.get_signed_content(anchor.cluster_id)
        )


class RevocationsReceipt(msgspec.Struct, frozen=True, array_like=True, tag=83):
    """A list that the gateway has synced. It goes to every cloud node, and starts each session."""

    rank: Rank
    content_digest: Annotated[bytes, msgspec.Meta(max_length=CONTENT_DIGEST_SIZE_BYTES)]


class RevocationsPatch(msgspec.Struct, frozen=True, array_like=True, tag=87):
    """`patch` turns the content that the gateway holds into the content that `signed` omits."""

    signed: SignedRevocations
    patch: Patch


class RevocationsRequest(msgspec.Struct, frozen=True, array_like=True, tag=84):
    """A restore asks for the gateway's list, before it asks for the gateway's promise."""
