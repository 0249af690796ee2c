"""Seals the gateways' pair keys and the cloud's report keys with the authority's fleet secret."""

import msgspec
import numpy as np

from maskvote.cloud.api.client import ApiClient, Request
from maskvote.cloud.api.registry_view import Registry
from maskvote.cloud.api.sensor_lookup import fetch_sensor_rows
from maskvote.protocol.keys import Identity, parse_node_name
from maskvote.protocol.sealed_keys import CLOUD_RECIPIENT, KEY_GENERATION_COUNT, SealedKeys, seal_keys
from maskvote.provisioning.authority import Authority

UPLOAD_KEY_COUNT = 500_000  # 16 MB of JSON


def _fetch_secret_ids(client: ApiClient, registry: Registry, requests: list[SealedKeys]) -> dict[int, str]:
    """Return the result of `select_secret_ids`, for the requested keys only."""
    if registry.first_named_index is None:
        return {}
    indexes = np.concatenate([request.get_key_ids() for request in requests]) // KEY_GENERATION_COUNT
    named = np.unique(indexes[indexes >= registry.first_named_index]).tolist()
    return {row.sensor_index: row.name for row in fetch_sensor_rows(client, indexes=named)}


def seal_gateway_keys(authority: Authority, client: ApiClient, identity: Identity) -> SealedKeys:
    """Return every key that the gateway needs, for its new generation."""
    gateway = parse_node_name(identity.name)[1]
    required = client.get_view("pair-keys", list[SealedKeys], {"gateway": gateway})
    request = SealedKeys(gateway, identity.generation, required[0].key_ids if required else b"")
    secret_ids = _fetch_secret_ids(client, client.get_view("registry", Registry), [request])
    return seal_keys(authority.fleet_secret, request, identity.public_key, secret_ids)


def upload_missing_keys(authority: Authority, client: ApiClient) -> None:
    """Commit the keys that any node lacks, also those that an interrupted command has left missing."""
    requests = client.get_view("pair-keys", list[SealedKeys])
    if not requests:
        return
    registry = client.get_view("registry", Registry)
    topology, secret_ids = registry.topology, _fetch_secret_ids(client, registry, requests)
    while requests:
        additions, key_count = [], 0
        while requests and key_count < UPLOAD_KEY_COUNT:
            request = requests.pop()
            if request.gateway == CLOUD_RECIPIENT:
                public_key = b"".join(topology.key_set.public_keys)
            else:  # A gateway that was replaced after a restored backup also lacks its sealed wrapping key.
                record = topology.gateways[request.gateway]
                public_key = record.public_key if record.generation == request.generation else b""
            additions.append(seal_keys(authority.fleet_secret, request, public_key, secret_ids))
            key_count += len(additions[-1].get_key_ids())
        client.send_request(Request("POST", "/v1/pair-keys", body=msgspec.json.encode(additions)))
