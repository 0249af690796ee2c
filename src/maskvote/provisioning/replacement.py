"""Issues the bundle of a new or replaced node, and the command that enrolls it."""

import dataclasses
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.atomic_files import create_synced_directory, write_file
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.commands.nodes import find_node_record
from maskvote.cloud.state.commands import EnrollNode
from maskvote.errors import InputError
from maskvote.protocol.config import split_address
from maskvote.protocol.keys import Identity, KeySet, get_gateway_name, parse_node_name, sign_key_set
from maskvote.protocol.registry import NodeRecord, Topology
from maskvote.provisioning import bundles
from maskvote.provisioning.addresses import NodeAddresses, find_address_problem
from maskvote.provisioning.authority import Authority
from maskvote.provisioning.issuance import (
    IssuedBundle,
    add_command_id,
    confirm_bundle,
    create_bundle,
    find_bundle,
)
from maskvote.provisioning.pair_keys import seal_gateway_keys

CERTIFICATE_FILE_NAME = "node.crt"


def resolve_addresses(
    authority: Authority, name: str, record: NodeRecord | None, options: Sequence[str | None]
) -> NodeAddresses:
    """Apply `options`, one per field. An earlier bind address stays unless its address has changed."""
    fields = zip(dataclasses.fields(NodeAddresses), options, strict=True)
    given = {field.name: value for field, value in fields if value is not None}
    for key, value in given.items():
        if problem := find_address_problem(value, is_advertised="bind" not in key):
            raise InputError(f"--{key.replace('_', '-')} {value!r} {problem}")
    if record is None:
        return NodeAddresses(**given)
    addresses = dataclasses.replace(NodeAddresses(record.address, record.client_address), **given)
    if (issued := bundles.read_issued_addresses(authority, name)) is None:
        return addresses
    is_backhaul_same = issued.address == addresses.address
    is_client_same = issued.client_address == addresses.client_address
    is_same_port = _has_same_port(issued.address, addresses.address)
    is_same_client_port = _has_same_port(issued.client_address, addresses.client_address)
    # A wildcard also suits another machine.
    for key, is_unchanged, suits_wildcard in (
        ("bind_address", is_backhaul_same, is_same_port),
        ("client_bind_address", is_client_same, is_same_client_port),
        ("metrics_bind_address", is_backhaul_same or is_client_same, True),
    ):
        if key in given or (value := getattr(issued, key)) is None:
            continue
        if is_unchanged or (suits_wildcard and value.startswith(("0.0.0.0:", "[::]:"))):
            given[key] = value
        else:
            option = f"--{key.replace('_', '-')}"
            print(f"Note: {name} has moved, so its {option} {value} is dropped.", file=sys.stderr)
    return dataclasses.replace(addresses, **given)


def _has_same_port(first: str, second: str) -> bool:
    return split_address(first)[1] == split_address(second)[1]


def issue_node(
    authority: Authority,
    topology: Topology,
    name: str | None,
    options: Sequence[str | None],
    directory: Path | None,
    command_id: str | None,
) -> tuple[IssuedBundle, NodeAddresses]:
    """Write the bundle of `name`, or of a new gateway if it is None, unless an earlier attempt has."""
    if name is not None and find_node_record(topology, name) is None:
        raise InputError(f"node {name!r} does not exist; `maskvote nodes add` adds a gateway")
    node = name or get_gateway_name(len(topology.gateways))
    record = find_node_record(topology, node)
    parent = authority.directory.parent / "nodes"
    files = sorted(parent.glob(f"{name or 'gateway-*'}.*/{CERTIFICATE_FILE_NAME}"))
    earlier = [found for file in files if (found := find_bundle(authority, file)) is not None]
    identity = Identity(node, 0 if record is None else _select_generation(node, record, earlier))
    if directory is None:
        added_address = options[0] if name is None else None
        repeated = (
            found.directory for found in earlier if _is_repeated(topology, found, added_address, command_id)
        )
        directory = next(repeated, parent / f"{node}.{identity.generation}")
    if (bundle := find_bundle(authority, directory / CERTIFICATE_FILE_NAME)) is not None:
        node, is_added_gateway = bundle.identity.name, name is None and bundle.identity.generation == 0
        if node != name and not is_added_gateway:
            raise InputError(f"{directory}: the output directory holds the bundle of another node, {node}")
        if name is not None and command_id not in bundle.command_ids:
            _require_unused_key(bundle, identity.generation)
        bundle = add_command_id(bundle, command_id)
    addresses = resolve_addresses(authority, node, find_node_record(topology, node), options)
    if (
        name is None
        and bundle
        and not bundle.identity.is_provisional
        and command_id not in bundle.command_ids
    ):
        issued = bundles.read_issued_addresses(authority, node)
        if issued is None or (issued.address, issued.client_address) != tuple(options[:2]):
            raise InputError(
                f"{directory}: the output directory holds an earlier {node}, with other addresses; "
                "pass those, or an empty --output-directory"
            )
    cloud_addresses, (role, index) = [cloud.address for cloud in topology.clouds], parse_node_name(node)
    if role == "cloud":
        cloud_addresses[index] = addresses.address

    def write_bundle(provisional: Identity, staged: Path) -> None:
        key = Ed25519PrivateKey.generate()
        bundles.write_node_bundle(authority, provisional, key, addresses, cloud_addresses, staged)

    if bundle is None:
        bundle = create_bundle(
            authority, identity, directory / CERTIFICATE_FILE_NAME, command_id, write_bundle
        )
    elif bundle.identity.is_provisional and not topology.is_authorized(bundle.identity):
        config = bundles.encode_node_config(authority, node, addresses, cloud_addresses)
        write_file(directory / bundles.NODE_CONFIG_FILE_NAME, config)  # This attempt's addresses may differ.
    return bundle, addresses


def build_enrollment(
    authority: Authority, client: ApiClient, topology: Topology, identity: Identity, addresses: NodeAddresses
) -> EnrollNode:
    role, index = parse_node_name(identity.name)
    return EnrollNode(
        identity.name,
        identity.generation,
        addresses.address,
        addresses.client_address,
        _replace_key(authority, topology.key_set, index, identity.public_key) if role == "cloud" else None,
        identity.public_key,
        msgspec.msgpack.encode(seal_gateway_keys(authority, client, identity)) if role == "gateway" else b"",
    )


def confirm_node(authority: Authority, bundle: IssuedBundle, addresses: NodeAddresses) -> None:
    """Call this only once the enrollment is committed."""
    if bundle.identity.is_provisional:
        confirm_bundle(authority, bundle)
        addresses_file = bundles.get_addresses_file(authority, bundle.identity.name)
        try:
            create_synced_directory(addresses_file.parent)
            write_file(addresses_file, msgspec.json.encode(addresses))
        except (InputError, OSError) as error:  # The command has committed, so this is no refusal.
            print(f"Warning: the next bundle will not default to these addresses: {error}", file=sys.stderr)


def _select_generation(name: str, record: NodeRecord, earlier: Sequence[IssuedBundle]) -> int:
    """A restored log may lack a gateway's last replacements, and its pair keys derive from the generation."""
    generations = [
        bundle.identity.generation
        for bundle in earlier
        if bundle.identity.name == name and name.startswith("gateway-") and not bundle.identity.is_provisional
    ]
    return max([record.generation, *generations]) + 1


def _require_unused_key(bundle: IssuedBundle, next_generation: int) -> None:
    """A key that was ever enrolled may be the one that the operator wants refused."""
    if not bundle.identity.is_provisional or bundle.identity.generation < next_generation:
        raise InputError(
            f"{bundle.directory}: the output directory holds generation {bundle.identity.generation} of "
            f"{bundle.identity.name}, from an earlier command; pass an empty --output-directory for a new "
            f"key, or --command-id {bundle.command_id} to repeat that command"
        )


def _is_repeated(
    topology: Topology, bundle: IssuedBundle, added_address: str | None, command_id: str | None
) -> bool:
    """Whether the bundle has this command's ID, or is of a `nodes add` that committed but got no reply.

    A `nodes replace` without an ID is never taken for a repetition, since it must refuse the enrolled key.
    """
    if command_id is not None:
        return command_id in bundle.command_ids
    if not (bundle.identity.is_provisional and topology.is_authorized(bundle.identity)):
        return False
    record = find_node_record(topology, bundle.identity.name)
    return record is not None and (record.generation, record.address) == (0, added_address)


def sign_later_keys(
    authority: Authority, topology: Topology, identities: Iterable[Identity]
) -> KeySet | None:
    """Return the key set with the later cloud keys, whose enrollment their certificates confirm."""
    generations, keys = [record.generation for record in topology.clouds], list(topology.key_set.public_keys)
    generation = topology.key_set.generation
    for identity in identities:
        role, index = parse_node_name(identity.name)
        if role == "cloud" and identity.is_enrolled_after(generations[index]):
            generation += identity.generation - generations[index]
            generations[index], keys[index] = identity.generation, identity.public_key
    if generation == topology.key_set.generation:
        return None
    return sign_key_set(
        authority.root_key, authority.anchor.cluster_id, generation, (keys[0], keys[1], keys[2])
    )


def _replace_key(authority: Authority, key_set: KeySet, index: int, public_key: bytes) -> KeySet:
    if key_set.public_keys[index] == public_key:
        return key_set
    keys = list(key_set.public_keys)
    keys[index] = public_key
    cluster_id = authority.anchor.cluster_id
    return sign_key_set(authority.root_key, cluster_id, key_set.generation + 1, (keys[0], keys[1], keys[2]))
