"""Derives from the registry what each gateway is given: its districts, partners and sensor keys."""

import hashlib
from collections.abc import Sequence

import msgspec

from maskvote.cloud.state import ClusterState
from maskvote.protocol.backhaul_messages import Assignment, DistrictAssignment
from maskvote.protocol.keys import derive_pair_key, derive_sensor_secret
from maskvote.training.cohort import STRATUM_COUNT

ASSIGNMENT_PARTS = ("parameters", "topology", "fleet")


def list_gateway_districts(state: ClusterState, gateway: int) -> list[int]:
    """Return the districts whose primary or standby is `gateway`."""

    def build_table() -> dict[int, list[int]]:
        table: dict[int, list[int]] = {}
        for index, district in enumerate(state.topology.districts):
            for member in district.get_gateways():
                table.setdefault(member, []).append(index)
        return table

    return state.compute_cached("gateway_districts", ["topology"], build_table).get(gateway, [])


def get_district_gateways(state: ClusterState) -> dict[int, Sequence[int]]:
    """Return the gateways of each district with sensors. The largest come first, since they take longest."""

    def build_table() -> dict[int, Sequence[int]]:
        rosters, districts = state.rosters, state.topology.districts
        indexes = sorted(range(len(districts)), key=lambda index: -len(rosters[index]))
        return {index: districts[index].get_gateways() for index in indexes if len(rosters[index])}

    return state.compute_cached("district_gateways", ["topology", "fleet"], build_table)


def get_assignment_digest(state: ClusterState, gateway: int, generation: int) -> bytes:
    """Return a hash of the assignment's inputs, so that unchanged keys are neither derived nor sent again."""
    digests: dict[tuple[int, int], bytes] = state.compute_cached("assignment_digests", ASSIGNMENT_PARTS, dict)
    if (gateway, generation) not in digests:
        key_generations = state.fleet.get_key_generations()
        inputs = [
            key_generations[state.rosters[index]].tobytes()
            for index in list_gateway_districts(state, gateway)
        ]
        content = (generation, inputs, build_assignment(state, gateway, generation, None))
        digests[gateway, generation] = hashlib.sha256(msgspec.msgpack.encode(content)).digest()
    return digests[gateway, generation]


def build_assignment(
    state: ClusterState, gateway: int, generation: int, fleet_secret: bytes | None
) -> Assignment:
    """Without `fleet_secret`, the pair keys are left out."""
    topology, districts = state.topology, []
    for index in list_gateway_districts(state, gateway):
        district, roster = topology.districts[index], state.rosters[index]
        partners = [topology.gateways[member] for member in district.get_gateways() if member != gateway]
        pair_keys = b""
        if fleet_secret is not None:
            sensors = zip(roster.tolist(), state.fleet.get_key_generations()[roster].tolist(), strict=True)
            secrets = (derive_sensor_secret(fleet_secret, *sensor) for sensor in sensors)
            pair_keys = b"".join(derive_pair_key(secret, gateway, generation) for secret in secrets)
        partner = partners[0] if partners else None
        strata = (state.sensor_cells[roster] % STRATUM_COUNT).astype("u1").tobytes().rstrip(b"\0")
        districts.append(
            DistrictAssignment(index, district, partner, roster.astype("<u4").tobytes(), pair_keys, strata)
        )
    return Assignment(state.parameters, topology.clouds, districts, _get_genesis_levels(state))


def _get_genesis_levels(state: ClusterState) -> bytes:
    def read_levels() -> bytes:
        record = state.get_record(0)
        assert record is not None and record.version is not None
        return record.version.publication.levels

    return state.compute_cached("genesis_levels", [], read_levels)
