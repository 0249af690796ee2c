"""Messages of the quorum log: between cloud nodes, and between a cloud node and its witnesses."""

import struct
from typing import Annotated

import msgspec

from maskvote.protocol.keys import CLOUD_NODE_COUNT, KeySet, TrustAnchor, is_key_set_valid, is_signature_valid

BOOT_ID_SIZE_BYTES = 8
MAX_FETCHED_ENTRY_COUNT = 4096
MAX_REPORTED_INDEX_COUNT = 10

Natural = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
ChunkSize = Annotated[int, msgspec.Meta(ge=1, le=2**62)]
CloudIndex = Annotated[int, msgspec.Meta(ge=0, lt=CLOUD_NODE_COUNT)]
Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
BootId = Annotated[bytes, msgspec.Meta(min_length=BOOT_ID_SIZE_BYTES, max_length=BOOT_ID_SIZE_BYTES)]
# Only release 0.3.0 wrote such a field. It stays because that release's signatures cover it.
LegacyTag = Annotated[bytes, msgspec.Meta(max_length=8)]
# Bit i of the little-endian integer stands for gateway i.
GatewayBitmap = Annotated[bytes, msgspec.Meta(max_length=2**14)]


class Ballot(msgspec.Struct, frozen=True, array_like=True, order=True):
    """The random `boot_id` keeps a node with a rolled-back disk from reusing one of its ballots."""

    counter: Natural
    node: CloudIndex
    boot_id: BootId


NULL_BALLOT = Ballot(0, 0, bytes(BOOT_ID_SIZE_BYTES))


class Header(msgspec.Struct, frozen=True, array_like=True):
    """Names the entry that `ballot` proposes for slot `index`. Phase 1 must adopt the highest rank.

    `restore_ballot` is that of the last restore. `witnesses` are the sets whose quorums decide the slot,
    or none if the entry is committed, and `next_witnesses` decide the next slot. A header that release 0.1
    stored has the defaults. `replaced_key` is the last gateway that got a new key, and its generation.
    """

    index: Natural
    ballot: Ballot
    entry_hash: Digest
    restore_ballot: Ballot = NULL_BALLOT
    witnesses: tuple[GatewayBitmap, ...] = ()
    next_witnesses: GatewayBitmap = b""
    legacy_tag: LegacyTag = b""
    replaced_key: tuple[Natural, Natural] | None = None

    @property
    def is_restore(self) -> bool:
        return self.restore_ballot == self.ballot

    def get_rank(self) -> tuple[int, Ballot]:
        return self.index, self.ballot


class SignedHeader(msgspec.Struct, frozen=True, array_like=True):
    """Signed by the ballot's node, whose public key is in `key_set`. A witness may attach a newer set.

    The signature also covers the generation of the set that the signer had committed, or 0 up to 0.4.0.
    """

    header: Header
    key_set: KeySet
    signature: Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]


def get_header_content(cluster_id: bytes, header: Header, key_generation: int = 0) -> bytes:
    if key_generation:
        return b"maskvote header 3" + msgspec.msgpack.encode((cluster_id, header, key_generation))
    ballot = header.ballot
    fields = struct.pack(">QQB", header.index, ballot.counter, ballot.node)
    content = cluster_id + fields + ballot.boot_id + header.entry_hash
    if header == Header(header.index, ballot, header.entry_hash):
        return b"maskvote header 1" + content
    extension: tuple[object, ...] = (header.restore_ballot, header.witnesses, header.next_witnesses)
    if header.legacy_tag or header.replaced_key:
        extension += (header.legacy_tag, header.replaced_key)
    return b"maskvote header 2" + content + msgspec.msgpack.encode(extension)


def is_signed_with_generation(anchor: TrustAnchor, signed: SignedHeader, key_generation: int) -> bool:
    content = get_header_content(anchor.cluster_id, signed.header, key_generation)
    return is_signature_valid(
        signed.key_set.public_keys[signed.header.ballot.node], signed.signature, content
    )


def is_header_valid(anchor: TrustAnchor, signed: SignedHeader) -> bool:
    """The signed generation is usually the attached one. The root key's signature bounds the search."""
    generations = range(signed.key_set.generation, -1, -1)
    return is_key_set_valid(anchor, signed.key_set) and any(
        is_signed_with_generation(anchor, signed, generation) for generation in generations
    )


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """One link of the hash chain. `part_hashes` covers every part of the state, changed or not.

    `parent_index` is `index - 1`, except in a restore entry.
    """

    index: Natural
    parent_index: int
    parent_hash: Digest
    record: bytes
    part_hashes: dict[str, Digest]
    hash: Digest


class Status(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """A cloud node's whole Paxos state, sent on every change and as a heartbeat.

    From a proposer it is the prepare and the commit message; from an acceptor, the promise and the receipt.
    `confirm_sequence` is the proposer's latest leadership check or end of phase 1, which its acceptors echo.
    `read_sequence` is the sender's latest read that awaits a ReadIndex, or 0.
    A proposer raises `ping_count` to make its peers ping the witnesses.
    `peer_witness_count` is the most witness sessions of any live peer of the sender that can campaign.
    `missing_hash` names the entry that the proposer waits for, since none of its peers holds it. Its
    acceptors echo it. `needs_third_node`: the proposer's quorum has blank witnesses, and it has one peer.
    `tick_interval_s` is the longest time between the sender's statuses.
    `is_caught_up`: since its boot the sender has led, or passed a read barrier, so it has forgotten nothing.
    `is_new`: it has booted with an empty disk, has no entry, and has passed no read barrier.
    `is_bootstrapped`: the operator has started the log, and the sender has no entry after the genesis.
    `forked_peers` have a last entry that contradicts the sender's log.
    `read_echoes` has the live peers' `read_sequence`, by boot ID. `slot_proposers` ran the ballots under
    which the sender has accepted an entry since its last commit. `key_generation` is that of its key set,
    or None if that lacks its own key.
    """

    boot_id: BootId
    promised: Ballot
    accepted: Header | None
    commit_index: Natural
    commit_hash: Digest
    confirm_sequence: Natural
    heard_peers: tuple[CloudIndex, ...]
    proposer: CloudIndex | None
    is_serving: bool
    can_campaign: bool
    read_sequence: Natural
    is_recovering: bool
    wait_reason: str | None
    ping_count: Natural = 0
    connected_witnesses: GatewayBitmap = b""
    peer_witness_count: Natural = 0
    damaged_indexes: Annotated[tuple[Natural, ...], msgspec.Meta(max_length=MAX_REPORTED_INDEX_COUNT)] = ()
    missing_hash: Digest | None = None
    needs_third_node: bool = False
    tick_interval_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    is_caught_up: bool = False
    is_new: bool = False
    is_bootstrapped: bool = False
    forked_peers: tuple[CloudIndex, ...] = ()
    read_echoes: dict[BootId, Natural] = {}
    slot_proposers: tuple[CloudIndex, ...] = ()
    key_generation: Natural | None = None

    @property
    def witness_count(self) -> int:
        return int.from_bytes(self.connected_witnesses).bit_count()


class Accept(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """Phase 2 between cloud nodes. `parts` holds, by hash, the small changed parts.

    With `is_restore`, the entry follows a backup instead of the committed entry.
    """

    ballot: Ballot
    entry: Entry
    parts: dict[Digest, bytes]
    is_restore: bool = False


class ReadIndex(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """A quorum that was asked after the receiver's read `sequence` knows no commit above `commit_index`."""

    boot_id: BootId
    sequence: Natural
    commit_index: Natural


class FetchEntries(msgspec.Struct, frozen=True, array_like=True, tag=4):
    indexes: Annotated[list[Natural], msgspec.Meta(max_length=MAX_FETCHED_ENTRY_COUNT)]
    chunk_size_bytes: ChunkSize


class Entries(msgspec.Struct, frozen=True, array_like=True, tag=5):
    """Answers a prefix of the requested indexes."""

    committed: list[Entry]
    absent_indexes: list[Natural]
    accepted: Entry | None


class FetchPart(msgspec.Struct, frozen=True, array_like=True, tag=6):
    part_hash: Digest
    offset: Natural
    chunk_size_bytes: ChunkSize


class PartChunk(msgspec.Struct, frozen=True, array_like=True, tag=7):
    """`data` is None if the sender no longer holds the part."""

    part_hash: Digest
    offset: Natural
    data: bytes | None
    is_last: bool


class WitnessAccept(msgspec.Struct, frozen=True, array_like=True, tag=10):
    """Both phases: phase 1 sends the header of the last committed entry, phase 2 that of the new one.

    `is_admission`: a blank witness, which started with an empty disk, has caught up once it stores it.
    """

    signed: SignedHeader
    is_admission: bool = False


class WitnessConfirm(msgspec.Struct, frozen=True, array_like=True, tag=11):
    ballot: Ballot
    sequence: Natural


class WitnessAccepted(msgspec.Struct, frozen=True, array_like=True, tag=12):
    """`later` is the witness's highest header, if its position is above that of the request."""

    ballot: Ballot
    index: Natural
    later: SignedHeader | None
    is_blank: bool = False


class WitnessConfirmed(msgspec.Struct, frozen=True, array_like=True, tag=13):
    ballot: Ballot
    sequence: Natural
    is_blank: bool = False


class WitnessRefused(msgspec.Struct, frozen=True, array_like=True, tag=14):
    """`promised` proves that a cloud node issued a higher ballot."""

    promised: SignedHeader


class WitnessPing(msgspec.Struct, frozen=True, array_like=True, tag=15):
    """Any cloud node may send it, and the witness sends it back. Safety does not depend on it."""


CloudLogMessage = Status | Accept | ReadIndex | FetchEntries | Entries | FetchPart | PartChunk
WitnessRequest = WitnessAccept | WitnessConfirm | WitnessPing
WitnessReply = WitnessAccepted | WitnessConfirmed | WitnessRefused | WitnessPing
