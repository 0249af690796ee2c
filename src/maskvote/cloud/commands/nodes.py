"""The commands that change the topology: nodes, and the gateways of each district."""

from collections.abc import Sequence

import msgspec

from maskvote.cloud.commands.district_names import find_respelled_district
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import CloudRegistry
from maskvote.errors import InputError
from maskvote.protocol.config import split_address
from maskvote.protocol.keys import (
    CLOUD_NODE_COUNT,
    KeySet,
    TrustAnchor,
    get_gateway_name,
    is_key_set_valid,
    parse_node_name,
)
from maskvote.protocol.registry import District, NodeRecord, Topology


def assign_districts(
    topology: Topology,
    assignments: Sequence[commands.DistrictAssignment],
    may_reassign: bool,
    may_name_revoked: bool = False,
) -> Topology:
    """Create the districts that do not exist. An existing one changes its gateways only if `may_reassign`."""
    districts = {district.name.casefold(): district for district in topology.districts}
    names = [assignment.name for assignment in assignments if assignment.name.casefold() not in districts]
    commands.validate_names(names)
    if respelled := find_respelled_district([district.name for district in topology.districts], names):
        raise InputError("district {!r} {}".format(*respelled))
    for assignment in assignments:
        existing = districts.get(assignment.name.casefold())
        district = District(
            existing.name if existing else assignment.name, assignment.primary, assignment.standby
        )
        if district == existing:
            continue
        if existing is not None and not may_reassign:
            raise InputError(
                f"district {existing.name!r} has the gateways {existing.get_gateways()}, not "
                f"{district.get_gateways()}; change them with `maskvote districts assign`"
            )
        if district.primary == district.standby:
            raise InputError(f"district {district.name!r}: gateway {district.primary} is primary and standby")
        if not may_name_revoked or max(district.get_gateways()) >= len(topology.gateways):
            require_enrolled_gateways(topology, district.get_gateways())
        districts[district.name.casefold()] = district
    if len(districts) > commands.MAX_DISTRICT_COUNT:
        raise InputError(
            f"{len(districts)} districts would exceed the limit of {commands.MAX_DISTRICT_COUNT}"
        )
    return msgspec.structs.replace(topology, districts=tuple(districts.values()))


def require_enrolled_gateways(topology: Topology, gateways: Sequence[int]) -> None:
    for index in gateways:
        if index >= len(topology.gateways) or not topology.gateways[index].is_enrolled:
            raise InputError(f"{get_gateway_name(index)} is not enrolled")


def revoke_gateways(topology: Topology, gateways: Sequence[int]) -> Topology:
    require_enrolled_gateways(topology, gateways)
    records = list(topology.gateways)
    for index in gateways:
        records[index] = msgspec.structs.replace(records[index], is_enrolled=False)
    if not any(record.is_enrolled for record in records):
        raise InputError(f"revoking gateways {sorted(gateways)} would leave no gateway")
    return msgspec.structs.replace(topology, gateways=tuple(records))


def find_node_record(topology: Topology, name: str) -> NodeRecord | None:
    """Return the record of `name`, or None for the gateway that would be added next."""
    try:
        role, index = parse_node_name(name)
    except ValueError as error:
        raise InputError(str(error)) from error
    records = topology.clouds if role == "cloud" else topology.gateways
    if index < len(records):
        return records[index]
    if role == "gateway" and index == len(records) < commands.MAX_GATEWAY_COUNT:
        return None
    raise InputError(f"node {name!r} does not exist; the last {role} node is {role}-{len(records) - 1}")


def enroll_node(topology: Topology, anchor: TrustAnchor, command: commands.EnrollNode) -> Topology:
    previous = find_node_record(topology, command.node)
    expected_generation = 0 if previous is None else previous.generation + 1
    # A gateway skips the generations that a restore has discarded. A cloud node's follow the key set's.
    may_skip = previous is not None and command.node.startswith("gateway-")
    if command.generation < expected_generation or (
        command.generation > expected_generation and not may_skip
    ):
        raise InputError(
            f"{command.node}: generation is {command.generation}, expected {expected_generation}"
        )
    for address in (command.address, command.client_address):
        if split_address(address)[1] == 0:
            raise InputError(f"{command.node}: address {address!r} has port 0, which no node can dial")
    for other in (*topology.clouds, *topology.gateways):
        if other is not previous and other.is_enrolled and other.address == command.address:
            raise InputError(f"{command.node}: address {command.address!r} belongs to another node")
    role, index = parse_node_name(command.node)
    records = list(topology.clouds if role == "cloud" else topology.gateways)
    records[index : index + 1] = [
        NodeRecord(command.address, command.client_address, command.generation, public_key=command.public_key)
    ]
    if role == "gateway":
        return msgspec.structs.replace(topology, gateways=tuple(records))
    key_set = _validate_key_set(topology.key_set, command.key_set, anchor, index)
    return msgspec.structs.replace(topology, clouds=tuple(records), key_set=key_set)


def adopt_cloud_registry(topology: Topology, anchor: TrustAnchor, clouds: CloudRegistry | None) -> Topology:
    if clouds is None or clouds.key_set.generation <= topology.key_set.generation:
        return topology
    if not clouds.is_valid(anchor):
        raise InputError("clouds.key_set is not signed by this cluster's root key")
    records = tuple(
        NodeRecord(node.address, node.client_address, node.generation, public_key=public_key)
        for node, public_key in zip(clouds.nodes, clouds.key_set.public_keys, strict=True)
    )
    return msgspec.structs.replace(topology, clouds=records, key_set=clouds.key_set)


def _validate_key_set(current: KeySet, offered: KeySet | None, anchor: TrustAnchor, index: int) -> KeySet:
    if offered is None or not is_key_set_valid(anchor, offered):
        raise InputError("key_set is missing, or not signed by this cluster's root key")
    changed = [
        node for node in range(CLOUD_NODE_COUNT) if offered.public_keys[node] != current.public_keys[node]
    ]
    if offered.generation != current.generation + 1 or changed != [index]:
        raise InputError(
            f"key_set has generation {offered.generation} and changes the keys {changed}; "
            f"expected generation {current.generation + 1} and key {index} alone"
        )
    return offered
