"""Decrypts the pair keys of an assignment (protocol/sealed_keys.py)."""

import hashlib
from collections.abc import Callable

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.protocol.backhaul_messages import Assignment, DistrictAssignment, RevokedSensors, RoundUpdate
from maskvote.protocol.byte_patches import apply_patch
from maskvote.protocol.sealed_keys import (
    KEY_GENERATION_COUNT,
    KEY_TYPE,
    KeyIds,
    apply_key_stream,
    compute_key_ids,
    unseal_secret,
)


def decrypt_assignment(
    assignment: Assignment,
    node_key: Ed25519PrivateKey,
    held: Assignment | None,
    get_random_bytes: Callable[[int], bytes],
) -> Assignment:
    """Return `assignment` with its pair keys in plain text.

    A log that was restored from a backup may hold nothing for `node_key`. The keys in `held` then stay in
    use, and the other sensors get random keys.
    """
    wrapping_key = unseal_secret(assignment.sealed_secret, node_key)

    def decrypt_keys(district: DistrictAssignment | RevokedSensors) -> bytes:
        if wrapping_key is not None:
            return apply_key_stream(wrapping_key, _get_key_ids(district), district.pair_keys)
        held_keys: dict[int, bytes] = {}
        for previous in held.districts if held else ():
            if previous.key_generations:
                keys = np.frombuffer(previous.pair_keys, KEY_TYPE).tolist()
                held_keys.update(zip(_get_key_ids(previous).tolist(), keys, strict=True))
        key_ids = _get_key_ids(district).tolist()
        return b"".join(held_keys.get(key_id) or get_random_bytes(KEY_TYPE.itemsize) for key_id in key_ids)

    districts = [replace(district, pair_keys=decrypt_keys(district)) for district in assignment.districts]
    return replace(
        assignment,
        districts=districts,
        revoked=replace(assignment.revoked, pair_keys=decrypt_keys(assignment.revoked)),
    )


def patch_assignment(
    held: Assignment | None, update: RoundUpdate, node_key: Ed25519PrivateKey, generation: int
) -> Assignment | None:
    """Return the encrypted result of the update's patch, or None if `held` is not its base."""
    if held is None or update.assignment_patch is None:
        return None
    encrypted = decrypt_assignment(held, node_key, None, bytes)  # The key stream is its own inverse.
    try:
        data = apply_patch(msgspec.msgpack.encode((generation, encrypted)), update.assignment_patch)
    except ValueError:
        return None
    if hashlib.sha256(data).digest() != update.assignment_digest:
        return None
    return msgspec.msgpack.decode(data, type=tuple[int, Assignment])[1]


def list_replaced_sensors(held: Assignment | None, assignment: Assignment) -> set[int]:
    """Return the indexes whose keys have changed across a restore, since other sensors may have them now."""
    if held is None or held.incarnation_counter == assignment.incarnation_counter:
        return set()
    held_ids, new_ids = (
        {
            key_id
            for district in entry.districts
            if district.key_generations
            for key_id in _get_key_ids(district).tolist()
        }
        for entry in (held, assignment)
    )
    return {key_id // KEY_GENERATION_COUNT for key_id in held_ids - new_ids}


def _get_key_ids(district: DistrictAssignment | RevokedSensors) -> KeyIds:
    roster = np.frombuffer(district.sensor_indexes, "<u4")
    return compute_key_ids(roster, np.frombuffer(district.key_generations, "<u2"))
