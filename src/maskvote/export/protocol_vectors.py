"""Test vectors of the sensor link: the production client talks to the production server with fixed keys."""

import hashlib
from collections import Counter
from collections.abc import Callable
from itertools import count
from types import SimpleNamespace
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.gateway.sensor_service import SensorService
from maskvote.model.model_file import Model
from maskvote.protocol import coap, keys, oscore, versions
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.sensor.client import GatewayClient, Progress
from maskvote.training.cohort import is_invited

SENSOR_INDEX, GATEWAY_INDEX, EPOCH = 300, 2, 1
_DEADLINE_S, _ROUND_PERIOD_S, _REMAINING_S = 1_800_000_000, 600.0, 450.0
_DATAGRAM_LIMITS_BYTES = (1024, 96)


def _derive_bytes(label: str, size_bytes: int = 32) -> bytes:
    """Return public, fixed bytes that stand in for a secret or for randomness."""
    return hashlib.shake_128(f"maskvote test vector {label}".encode()).digest(size_bytes)


def _create_byte_source(label: str) -> Callable[[int], bytes]:
    counter = count()
    return lambda size_bytes: _derive_bytes(f"{label} {next(counter)}", size_bytes)


def _certify_version(model: Model) -> tuple[keys.TrustAnchor, versions.CertifiedVersion]:
    root_key, *cloud_keys = (
        Ed25519PrivateKey.from_private_bytes(_derive_bytes(f"key {i}")) for i in range(4)
    )
    cluster_id = _derive_bytes("cluster", keys.CLUSTER_ID_SIZE_BYTES)
    first, second, third = (key.public_key().public_bytes_raw() for key in cloud_keys)
    key_set = keys.sign_key_set(root_key, cluster_id, 1, (first, second, third))
    version = versions.Version(max(1, model.version), EPOCH, _DEADLINE_S, model.publication, True, True)
    content = versions.get_signed_content(cluster_id, version)
    certificate = versions.Certificate(1, (0, 2), (cloud_keys[0].sign(content), cloud_keys[2].sign(content)))
    anchor = keys.TrustAnchor(cluster_id, root_key.public_key().public_bytes_raw())
    return anchor, versions.CertifiedVersion(version, certificate, key_set)


def _create_gateway_state(model: Model, certified: versions.CertifiedVersion, pair_key: bytes) -> Any:
    """Return what SensorService reads of a gateway: one that serves `certified` and saves every vote."""
    host = SimpleNamespace(
        counters=Counter(),
        get_random_bytes=_create_byte_source("gateway"),
        call_after_sync=lambda callback: callback(),
    )
    return SimpleNamespace(
        host=host,
        generation=0,
        is_serving=True,
        is_stale=False,
        certified=certified,
        vote_size_bytes=model.settings.vote_size_bytes,
        parameters=ClusterParameters(model.settings, _ROUND_PERIOD_S),
        get_pair_key=lambda sensor_index: pair_key,
        get_levels=lambda version_number: None,
        get_encoded_delta=lambda version_number: None,
        get_remaining_s=lambda: _REMAINING_S,
        get_vote_status=lambda sensor_index: None,
        resolve_outcome=lambda sensor_index, round_number: Outcome.COUNTED,
        record_radio_use=lambda sensor_index, size_bytes: None,
        submit_vote=lambda *arguments: arguments[-1](VoteStatus.SAVED),
    )


def _record_session(
    gateway: Any, secret: bytes, vote: messages.Vote, max_datagram_bytes: int
) -> dict[str, Any]:
    replies: list[bytes] = []
    exchanges: list[dict[str, Any]] = []
    service = SensorService(gateway, max_datagram_bytes, lambda data, address: replies.append(data))
    client = GatewayClient(
        SENSOR_INDEX, secret, GATEWAY_INDEX, 0, max_datagram_bytes, _create_byte_source("sensor")
    )

    def decrypt_datagram(data: bytes, is_reply: bool) -> bytes | None:
        pair_key = gateway.get_pair_key(SENSOR_INDEX)
        context = messages.derive_context(pair_key, client.id_context, SENSOR_INDEX, is_sensor=is_reply)
        partial_iv = oscore.encode_integer(client.sequence_number)
        return context.decrypt(partial_iv, coap.decode_datagram(data).message.payload)

    def run_operation(name: str) -> object:
        result: object = Progress.CONTINUE
        while result is Progress.CONTINUE:
            request = client.build_datagram()
            service.handle_datagram(request, None)
            exchanges.append({"operation": "hello", "request": request, "reply": replies[-1]})
            if client.has_session:
                exchanges[-1]["operation"] = name
                exchanges[-1]["request_plaintext"] = decrypt_datagram(request, is_reply=False)
                exchanges[-1]["reply_plaintext"] = decrypt_datagram(replies[-1], is_reply=True)
            result = client.handle_datagram(replies[-1])
        return result

    fetch_request = messages.FetchRequest(held_version=0)
    client.start_fetch(fetch_request)
    fetch_reply = run_operation("fetch")
    client.start_vote(vote)
    vote_status = run_operation("vote")
    if vote_status is not VoteStatus.SAVED:
        raise RuntimeError(f"the recorded vote has status {vote_status}, expected {VoteStatus.SAVED}")
    return {
        "max_datagram_bytes": max_datagram_bytes,
        "id_context": client.id_context,
        "fetch_request": fetch_request,
        "fetch_reply": fetch_reply,
        "exchanges": exchanges,
    }


def build_protocol_vectors(model: Model) -> dict[str, Any]:
    """Return keys, a certified version, and whole sessions without and with block transfer."""
    anchor, certified = _certify_version(model)
    secret = _derive_bytes("sensor secret")
    pair_key = keys.derive_pair_key(secret, GATEWAY_INDEX, 0)
    version, version_hash = certified.version, versions.compute_version_hash(certified.version)
    payload = _derive_bytes("vote", model.settings.vote_size_bytes)
    vote = messages.Vote(version.number + 1, version_hash[: messages.HASH_PREFIX_SIZE_BYTES], EPOCH, payload)
    return {
        "sensor_index": SENSOR_INDEX,
        "gateway_index": GATEWAY_INDEX,
        "gateway_generation": 0,
        "sensor_secret": secret,
        "pair_key": pair_key,
        "anchor": anchor,
        "certified_version": certified,
        "version_hash": version_hash,
        "signed_content": versions.get_signed_content(anchor.cluster_id, version),
        "vote": vote,
        "varints": [
            {"value": value, "encoded": messages.encode_varint(value)}
            for value in (0, 127, 128, 300, 2**32 - 1)
        ],
        "cohort": {
            "seed": 1,
            "share": 0.25,
            "draw": 5,
            "invited_indexes_below_64": [index for index in range(64) if is_invited(1, 0.25, 5, index)],
        },
        "sessions": [
            _record_session(_create_gateway_state(model, certified, pair_key), secret, vote, limit_bytes)
            for limit_bytes in _DATAGRAM_LIMITS_BYTES
        ],
    }
