"""Bundles: the directory that one node or operator needs, with its configuration, key and certificates."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.protocol.keys import Identity, parse_node_name
from maskvote.provisioning.addresses import NodeAddresses
from maskvote.provisioning.authority import Authority, write_credentials
from maskvote.provisioning.files import create_private_directory, encode_toml, write_private_file
from maskvote.runtime.credentials import read_file

NODE_CONFIG_FILE_NAME = "node.toml"
OPERATOR_CONFIG_FILE_NAME = "operator.toml"


def write_node_bundle(
    authority: Authority,
    identity: Identity,
    key: Ed25519PrivateKey,
    addresses: NodeAddresses,
    cloud_addresses: Sequence[str],
    directory: Path,
) -> Path:
    """Write the bundle of a cloud node or gateway, and return its configuration file."""
    create_private_directory(directory)
    write_credentials(authority, identity, key, directory, "node")
    if parse_node_name(identity.name)[0] == "cloud":
        write_private_file(directory / "genesis.bin", read_file(authority.genesis_file))
    config = encode_node_config(authority, identity.name, addresses, cloud_addresses)
    write_private_file(directory / NODE_CONFIG_FILE_NAME, config)
    return directory / NODE_CONFIG_FILE_NAME


def encode_node_config(
    authority: Authority, name: str, addresses: NodeAddresses, cloud_addresses: Sequence[str]
) -> bytes:
    is_cloud = parse_node_name(name)[0] == "cloud"
    client_key = "api_bind_address" if is_cloud else "radio_bind_address"
    table = {
        "format": 1,
        "cluster_id": authority.config.cluster_id,
        "bind_address": addresses.bind_address or addresses.address,
        client_key: addresses.client_bind_address or addresses.client_address,
        "metrics_bind_address": addresses.metrics_bind_address,
        "cloud_addresses": list(cloud_addresses),
        **(authority.config.cloud if is_cloud else authority.config.gateway),
    }
    return encode_toml(table)


def read_issued_addresses(authority: Authority, name: str) -> NodeAddresses | None:
    """Return the addresses in the node's latest bundle; the registry does not know its bind addresses."""
    try:
        return msgspec.json.decode(get_addresses_file(authority, name).read_bytes(), type=NodeAddresses)
    except (OSError, msgspec.DecodeError):
        return None


def get_addresses_file(authority: Authority, name: str) -> Path:
    return authority.directory / "addresses" / f"{name}.json"


def write_operator_bundle(
    authority: Authority, identity: Identity, api_addresses: Sequence[str], directory: Path
) -> Path:
    """Write an operator's credential, and return its configuration file."""
    create_private_directory(directory)
    write_credentials(authority, identity, Ed25519PrivateKey.generate(), directory, "operator")
    config = encode_toml({"format": 1, "api_addresses": list(api_addresses)})
    write_private_file(directory / OPERATOR_CONFIG_FILE_NAME, config)
    return directory / OPERATOR_CONFIG_FILE_NAME
