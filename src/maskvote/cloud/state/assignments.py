"""Derives from the registry what each gateway is given: its districts, partners and sensor keys."""

import hashlib
from collections.abc import Sequence

import msgspec
import numpy as np

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.pair_keys import PAIR_KEYS_PART, get_sealed_keys
from maskvote.protocol.backhaul_messages import Assignment, DistrictAssignment, RevokedSensors
from maskvote.protocol.sealed_keys import SealedKeys, compute_key_ids
from maskvote.training.cohort import STRATUM_COUNT

ASSIGNMENT_PARTS = (PAIR_KEYS_PART, "parameters", "topology", "fleet")
# A step takes about 15 ms. An assignment's fixed cost equals that of this many sensors.
ASSIGNED_SENSORS_PER_STEP, ASSIGNMENT_OVERHEAD_SENSORS = 60_000, 1500


def list_gateway_districts(state: ClusterState, gateway: int) -> list[int]:
    """Return the districts whose primary or standby is `gateway`."""

    def build_table() -> dict[int, list[int]]:
        table: dict[int, list[int]] = {}
        for index, district in enumerate(state.topology.districts):
            for member in district.get_gateways():
                table.setdefault(member, []).append(index)
        return table

    return state.compute_cached("gateway_districts", ["topology"], build_table).get(gateway, [])


def list_sensor_gateways(state: ClusterState, sensor: int) -> tuple[int, ...]:
    if sensor >= state.fleet.sensor_count:
        return ()
    return state.topology.districts[state.fleet.get_districts().item(sensor)].get_gateways()


def get_district_gateways(state: ClusterState) -> dict[int, Sequence[int]]:
    """Return the gateways of each district. The largest come first, since they take longest."""

    def build_table() -> dict[int, Sequence[int]]:
        rosters, districts = state.rosters, state.topology.districts
        indexes = sorted(range(len(districts)), key=lambda index: -len(rosters[index]))
        return {index: districts[index].get_gateways() for index in indexes}

    return state.compute_cached("district_gateways", ["topology", "fleet"], build_table)


def get_spare_gateways(state: ClusterState) -> frozenset[int]:
    """Return the enrolled gateways that are no district's primary."""

    def find_gateways() -> frozenset[int]:
        primaries = (district.primary for district in state.topology.districts)
        return frozenset(state.topology.list_enrolled_gateways()).difference(primaries)

    return state.compute_cached("spare_gateways", ["topology"], find_gateways)


def list_idle_gateways(state: ClusterState) -> list[int]:
    """Return the enrolled gateways without a district."""
    return [index for index in sorted(get_spare_gateways(state)) if not list_gateway_districts(state, index)]


def count_affordable_gateways(state: ClusterState, nodes: Sequence[tuple[int, int]]) -> int:
    """Return how many of `nodes`, each (gateway, generation), can get their assignments in one step."""
    cache, sensor_count = _get_cached_assignments(state), 0
    for count, (gateway, generation) in enumerate(nodes):
        if sensor_count > ASSIGNED_SENSORS_PER_STEP:
            return count
        if (gateway, generation) not in cache:
            rosters = (state.rosters[index] for index in list_gateway_districts(state, gateway))
            sensor_count += ASSIGNMENT_OVERHEAD_SENSORS + sum(map(len, rosters))
    return len(nodes)


def _get_cached_assignments(state: ClusterState) -> dict[tuple[int, int], Assignment]:
    return state.compute_cached("assignments", ASSIGNMENT_PARTS, dict)


def get_assignment_digest(state: ClusterState, gateway: int, generation: int) -> bytes:
    """Return a hash of the assignment, so that an unchanged one is not sent again."""
    digests: dict[tuple[int, int], bytes] = state.compute_cached("assignment_digests", ASSIGNMENT_PARTS, dict)
    if (gateway, generation) not in digests:
        content = (generation, build_assignment(state, gateway, generation))
        digests[gateway, generation] = hashlib.sha256(msgspec.msgpack.encode(content)).digest()
    return digests[gateway, generation]


def build_assignment(state: ClusterState, gateway: int, generation: int) -> Assignment:
    cache = _get_cached_assignments(state)
    if (gateway, generation) not in cache:
        cache[gateway, generation] = _derive_assignment(state, gateway, generation)
    return cache[gateway, generation]


def _derive_assignment(state: ClusterState, gateway: int, generation: int) -> Assignment:
    keys = get_sealed_keys(state, gateway, generation)
    topology, districts = state.topology, []
    for index in list_gateway_districts(state, gateway):
        district, roster = topology.districts[index], state.rosters[index]
        partners = [topology.gateways[member] for member in district.get_gateways() if member != gateway]
        key_generations = state.fleet.get_key_generations()[roster]
        pair_keys = keys.select_keys(compute_key_ids(roster, key_generations))
        partner = partners[0] if partners else None
        strata = (state.sensor_cells[roster] % STRATUM_COUNT).astype("u1").tobytes().rstrip(b"\0")
        districts.append(
            DistrictAssignment(
                index,
                district,
                partner,
                roster.astype("<u4").tobytes(),
                pair_keys,
                strata,
                key_generations=key_generations.tobytes(),
            )
        )
    return Assignment(
        state.parameters,
        topology.clouds,
        districts,
        _get_genesis_levels(state),
        sealed_secret=keys.sealed_secret,
        revoked=_select_revoked(state, keys),
        incarnation_counter=state.log.incarnation_counter,
    )


def _select_revoked(state: ClusterState, keys: SealedKeys) -> RevokedSensors:
    fleet = state.fleet
    revoked = state.compute_cached("revoked_sensors", ["fleet"], lambda: np.flatnonzero(fleet.get_revoked()))
    indexes = revoked[np.isin(fleet.get_districts()[revoked], list_gateway_districts(state, keys.gateway))]
    generations = fleet.get_key_generations()[indexes]
    pair_keys = keys.select_keys(compute_key_ids(indexes, generations))
    return RevokedSensors(indexes.astype("<u4").tobytes(), generations.tobytes(), pair_keys)


def _get_genesis_levels(state: ClusterState) -> bytes:
    def read_levels() -> bytes:
        record = state.get_record(0)
        assert record is not None and record.version is not None
        return record.version.publication.levels

    levels = state.compute_cached("genesis_levels", [], read_levels)
    return b"" if levels == state.parameters.settings.initial_levels else levels  # The assignment has those.
