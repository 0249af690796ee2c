"""The part of the state that holds each gateway's sealed pair keys. A cloud node cannot read them."""

from collections.abc import Callable, Iterable, Sequence

import msgspec
import numpy as np

from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.commands import EnrollNode
from maskvote.cloud.state.district_sensors import DistrictSensors, FleetSplitter
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART, add_report_keys, get_report_key_table
from maskvote.errors import InputError
from maskvote.protocol.keys import Identity, get_gateway_name
from maskvote.protocol.registry import Fleet, Topology
from maskvote.protocol.sealed_keys import (
    CLOUD_RECIPIENT,
    KEY_ID_TYPE,
    KEY_TYPE,
    SealedKeys,
    split_cloud_secrets,
)

PAIR_KEYS_PART = "pair_keys"

KeyTable = dict[int, SealedKeys]  # by gateway


def get_key_table(state: ClusterState) -> KeyTable:
    return state.read_part(PAIR_KEYS_PART, KeyTable)


def get_sealed_keys(state: ClusterState, gateway: int, generation: int) -> SealedKeys:
    """Return the keys of that generation of the gateway. There are none if it was enrolled without them."""
    keys = get_key_table(state).get(gateway)
    return (
        keys if keys is not None and keys.generation == generation else SealedKeys(gateway, generation, b"")
    )


def list_key_requests(topology: Topology, fleets: Sequence[Fleet]) -> list[SealedKeys]:
    """Return the keys that each gateway needs. Revoked sensors count, since reinstating one adds no key."""
    tables = [FleetSplitter().split_fleet(fleet, len(topology.districts)) for fleet in fleets]
    return [
        _build_key_request(gateway, topology.gateways[gateway].generation, groups)
        for gateway, groups in enumerate(_group_by_gateway(topology, tables))
    ]


def _group_by_gateway(
    topology: Topology, tables: Iterable[list[DistrictSensors]]
) -> list[set[DistrictSensors]]:
    groups = [set[DistrictSensors]() for _ in topology.gateways]
    for table in tables:
        for district, sensors in zip(topology.districts, table, strict=True):
            for gateway in district.get_gateways():
                groups[gateway].add(sensors)
    return groups


def _build_key_request(gateway: int, generation: int, groups: set[DistrictSensors]) -> SealedKeys:
    ids = np.sort(np.concatenate([np.empty(0, KEY_ID_TYPE), *map(DistrictSensors.compute_key_ids, groups)]))
    return SealedKeys(gateway, generation, ids[np.diff(ids, prepend=-1) > 0].tobytes())


def get_required_keys(state: ClusterState) -> list[SealedKeys]:
    def list_requests() -> list[SealedKeys]:
        topology, tables = state.topology, (state.split_fleet("fleet"), state.split_fleet("next_fleet"))
        return [
            state.compute_memoized(_build_key_request, gateway, topology.gateways[gateway].generation, groups)
            for gateway, groups in enumerate(_group_by_gateway(topology, tables))
        ]

    return state.compute_cached("required_keys", ["topology", "fleet", "next_fleet"], list_requests)


def list_missing_keys(state: ClusterState, topology: Topology) -> list[SealedKeys]:
    """Return a request for each enrolled gateway that lacks keys. `topology` has the public keys."""
    requests, all_required = [], get_required_keys(state)
    for gateway in topology.list_enrolled_gateways():
        required = all_required[gateway]
        held = get_sealed_keys(state, gateway, required.generation)
        missing_ids = state.compute_memoized(_find_missing_ids, gateway, required.key_ids, held.key_ids)
        # After a restore, a gateway without a district lacks only its sealed wrapping key.
        if missing_ids or (not held.sealed_secret and topology.gateways[gateway].public_key):
            requests.append(SealedKeys(gateway, required.generation, missing_ids))
    return requests


def _find_missing_ids(gateway: int, required_ids: bytes, held_ids: bytes) -> bytes:
    if required_ids == held_ids:
        return b""
    key_ids = np.frombuffer(required_ids, KEY_ID_TYPE)
    return key_ids[~SealedKeys(gateway, 0, held_ids).find_rows(key_ids)[1]].tobytes()


def get_missing_keys(state: ClusterState) -> list[SealedKeys]:
    part_names = ["topology", "fleet", "next_fleet", PAIR_KEYS_PART]
    return state.compute_cached("missing_keys", part_names, lambda: list_missing_keys(state, state.topology))


def add_session_keys(state: ClusterState, get_identity: Callable[[str], Identity | None]) -> Topology:
    """Return the topology with the public keys of the connected gateways that lack their wrapping key.

    A backup of 0.1.0 has none, and its restore records only those of the gateways that were connected then.
    """
    topology = state.topology
    records = list(topology.gateways)
    for index, record in enumerate(topology.gateways):
        if record.public_key or get_sealed_keys(state, index, record.generation).sealed_secret:
            continue
        identity = get_identity(get_gateway_name(index))
        if identity is not None and identity.is_listed(record.generation, record.public_key):
            records[index] = msgspec.structs.replace(record, public_key=identity.public_key)
    return msgspec.structs.replace(topology, gateways=tuple(records))


def replace_gateway_keys(state: ClusterState, command: EnrollNode) -> dict[str, object]:
    """Return the parts that the keys in `command` change."""
    if not command.pair_keys:
        return {}
    try:
        keys = msgspec.msgpack.decode(command.pair_keys, type=SealedKeys)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InputError(f"pair_keys is invalid: {error}") from error
    if (get_gateway_name(keys.gateway), keys.generation) != (command.node, command.generation):
        raise InputError(f"pair_keys is for generation {keys.generation} of gateway {keys.gateway}")
    _validate_keys(keys)
    return {PAIR_KEYS_PART: get_key_table(state) | {keys.gateway: keys}}


def add_keys(state: ClusterState, additions: Sequence[SealedKeys]) -> Change:
    """Add the keys that are still required, and drop those gateways' other keys. Repeating it is harmless."""
    table, required = dict(get_key_table(state)), get_required_keys(state)
    report_keys = held_report_keys = get_report_key_table(state)
    for added in additions:
        _validate_keys(added)
        if added.gateway == CLOUD_RECIPIENT:
            report_keys = add_report_keys(state, report_keys, added)
        if not 0 <= added.gateway < len(required) or required[added.gateway].generation != added.generation:
            continue
        held = get_sealed_keys(state, added.gateway, added.generation)
        key_ids = required[added.gateway].get_key_ids()
        is_held = held.find_rows(key_ids)[1]
        is_kept = is_held | added.find_rows(key_ids)[1]
        held_keys, added_keys = (np.frombuffer(keys.select_keys(key_ids), KEY_TYPE) for keys in (held, added))
        table[added.gateway] = SealedKeys(
            added.gateway,
            added.generation,
            key_ids[is_kept].tobytes(),
            np.where(is_held, held_keys, added_keys)[is_kept].tobytes(),
            held.sealed_secret or added.sealed_secret,
        )
    parts: dict[str, object] = {} if report_keys is held_report_keys else {REPORT_KEYS_PART: report_keys}
    return Change(parts | {PAIR_KEYS_PART: table})


def _validate_keys(keys: SealedKeys) -> None:
    key_count, remainder = divmod(len(keys.key_ids), KEY_ID_TYPE.itemsize)
    if remainder or len(keys.encrypted_keys) != key_count * KEY_TYPE.itemsize:
        raise InputError(
            f"gateway {keys.gateway}: key_ids has {len(keys.key_ids)} bytes and encrypted_keys "
            f"{len(keys.encrypted_keys)}; expected {KEY_ID_TYPE.itemsize} and {KEY_TYPE.itemsize} per key"
        )
    if (keys.get_key_ids()[1:] <= keys.get_key_ids()[:-1]).any():
        raise InputError(f"gateway {keys.gateway}: key_ids is not ascending")
    if keys.gateway == CLOUD_RECIPIENT and not split_cloud_secrets(keys.sealed_secret):
        raise InputError(
            "the report keys lack the cloud nodes' sealed_secret, as from a release before 0.4.0; upgrade "
            "maskvote on this machine, and run `maskvote sensors bundle`"
        )


def list_gateways_without_keys(state: ClusterState) -> list[int]:
    """Return the enrolled gateways that lack pair keys or the wrapping key."""

    def list_gateways() -> list[int]:
        records, incomplete = state.topology.gateways, {keys.gateway for keys in get_missing_keys(state)}
        return [
            index
            for index in state.topology.list_enrolled_gateways()
            if index in incomplete
            or not get_sealed_keys(state, index, records[index].generation).sealed_secret
        ]

    part_names = ["topology", "fleet", "next_fleet", PAIR_KEYS_PART]
    return state.compute_cached("gateways_without_keys", part_names, list_gateways)
