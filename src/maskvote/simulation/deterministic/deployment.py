"""The keys, genesis and configuration of a small cluster. They are public test values, fixed for speed."""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.cloud.state.operators import OPERATIONS_PART, Operations, RadioBudget
from maskvote.cloud.state.pair_keys import PAIR_KEYS_PART, list_key_requests
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART, ReportKeyTable, build_report_key_request
from maskvote.cloud.state.version_change import build_genesis_content
from maskvote.consensus.genesis import create_genesis
from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.settings import TINY_NETWORK, create_settings
from maskvote.protocol.config import CloudConfig, GatewayConfig
from maskvote.protocol.keys import (
    CLOUD_NODE_COUNT,
    Identity,
    KeySet,
    TrustAnchor,
    get_cloud_name,
    get_gateway_name,
    sign_key_set,
)
from maskvote.protocol.registry import ClusterParameters, NodeRecord, Topology, create_fleet
from maskvote.protocol.sealed_keys import SealedKeys, seal_keys
from maskvote.provisioning.cluster import FIRST_OPERATOR, create_ring_districts
from maskvote.sensor.config import Enrollment, create_enrollment
from maskvote.simulation.deterministic.machine import START_TIME_S
from maskvote.training.cohort import NO_LEAK_STRATUM
from maskvote.training.plan_radio import RadioSettings

CLUSTER_ID = b"deterministic-01"
FLEET_SECRET = hashlib.sha256(b"fleet secret").digest()
CLOUD_NAMES = tuple(get_cloud_name(index) for index in range(CLOUD_NODE_COUNT))
LINK_TIMEOUT_S = 3.0
MAX_DATAGRAM_BYTES = 128
TRUSTED_CLIP_COUNT = 16
ROUND_COUNT = 1000


@cache
def derive_key(name: str, generation: int = 0) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(hashlib.sha256(f"{name} {generation}".encode()).digest())


ANCHOR = TrustAnchor(CLUSTER_ID, derive_key("root").public_key().public_bytes_raw())
_CLOUD_ADDRESSES = ("cloud-0:1", "cloud-1:1", "cloud-2:1")
CLOUD_CONFIG = CloudConfig(
    format=1,
    cluster_id=CLUSTER_ID.hex(),
    bind_address="simulated:1",
    cloud_addresses=_CLOUD_ADDRESSES,
    api_bind_address="simulated:2",
    report_timeout_s=0.8,
)
GATEWAY_CONFIG = GatewayConfig(
    format=1,
    cluster_id=CLUSTER_ID.hex(),
    bind_address="simulated:1",
    cloud_addresses=_CLOUD_ADDRESSES,
    radio_bind_address="simulated:2",
    replication_timeout_s=0.2,
    partner_timeout_s=1.0,
)


def create_key_set(cloud_generations: tuple[int, ...]) -> KeySet:
    first, second, third = (
        derive_key(name, generation).public_key().public_bytes_raw()
        for name, generation in zip(CLOUD_NAMES, cloud_generations, strict=True)
    )
    return sign_key_set(derive_key("root"), CLUSTER_ID, sum(cloud_generations), (first, second, third))


def create_identity(name: str, generation: int) -> Identity:
    return Identity(name, generation, derive_key(name, generation).public_key().public_bytes_raw())


def seal_gateway_keys(request: SealedKeys, secret_ids: Mapping[int, str] = {}) -> SealedKeys:
    identity = create_identity(get_gateway_name(request.gateway), request.generation)
    return seal_keys(FLEET_SECRET, request, identity.public_key, secret_ids)


def seal_report_keys(request: SealedKeys, key_set: KeySet, secret_ids: Mapping[int, str] = {}) -> SealedKeys:
    return seal_keys(FLEET_SECRET, request, b"".join(key_set.public_keys), secret_ids)


def create_node_record(name: str) -> NodeRecord:
    return NodeRecord(f"{name}:1", f"{name}:2")


def get_sensor_name(index: int) -> str:
    return f"sensor-{index}"


@dataclass(frozen=True)
class Deployment:
    gateway_count: int
    sensor_districts: tuple[int, ...]
    genesis: bytes
    enrollment: Enrollment


@cache
def create_deployment(
    gateway_count: int,
    sensor_districts: tuple[int, ...],
    round_period_s: float,
    review_step: int = 0,
    radio: RadioSettings | None = None,
) -> Deployment:
    """District d has primary gateway d and the next gateway as its standby.

    With a positive `review_step`, sensor 0 has an imported label, and review rounds start at that step.
    """
    labels = np.arange(TRUSTED_CLIP_COUNT) % 2 == 0
    features = np.random.default_rng(0).normal(size=(TRUSTED_CLIP_COUNT, FEATURE_COUNT)) + labels[:, None]
    trusted = LabelledClips(features.astype(np.float32), labels)
    review_count = ROUND_COUNT - review_step if review_step else 0
    settings = create_settings(
        trusted, 0, ROUND_COUNT, stops_on_convergence=False, review_round_count=review_count, **TINY_NETWORK
    )
    parameters = ClusterParameters(settings, round_period_s, radio=radio)
    topology = Topology(
        tuple(map(create_node_record, CLOUD_NAMES)),
        tuple(create_node_record(get_gateway_name(index)) for index in range(gateway_count)),
        create_ring_districts([f"district-{index}" for index in range(gateway_count)]),
        create_key_set((0, 0, 0)),
    )
    fleet = create_fleet(np.array(sensor_districts), bytes([NO_LEAK_STRATUM]) if review_step else b"")
    names = [get_sensor_name(index) for index in range(fleet.sensor_count)]
    record, parts, version = build_genesis_content(parameters, trusted, topology, fleet, names, START_TIME_S)
    sealed_keys = map(seal_gateway_keys, list_key_requests(topology, [fleet]))
    parts[PAIR_KEYS_PART] = msgspec.msgpack.encode(dict(enumerate(sealed_keys)))
    report_keys = seal_report_keys(build_report_key_request(fleet), topology.key_set)
    parts[REPORT_KEYS_PART] = msgspec.msgpack.encode(ReportKeyTable(report_keys))
    operations = Operations({FIRST_OPERATOR.name: FIRST_OPERATOR}, {}, RadioBudget(1e9))
    parts[OPERATIONS_PART] = msgspec.msgpack.encode(operations)
    return Deployment(
        gateway_count,
        sensor_districts,
        create_genesis(derive_key("root"), CLUSTER_ID, record, parts),
        create_enrollment(ANCHOR, topology.key_set, parameters, version, trusted),
    )
