"""The signed header that follows a wake-up signal (docs/reference/wake-signal.md).

It has a hash of each later frame, so a forged frame costs a sensor no more than a lost one.
"""

import hashlib
import hmac
from contextlib import suppress
from enum import IntEnum
from functools import lru_cache

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.protocol.broadcasts import OBJECT_ID_SIZE_BYTES, BroadcastObject
from maskvote.protocol.erasure_code import compute_layout
from maskvote.protocol.keys import SIGNATURE_SIZE_BYTES, is_signature_valid
from maskvote.protocol.sensor_messages import Section, decode_sections, encode_sections
from maskvote.protocol.signals import FRAME_HEADER_BYTES, NEWS_ID_SIZE_BYTES, compute_key_hash
from maskvote.protocol.varints import PayloadReader, encode_varint, encode_varints

NONCE_SIZE_BYTES, FRAME_HASH_SIZE_BYTES, MAX_RUN_LENGTH = 4, 6, 64
MAX_FIXED_BYTES = 160  # of a header without its frame hashes
_PUBLIC_KEY_SIZE_BYTES = 32
_STANDBY_FLAG = 0x01


class HeaderSection(IntEnum):
    RELEASE = 1
    RELEASE_DUE = 2
    PAGES = 3
    ACCESS = 6


class Run(msgspec.Struct, frozen=True, gc=False):
    """Frames that start evenly spaced from `start_ticks` after the header's start."""

    start_ticks: int
    duration_ticks: int
    hashes: tuple[bytes, ...]


class Header(msgspec.Struct, frozen=True, gc=False):
    """`fragments` are those of `release`. A release is expected `due_occasions` after `occasion`.

    With `pages_standby`, the pages include the districts of which the gateway is the standby.
    Restarted sensors spread their fetches over `access_s`, unless it is 0.
    """

    occasion: int
    nonce: bytes
    news_id: bytes
    release: BroadcastObject | None = None
    fragments: Run | None = None
    due_occasions: int | None = None
    pages: Run | None = None
    pages_standby: bool = False
    access_s: int = 0


def derive_signal_key(node_key: Ed25519PrivateKey) -> Ed25519PrivateKey:
    """The key survives a lost disk, and its signatures are useless in TLS."""
    seed = hmac.digest(node_key.private_bytes_raw(), b"maskvote signal key 1", "sha256")
    return Ed25519PrivateKey.from_private_bytes(seed)


def compute_frame_hash(nonce: bytes, frame: bytes) -> bytes:
    """`frame` is a whole datagram. The nonce leaves an attacker only seconds to find another."""
    return hashlib.sha256(nonce + frame[FRAME_HEADER_BYTES:]).digest()[:FRAME_HASH_SIZE_BYTES]


def sign_header(header: Header, key: Ed25519PrivateKey, cluster_id: bytes, gateway_index: int) -> bytes:
    sections = {}
    if (release := header.release) is not None and header.fragments is not None:
        sizes = encode_varints(release.number, release.layout.size_bytes, release.layout.fragment_size_bytes)
        sections[HeaderSection.RELEASE] = release.object_id + sizes + _encode_run(header.fragments)
    if header.due_occasions is not None:
        sections[HeaderSection.RELEASE_DUE] = encode_varint(header.due_occasions)
    if header.pages is not None:
        flags = header.pages_standby * _STANDBY_FLAG
        sections[HeaderSection.PAGES] = flags.to_bytes() + _encode_run(header.pages)
    if header.access_s:
        sections[HeaderSection.ACCESS] = encode_varint(header.access_s)
    fields = encode_varint(header.occasion) + header.nonce + header.news_id
    data = key.public_key().public_bytes_raw() + fields + encode_sections(sections)
    return data + key.sign(get_signed_header_content(cluster_id, gateway_index, data))


@lru_cache(maxsize=256)  # The sensors of one simulator process share the result.
def verify_header(data: bytes, key_hash: bytes, cluster_id: bytes, gateway_index: int) -> Header:
    """Raise ValueError unless the key with `key_hash` has signed it. The caller checks its occasion."""
    unsigned, signature = data[:-SIGNATURE_SIZE_BYTES], data[-SIGNATURE_SIZE_BYTES:]
    reader = PayloadReader(unsigned)
    public_key = reader.read_bytes(_PUBLIC_KEY_SIZE_BYTES)
    content = get_signed_header_content(cluster_id, gateway_index, unsigned)
    if compute_key_hash(public_key) != key_hash or not is_signature_valid(public_key, signature, content):
        raise ValueError(f"the header is not signed by the signal key of gateway {gateway_index}")
    occasion, nonce = reader.read_varint(), reader.read_bytes(NONCE_SIZE_BYTES)
    news_id = reader.read_bytes(NEWS_ID_SIZE_BYTES)
    sections = decode_sections(reader.read_rest(), HeaderSection)
    readers = {kind: PayloadReader(section) for kind, section in sections.items()}
    release = fragments = due_occasions = pages = None
    if section := readers.get(HeaderSection.RELEASE):
        object_id = section.read_bytes(OBJECT_ID_SIZE_BYTES)
        number, size_bytes, fragment_bytes = map(section.read_varint, (32, 24, 16))
        release = BroadcastObject(
            object_id, Section.RELEASE, number, compute_layout(size_bytes, fragment_bytes)
        )
        fragments = _read_run(section)
    if section := readers.get(HeaderSection.RELEASE_DUE):
        due_occasions = section.read_varint(17)
    pages_standby = False
    if section := readers.get(HeaderSection.PAGES):
        pages_standby, pages = bool(section.read_byte() & _STANDBY_FLAG), _read_run(section)
    access_s = 0
    with suppress(ValueError):  # A sensor that never scans skips this section, and accepts the same headers.
        access_s = PayloadReader(sections.get(HeaderSection.ACCESS, b"")).read_varint(17)
    return Header(occasion, nonce, news_id, release, fragments, due_occasions, pages, pages_standby, access_s)


def get_signed_header_content(cluster_id: bytes, gateway_index: int, unsigned: bytes) -> bytes:
    return b"maskvote header 1" + cluster_id + gateway_index.to_bytes(4) + unsigned


def _encode_run(run: Run) -> bytes:
    return encode_varints(run.start_ticks, run.duration_ticks) + b"".join(run.hashes)


def _read_run(reader: PayloadReader) -> Run:
    start_ticks, duration_ticks, data = reader.read_varint(14), reader.read_varint(14), reader.read_rest()
    count, remainder = divmod(len(data), FRAME_HASH_SIZE_BYTES)
    if remainder or not 1 <= count <= MAX_RUN_LENGTH:
        raise ValueError(f"a run has {len(data)} bytes of hashes, expected 1 to {MAX_RUN_LENGTH} hashes")
    offsets = range(0, len(data), FRAME_HASH_SIZE_BYTES)
    return Run(start_ticks, duration_ticks, tuple(data[i : i + FRAME_HASH_SIZE_BYTES] for i in offsets))
