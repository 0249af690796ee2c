"""Applies the gateways' latest revocation list to the backup that a restore after disk loss continues."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Any, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState, encode_parts
from maskvote.cloud.state.enrollments import build_enrollment
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations, Operator
from maskvote.cloud.state.pair_keys import get_sealed_keys
from maskvote.cloud.state.revocation_list import (
    INHERITED_PART,
    RevocationList,
    decode_revocations,
    get_inherited_revocations,
    raise_generations,
)
from maskvote.cloud.state.trusted_clips import restore_trusted_clips
from maskvote.consensus.chain import compute_hash
from maskvote.consensus.log import QuorumLog
from maskvote.errors import InputError
from maskvote.protocol.keys import Identity, KeySet, get_gateway_name
from maskvote.protocol.registry import Fleet, NodeRecord
from maskvote.protocol.revocation_messages import SignedRevocations

Parts = dict[str, object]


class _AmendedLog:
    """`log` with some parts replaced."""

    def __init__(self, log: QuorumLog, parts: Mapping[str, bytes]) -> None:
        self._log, self._parts = log, parts

    def __getattr__(self, name: str) -> Any:
        return getattr(self._log, name)

    def has_part(self, name: str) -> bool:
        return name in self._parts or self._log.has_part(name)

    def get_part(self, name: str) -> bytes:
        return self._parts[name] if name in self._parts else self._log.get_part(name)

    def get_part_hash(self, name: str) -> bytes:
        return compute_hash(self._parts[name]) if name in self._parts else self._log.get_part_hash(name)


def amend_state(state: ClusterState, parts: Parts) -> ClusterState:
    return ClusterState(cast(QuorumLog, _AmendedLog(state.log, encode_parts(parts))))


def select_revocations(
    key_set: KeySet, offers: Collection[SignedRevocations], gateway_count: int
) -> SignedRevocations | None:
    """Return the latest list that a key of `key_set` signed, or that most of the gateways hold.

    Its signer may just have been replaced. A stolen key that was replaced cannot forge the majority.
    """
    trusted = (
        offer
        for offer, count in Counter(offers).items()
        if offer.signer_key in key_set.public_keys or 2 * count > gateway_count
    )
    return max(trusted, key=lambda offer: offer.rank, default=None)


def lacks_backup(state: ClusterState, signed: SignedRevocations | None) -> bool:
    """Whether the list descends from the restore of an earlier backup, and may lack this one's content."""
    ranges = [] if signed is None else decode_revocations(signed.content).unknown_indexes
    return any(start < state.log.commit_index < stop for start, stop in ranges)


def adopt_revocations(
    state: ClusterState,
    signed: SignedRevocations | None,
    caller: Operator,
    peers: Mapping[str, Identity],
    lost_gateways: Collection[int],
    is_quorum_partial: bool,
) -> Parts:
    """Return the parts of the backup's `state` with every later revocation and replacement of a key.

    Of the sensors and operators that the backup lacks it enrolls only `caller`, unless that is revoked.
    """
    operations, topology, parts = state.read_part(OPERATIONS_PART, Operations), state.topology, Parts()
    gateways, operators = topology.gateways, operations.operators
    if signed is not None:
        later = decode_revocations(signed.content)
        # This holds whatever the backup's index, since the caller supplies the backup.
        _require_unrevoked(state, later, caller)
        if signed.index > state.log.commit_index:
            if unknown := [index for index in lost_gateways if index >= len(later.gateways)]:
                raise InputError(f"{get_gateway_name(unknown[0])} is not enrolled")
            gateways = (*later.gateways, *gateways[len(later.gateways) :])
            operators = operations.operators | {
                name: record
                if name in operations.operators or name == caller.name
                else msgspec.structs.replace(record, is_enrolled=False)
                for name, record in later.operators.items()
            }
            parts["next_fleet"] = _merge_fleet(state.next_fleet, state.sensor_names, later)
            parts[INHERITED_PART] = _inherit_list(state, later)
            parts |= restore_trusted_clips(amend_state(state, parts), state.log.get_part("trusted"), b"")
    if is_quorum_partial:
        inherited = get_inherited_revocations(amend_state(state, parts))
        ranges = [*inherited.unknown_indexes, (state.log.commit_index, state.log.next_index)]
        parts[INHERITED_PART] = msgspec.structs.replace(inherited, unknown_indexes=ranges)
        # The gateways may all lack the last lists, so any operator may be a revoked one.
        operators = {
            name: record if name == caller.name else msgspec.structs.replace(record, is_enrolled=False)
            for name, record in operators.items()
        }
    parts[OPERATIONS_PART] = msgspec.structs.replace(operations, operators=operators)
    gateways = tuple(
        _adopt_identity(
            record,
            peers.get(get_gateway_name(index)),
            not get_sealed_keys(state, index, record.generation).sealed_secret,
        )
        for index, record in enumerate(gateways)
    )
    parts["topology"] = msgspec.structs.replace(topology, gateways=gateways)
    if lacks_backup(state, signed):
        if operations.is_revoked(caller):
            raise InputError(f"the credential of operator {caller.name!r} is revoked in the backup")
        parts |= _keep_saved_revocations(amend_state(state, parts), state)
    return parts


def _inherit_list(state: ClusterState, later: RevocationList) -> RevocationList:
    """The backup's sensors keep their secrets, even if the list descends from an older backup."""
    index = get_inherited_revocations(state).first_named_index
    if index is None and later.first_named_index is not None:
        index = max(later.first_named_index, state.next_fleet.sensor_count)
    return msgspec.structs.replace(later.remove_names(state.sensor_names), first_named_index=index)


def _require_unrevoked(state: ClusterState, listed: RevocationList, caller: Operator) -> None:
    operations = state.read_part(OPERATIONS_PART, Operations)
    if msgspec.structs.replace(operations, operators=listed.operators).is_revoked(caller):
        raise InputError(f"the credential of operator {caller.name!r} is revoked")


def _keep_saved_revocations(state: ClusterState, saved: ClusterState) -> Parts:
    """Return the parts of `state` with the revocations and rotations of `saved`, which has its sensors."""
    fleet, topology = state.next_fleet, state.topology
    revoked = fleet.get_revoked() | saved.next_fleet.get_revoked()
    generations = np.maximum(fleet.get_key_generations(), saved.next_fleet.get_key_generations())
    gateways = list(topology.gateways)
    for index, records in enumerate(zip(topology.gateways, saved.topology.gateways, strict=False)):
        gateways[index] = max(records, key=lambda record: (record.generation, not record.is_enrolled))
    return {
        "next_fleet": _replace_keys(fleet, revoked, generations),
        "topology": msgspec.structs.replace(topology, gateways=tuple(gateways)),
    }


def _merge_fleet(saved: Fleet, names: Sequence[str], later: RevocationList) -> Fleet:
    revoked, generations = saved.get_revoked().copy(), saved.get_key_generations().copy()
    count = min(saved.sensor_count, len(later.get_key_generations()))
    revoked[:count], generations[:count] = later.get_revoked()[:count], later.get_key_generations()[:count]
    for entry in later.enrollments:
        rows = slice(entry.start, entry.stop)
        # After the restore of an older backup, other sensors took these indexes, and have their keys.
        if entry.start < count and entry != build_enrollment(entry.start, names[rows]):
            revoked[rows] = saved.get_revoked()[rows] & ~later.mark_reinstated_names(names[rows])
            generations[rows] = raise_generations(
                np.maximum(generations[rows], saved.get_key_generations()[rows])
            )
    revoked |= later.mark_revoked_names(names)
    return _replace_keys(saved, revoked, generations)


def _replace_keys(saved: Fleet, revoked: NDArray[np.bool_], generations: NDArray[np.uint16]) -> Fleet:
    fleet = msgspec.structs.replace(saved, revoked=revoked.tobytes(), key_generations=generations.tobytes())
    return saved if fleet == saved else msgspec.structs.replace(fleet, epoch=saved.epoch + 1)


def _adopt_identity(record: NodeRecord, identity: Identity | None, needs_key: bool) -> NodeRecord:
    """A confirmed certificate proves a replacement too, also if the disks were lost before the upgrade.

    A backup of 0.1.0 lacks the public keys, for which the authority seals the sensors' keys.
    """
    if identity is None or not (
        identity.is_enrolled_after(record.generation)
        or (needs_key and identity.is_listed(record.generation, record.public_key))
    ):
        return record
    return msgspec.structs.replace(record, generation=identity.generation, public_key=identity.public_key)
