"""The genesis file: entry 0 and its parts, signed by the root key."""

from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.consensus.chain import create_entry
from maskvote.errors import InputError
from maskvote.protocol.keys import TrustAnchor, is_signature_valid
from maskvote.protocol.log_messages import Entry


class GenesisFile(msgspec.Struct, frozen=True):
    format: Literal["maskvote genesis 1"]
    record: bytes
    parts: dict[str, bytes]
    signature: bytes


class _RawParts(msgspec.Struct):
    parts: dict[str, msgspec.Raw]


def _get_signed_content(cluster_id: bytes, entry: Entry) -> bytes:
    return b"maskvote genesis 1" + cluster_id + entry.hash


def create_genesis(
    root_key: Ed25519PrivateKey, cluster_id: bytes, record: bytes, parts: dict[str, bytes]
) -> bytes:
    entry, _ = create_entry(None, 0, record, parts)
    signature = root_key.sign(_get_signed_content(cluster_id, entry))
    return msgspec.msgpack.encode(GenesisFile("maskvote genesis 1", record, parts, signature))


def read_genesis(anchor: TrustAnchor, data: bytes) -> tuple[Entry, dict[bytes, bytes]]:
    """Verify a genesis file, and return entry 0 and its parts by hash."""
    try:
        genesis = msgspec.msgpack.decode(data, type=GenesisFile)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"genesis_file is not a genesis of format 1: {error}") from error
    entry, parts = create_entry(None, 0, genesis.record, genesis.parts)
    content = _get_signed_content(anchor.cluster_id, entry)
    if not is_signature_valid(anchor.root_public_key, genesis.signature, content):
        raise InputError(
            f"genesis_file is not signed by the root key of cluster_id {anchor.cluster_id.hex()}"
        )
    return entry, parts


def read_genesis_part(data: bytes, name: str) -> bytes:
    """Return one part of a file that read_genesis has accepted, without a copy of the others."""
    return msgspec.msgpack.decode(msgspec.msgpack.decode(data, type=_RawParts).parts[name], type=bytes)
