"""Applies the gateways' latest revocation list to the backup that a restore after disk loss continues."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.state.cluster_state import ClusterState, encode_parts
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations, Operator
from maskvote.cloud.state.pair_keys import get_sealed_keys
from maskvote.cloud.state.revocation_codec import decode_revocations
from maskvote.cloud.state.revocation_list import (
    INHERITED_PART,
    RevocationList,
    get_inherited_revocations,
    mark_names,
    raise_generations,
)
from maskvote.cloud.state.trusted_clips import restore_trusted_clips
from maskvote.errors import InputError
from maskvote.protocol.keys import Identity, KeySet, get_gateway_name
from maskvote.protocol.registry import Fleet, NodeRecord
from maskvote.protocol.revocation_messages import SignedRevocations

Parts = dict[str, object]


def amend_state(state: ClusterState, parts: Parts) -> ClusterState:
    return ClusterState(state.log.copy_with_parts(encode_parts(parts)))


def select_revocations(
    key_set: KeySet,
    offers: Collection[SignedRevocations],
    gateway_count: int,
    genesis_gateways: Sequence[NodeRecord],
) -> tuple[int, RevocationList]:
    """Return the index and content of the latest list that `key_set` signed, or that most gateways hold.

    Its signer may just have been replaced. A stolen key that was replaced cannot forge the majority.
    """
    trusted = (
        offer
        for offer, count in Counter(offers).items()
        if offer.signer_key in key_set.public_keys or 2 * count > gateway_count
    )
    latest = max(trusted, key=lambda offer: offer.rank, default=None)
    if latest is None:
        return 0, RevocationList()
    return latest.index, decode_revocations(latest.content, genesis_gateways)


def adopt_revocations(
    state: ClusterState,
    list_index: int,
    listed: RevocationList,
    caller: Operator,
    peers: Mapping[str, Identity],
    lost_gateways: Collection[int],
    is_quorum_partial: bool,
) -> Parts:
    """Return the parts of the backup's `state` with every later revocation and replacement of a key.

    Of the sensors and operators that the backup lacks it enrolls only `caller`, unless that is revoked. After
    a partial quorum, any other operator may be a revoked one. A list that may lack the backup's last entry
    only adds revocations.
    """
    operations, parts = state.read_part(OPERATIONS_PART, Operations), Parts()
    gateways, operators = list(state.topology.gateways), operations.operators
    inherited, is_union = get_inherited_revocations(state), listed.may_lack_entry(state.log.commit_index)
    # This holds whatever the backup's index, since the caller supplies the backup.
    if replace(operations, operators=listed.operators).is_revoked(caller):
        raise InputError(f"the credential of operator {caller.name!r} is revoked")
    if is_union and operations.is_revoked(caller):
        raise InputError(f"the credential of operator {caller.name!r} is revoked in the backup")
    if list_index > state.log.commit_index:
        if unknown := [index for index in lost_gateways if index >= len(listed.gateways)]:
            raise InputError(f"{get_gateway_name(unknown[0])} is not enrolled")
        gateways[: len(listed.gateways)], operators = listed.gateways, operators | listed.operators
        parts["next_fleet"] = _merge_fleet(state.next_fleet, state.sensor_names, listed, is_union)
        parts[INHERITED_PART] = inherited = _inherit_list(state, listed)
        parts |= restore_trusted_clips(amend_state(state, parts), state.log.get_part("trusted"), b"")
    if is_quorum_partial:
        ranges = [*inherited.unknown_indexes, (state.log.commit_index, state.log.next_index)]
        parts[INHERITED_PART] = replace(inherited, unknown_indexes=ranges)
    kept = {caller.name, *(() if is_quorum_partial else operations.operators)}
    unenrolled = {name: replace(operators[name], is_enrolled=False) for name in operators if name not in kept}
    parts[OPERATIONS_PART] = replace(operations, operators=operators | unenrolled)
    for index, record in enumerate(gateways):
        needs_key = not get_sealed_keys(state, index, record.generation).sealed_secret
        gateways[index] = _adopt_identity(record, peers.get(get_gateway_name(index)), needs_key)
    for index, saved in enumerate(state.topology.gateways if is_union else ()):
        gateways[index] = max(gateways[index], saved, key=lambda row: (row.generation, not row.is_enrolled))
    return parts | {"topology": replace(state.topology, gateways=tuple(gateways))}


def _inherit_list(state: ClusterState, later: RevocationList) -> RevocationList:
    """The backup's sensors keep their secrets, even if the list descends from an older backup."""
    index = get_inherited_revocations(state).first_named_index
    if index is None and later.first_named_index is not None:
        index = max(later.first_named_index, state.next_fleet.sensor_count)
    later, _ = later.remove_names(state.sensor_names).move_rotations(0, state.sensor_names)
    return replace(later, first_named_index=index)


def _merge_fleet(saved: Fleet, names: Sequence[str], later: RevocationList, is_union: bool) -> Fleet:
    saved_revoked, saved_generations = saved.get_revoked(), saved.get_key_generations()
    revoked, generations = saved_revoked.copy(), saved_generations.copy()
    count = min(saved.sensor_count, len(later.get_key_generations()))
    revoked[:count], generations[:count] = later.get_revoked()[:count], later.get_key_generations()[:count]
    # After the restore of an older backup, other sensors took these indexes, and have their keys.
    foreign = np.flatnonzero(later.mark_foreign(0, names))
    is_reinstated = mark_names([names[index] for index in foreign.tolist()], later.reinstated_name_hashes)
    revoked[foreign] = saved_revoked[foreign] & ~is_reinstated
    rows = [*foreign.tolist(), *later.move_rotations(0, names)[1]]
    generations[rows] = raise_generations(np.maximum(generations[rows], saved_generations[rows]))
    revoked |= mark_names(names, later.revoked_name_hashes)
    if is_union:
        revoked, generations = revoked | saved_revoked, np.maximum(generations, saved_generations)
    fleet = replace(saved, revoked=revoked.tobytes(), key_generations=generations.tobytes())
    return saved if fleet == saved else replace(fleet, epoch=saved.epoch + 1)


def _adopt_identity(record: NodeRecord, identity: Identity | None, needs_key: bool) -> NodeRecord:
    """A confirmed certificate proves a replacement too, also if the disks were lost before the upgrade.

    A backup of 0.1.0 lacks the public keys, for which the authority seals the sensors' keys.
    """
    if identity is None or not (
        identity.is_enrolled_after(record.generation)
        or (needs_key and identity.is_listed(record.generation, record.public_key))
    ):
        return record
    return replace(record, generation=identity.generation, public_key=identity.public_key)
