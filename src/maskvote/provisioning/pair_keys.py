"""Seals pair keys with the authority's fleet secret, for the cloud to pass on to the gateways."""

import msgspec

from maskvote.cloud.api.client import ApiClient, Request
from maskvote.cloud.api.registry_view import Registry
from maskvote.protocol.keys import Identity, parse_node_name
from maskvote.protocol.sealed_keys import SealedKeys, seal_keys
from maskvote.provisioning.authority import Authority

UPLOAD_KEY_COUNT = 500_000  # 16 MB of JSON


def seal_gateway_keys(authority: Authority, client: ApiClient, identity: Identity) -> SealedKeys:
    """Return every key that the gateway needs, for its new generation."""
    gateway = parse_node_name(identity.name)[1]
    required = client.get_view("pair-keys", list[SealedKeys], {"gateway": gateway})
    request = SealedKeys(gateway, identity.generation, required[0].key_ids if required else b"")
    return seal_keys(authority.fleet_secret, request, identity.public_key)


def upload_missing_keys(authority: Authority, client: ApiClient) -> None:
    """Commit the keys that any gateway lacks, also those that an interrupted command has left missing."""
    requests = client.get_view("pair-keys", list[SealedKeys])
    gateways = client.get_view("registry", Registry).topology.gateways if requests else ()
    while requests:
        additions, key_count = [], 0
        while requests and key_count < UPLOAD_KEY_COUNT:
            request = requests.pop()
            # A gateway that was replaced after a restored backup also lacks its sealed wrapping key.
            record = gateways[request.gateway]
            public_key = record.public_key if record.generation == request.generation else b""
            additions.append(seal_keys(authority.fleet_secret, request, public_key))
            key_count += len(additions[-1].get_key_ids())
        client.send_request(Request("POST", "/v1/pair-keys", body=msgspec.json.encode(additions)))
