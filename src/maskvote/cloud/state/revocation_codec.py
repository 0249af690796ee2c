"""The revocation list's signed content. Its size follows the changes since `init`, not the fleet's size.

Its large arrays are compressed in chunks, so a patch between two lists carries only the changed chunks.
"""

import zlib
from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from maskvote.cloud.state.revocation_list import RevocationList
from maskvote.consensus.genesis import read_genesis_part
from maskvote.protocol.registry import NodeRecord, Topology
from maskvote.protocol.revocation_messages import MAX_CONTENT_SIZE_BYTES

CHUNK_SIZE_BYTES, GATEWAYS_PER_CHUNK = 2**15, 64
ZLIB_FIRST_BYTE = b"\x78"  # Format 1 is one zlib stream of the whole list.


class _SparseBytes(msgspec.Struct, frozen=True, array_like=True):
    """`chunks` are by offset, and omit those that have only zeros."""

    size_bytes: int
    chunks: dict[int, bytes]


class _Content(msgspec.Struct, frozen=True):
    """`gateway_chunks` have the records that differ from the genesis, and `others` the remaining fields."""

    format: Literal[2]
    gateway_chunks: dict[int, bytes]
    revoked_sensors: _SparseBytes
    key_generations: _SparseBytes
    others: RevocationList


def read_genesis_gateways(genesis: bytes) -> tuple[NodeRecord, ...]:
    """Every cloud node has the same genesis file, so a restore can add the records that a list omits."""
    return msgspec.msgpack.decode(read_genesis_part(genesis, "topology"), type=Topology).gateways


def _decompress(data: bytes, max_size_bytes: int = MAX_CONTENT_SIZE_BYTES) -> bytes:
    return zlib.decompressobj().decompress(data, max_size_bytes)


def _encode_sparse(data: bytes) -> _SparseBytes:
    chunks = (
        (start, data[start : start + CHUNK_SIZE_BYTES]) for start in range(0, len(data), CHUNK_SIZE_BYTES)
    )
    return _SparseBytes(
        len(data), {start: zlib.compress(chunk) for start, chunk in chunks if chunk != bytes(len(chunk))}
    )


def _decode_sparse(sparse: _SparseBytes) -> bytes:
    starts = range(0, min(sparse.size_bytes, MAX_CONTENT_SIZE_BYTES), CHUNK_SIZE_BYTES)
    chunks = (_decompress(sparse.chunks.get(start, b""), CHUNK_SIZE_BYTES) for start in starts)
    return b"".join(chunk.ljust(CHUNK_SIZE_BYTES, b"\0") for chunk in chunks)[: sparse.size_bytes]


def encode_revocations(revocations: RevocationList, genesis_gateways: Sequence[NodeRecord]) -> bytes:
    groups: dict[int, dict[int, NodeRecord]] = {}
    for index, record in enumerate(revocations.gateways):
        if index >= len(genesis_gateways) or record != genesis_gateways[index]:
            groups.setdefault(index // GATEWAYS_PER_CHUNK, {})[index] = record
    content = _Content(
        2,
        {key: zlib.compress(msgspec.msgpack.encode(records)) for key, records in groups.items()},
        _encode_sparse(revocations.revoked_sensors),
        _encode_sparse(revocations.key_generations),
        replace(revocations, gateways=(), revoked_sensors=b"", key_generations=b""),
    )
    return msgspec.msgpack.encode(content)


def decode_revocations(data: bytes, genesis_gateways: Sequence[NodeRecord]) -> RevocationList:
    """`data` must have a valid signature, which may be a replaced key's."""
    if data.startswith(ZLIB_FIRST_BYTE):
        return msgspec.msgpack.decode(_decompress(data), type=RevocationList)
    content, records = msgspec.msgpack.decode(data, type=_Content), dict(enumerate(genesis_gateways))
    for chunk in content.gateway_chunks.values():
        records |= msgspec.msgpack.decode(_decompress(chunk), type=dict[int, NodeRecord])
    return replace(
        content.others,
        gateways=tuple(record for _, record in sorted(records.items())),
        revoked_sensors=_decode_sparse(content.revoked_sensors),
        key_generations=_decode_sparse(content.key_generations),
    )
