"""Derives from the registry what each gateway is given: its districts, partners and sensor keys."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.district_sensors import DistrictSensors
from maskvote.cloud.state.pair_keys import get_sealed_keys
from maskvote.protocol.backhaul_messages import Assignment, DistrictAssignment, RevokedSensors
from maskvote.protocol.registry import District, NodeRecord
from maskvote.protocol.sealed_keys import KEY_GENERATION_COUNT, KEY_ID_TYPE, SealedKeys


class DistrictInputs(NamedTuple):
    district_index: int
    district: District
    partner: NodeRecord | None
    sensors: DistrictSensors


class AssignmentInputs(NamedTuple):
    """Equal inputs give the same assignment. Comparing them takes no pass over the sensors' columns."""

    districts: list[DistrictInputs]
    parameters_hash: bytes
    clouds: tuple[NodeRecord, ...]
    incarnation_counter: int
    keys: SealedKeys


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


def get_assignment_inputs(state: ClusterState, gateway: int, generation: int) -> AssignmentInputs:
    topology, sensors, districts = state.topology, state.split_fleet("fleet"), []
    for index in list_gateway_districts(state, gateway):
        district = topology.districts[index]
        partners = (topology.gateways[member] for member in district.get_gateways() if member != gateway)
        districts.append(DistrictInputs(index, district, next(partners, None), sensors[index]))
    return AssignmentInputs(
        districts,
        state.log.get_part_hash("parameters"),
        topology.clouds,
        state.log.incarnation_counter,
        get_sealed_keys(state, gateway, generation),
    )


def build_assignment(state: ClusterState, inputs: AssignmentInputs) -> Assignment:
    districts, revoked_ids = [], [np.empty(0, KEY_ID_TYPE)]
    for index, district, partner, sensors in inputs.districts:
        key_ids, is_active = sensors.compute_key_ids(), ~sensors.is_revoked
        revoked_ids.append(key_ids[sensors.is_revoked])
        districts.append(
            DistrictAssignment(
                index,
                district,
                partner,
                sensors.roster.astype("<u4").tobytes(),
                inputs.keys.select_keys(key_ids[is_active]),
                sensors.strata[is_active].tobytes().rstrip(b"\0"),
                key_generations=sensors.key_generations[is_active].tobytes(),
            )
        )
    key_ids = np.sort(np.concatenate(revoked_ids))
    indexes, generations = np.divmod(key_ids, KEY_GENERATION_COUNT)
    return Assignment(
        state.parameters,
        inputs.clouds,
        districts,
        _get_genesis_levels(state),
        sealed_secret=inputs.keys.sealed_secret,
        revoked=RevokedSensors(
            indexes.astype("<u4").tobytes(),
            generations.astype("<u2").tobytes(),
            inputs.keys.select_keys(key_ids),
        ),
        incarnation_counter=inputs.incarnation_counter,
    )


def _get_genesis_levels(state: ClusterState) -> bytes:
    def read_levels() -> bytes:
        record = state.get_record(0)
        assert record is not None and record.version is not None
        return record.version.publication.levels

    levels = state.compute_cached("genesis_levels", [], read_levels)
    return b"" if levels == state.parameters.settings.initial_levels else levels  # The assignment has those.
