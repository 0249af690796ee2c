"""Creation of a new cluster: the authority, the signed genesis entry and one bundle per node."""

import operator
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from maskvote.aggregation.rounds import LearningState
from maskvote.atomic_files import PRIVATE_DIRECTORY_MODE
from maskvote.cloud.field.tables import POLICY_PART, AlarmPolicy
from maskvote.cloud.state.commands import SiteColumns
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations, Operator, RadioBudget
from maskvote.cloud.state.pair_keys import PAIR_KEYS_PART, list_key_requests
from maskvote.cloud.state.release_policy import RELEASE_POLICY_PART, ReleasePolicy
from maskvote.cloud.state.release_state import INITIAL_RELEASE_PART
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART, ReportKeyTable, build_report_key_request
from maskvote.cloud.state.sites import SiteTable
from maskvote.cloud.state.trusted_clips import RETIRED_PART
from maskvote.cloud.state.version_change import build_genesis_content
from maskvote.consensus.genesis import create_genesis
from maskvote.field.night_calendar import DEFAULT_TIME_ZONE
from maskvote.model.clips import LabelledClips
from maskvote.protocol.keys import Identity, TrustAnchor, get_cloud_name, get_gateway_name, sign_key_set
from maskvote.protocol.registry import ClusterParameters, District, NodeRecord, Topology, create_fleet
from maskvote.protocol.releases import Release
from maskvote.protocol.sealed_keys import seal_keys
from maskvote.protocol.versions import Version
from maskvote.provisioning.addresses import NodeAddresses as NodeAddresses
from maskvote.provisioning.authority import create_authority
from maskvote.provisioning.bundles import (
    NODE_CONFIG_FILE_NAME,
    OPERATOR_CONFIG_FILE_NAME,
    get_addresses_file,
    write_node_bundle,
    write_operator_bundle,
)
from maskvote.provisioning.files import write_private_file
from maskvote.runtime.process_pool import map_in_processes

MIN_SENSORS_PER_PROCESS = 50_000
FIRST_OPERATOR = Operator("admin", "administrator")


@dataclass(frozen=True, kw_only=True)
class ClusterPlan:
    """`sensor_districts` is int[N]. The overrides are extra keys for each role's configuration file."""

    parameters: ClusterParameters
    trusted: LabelledClips
    sensor_districts: NDArray[np.integer]
    sensor_names: Sequence[str]
    strata: bytes = b""  # as in Fleet
    revoked: bytes = b""  # as in Fleet, or empty
    sites: SiteColumns | None = None
    districts: Sequence[District]
    clouds: Sequence[NodeAddresses]
    gateways: Sequence[NodeAddresses]
    start_time_s: float
    initial_state: LearningState | None = None  # None pretrains on `trusted`.
    initial_release: Release | None = None
    retired_fingerprints: bytes = b""  # of an adopted model's training clips that `trusted` lacks
    time_zone: str = DEFAULT_TIME_ZONE
    release_policy: ReleasePolicy = field(default_factory=ReleasePolicy)
    cloud_overrides: Mapping[str, Any] = field(default_factory=dict)
    gateway_overrides: Mapping[str, Any] = field(default_factory=dict)
    radio_budget: RadioBudget = field(default_factory=RadioBudget)


@dataclass(frozen=True)
class ProvisionedCluster:
    directory: Path
    anchor: TrustAnchor
    fleet_secret: bytes = field(repr=False)
    topology: Topology
    genesis_version: Version

    @property
    def cloud_config_files(self) -> list[Path]:
        return [self._get_config_file(get_cloud_name(index)) for index in range(len(self.topology.clouds))]

    @property
    def gateway_config_files(self) -> list[Path]:
        return [
            self._get_config_file(get_gateway_name(index)) for index in range(len(self.topology.gateways))
        ]

    @property
    def operator_config_file(self) -> Path:
        return self.directory / "operators" / FIRST_OPERATOR.name / OPERATOR_CONFIG_FILE_NAME

    def _get_config_file(self, name: str) -> Path:
        return self.directory / "nodes" / name / NODE_CONFIG_FILE_NAME


def create_ring_districts(names: Sequence[str]) -> tuple[District, ...]:
    """Give district d the primary gateway d, and the next gateway as its standby."""
    count = len(names)
    return tuple(
        District(name, index, (index + 1) % count if count > 1 else None) for index, name in enumerate(names)
    )


def provision_cluster(plan: ClusterPlan, output_directory: Path) -> ProvisionedCluster:
    """Write authority/, nodes/NAME/ and operators/admin/ into `output_directory`, with fresh random keys."""
    output_directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
    authority = create_authority(
        output_directory / "authority", dict(plan.cloud_overrides), dict(plan.gateway_overrides)
    )
    anchor = authority.anchor
    cloud_keys = [Ed25519PrivateKey.generate() for _ in plan.clouds]
    first, second, third = (key.public_key().public_bytes_raw() for key in cloud_keys)
    topology = Topology(
        clouds=tuple(NodeRecord(node.address, node.client_address) for node in plan.clouds),
        gateways=tuple(NodeRecord(node.address, node.client_address) for node in plan.gateways),
        districts=tuple(plan.districts),
        key_set=sign_key_set(authority.root_key, anchor.cluster_id, 0, (first, second, third)),
    )
    fleet = create_fleet(plan.sensor_districts, plan.strata)
    fleet = msgspec.structs.replace(fleet, revoked=plan.revoked or fleet.revoked)
    record, parts, version = build_genesis_content(
        plan.parameters,
        plan.trusted,
        topology,
        fleet,
        list(plan.sensor_names),
        plan.start_time_s,
        plan.initial_state,
    )
    operations = msgspec.msgpack.encode(
        Operations({FIRST_OPERATOR.name: FIRST_OPERATOR}, {}, plan.radio_budget)
    )
    gateway_keys = [Ed25519PrivateKey.generate() for _ in plan.gateways]
    public_keys = [key.public_key().public_bytes_raw() for key in gateway_keys]
    jobs = [
        partial(seal_keys, authority.fleet_secret, request, public_key)
        for request, public_key in zip(list_key_requests(topology, [fleet]), public_keys, strict=True)
    ]
    cloud_public_keys = b"".join(topology.key_set.public_keys)
    jobs.insert(
        0, partial(seal_keys, authority.fleet_secret, build_report_key_request(fleet), cloud_public_keys)
    )
    report_keys, *sealed_keys = map_in_processes(
        operator.call, jobs, fleet.sensor_count // MIN_SENSORS_PER_PROCESS
    )
    parts[PAIR_KEYS_PART] = msgspec.msgpack.encode(dict(enumerate(sealed_keys)))
    parts[REPORT_KEYS_PART] = msgspec.msgpack.encode(ReportKeyTable(report_keys))
    parts[POLICY_PART] = msgspec.msgpack.encode(AlarmPolicy(time_zone=plan.time_zone))
    parts[RELEASE_POLICY_PART] = msgspec.msgpack.encode(plan.release_policy)
    parts[RETIRED_PART] = plan.retired_fingerprints
    if plan.sites is not None:
        parts |= SiteTable().build_parts(np.arange(fleet.sensor_count), plan.sites)
    if plan.initial_release is not None:
        parts[INITIAL_RELEASE_PART] = msgspec.msgpack.encode(plan.initial_release)
    genesis = create_genesis(
        authority.root_key, anchor.cluster_id, record, {**parts, OPERATIONS_PART: operations}
    )
    write_private_file(authority.genesis_file, genesis)
    cloud_addresses = [node.address for node in plan.clouds]
    names = [*map(get_cloud_name, range(len(cloud_keys))), *map(get_gateway_name, range(len(gateway_keys)))]
    get_addresses_file(authority, names[0]).parent.mkdir()
    for name, key, addresses in zip(
        names, cloud_keys + gateway_keys, [*plan.clouds, *plan.gateways], strict=True
    ):
        get_addresses_file(authority, name).write_bytes(msgspec.json.encode(addresses))
        directory = output_directory / "nodes" / name
        write_node_bundle(authority, Identity(name, 0), key, addresses, cloud_addresses, directory)
    cluster = ProvisionedCluster(output_directory, anchor, authority.fleet_secret, topology, version)
    api_addresses = [node.client_address for node in plan.clouds]
    operator_directory = cluster.operator_config_file.parent
    write_operator_bundle(authority, FIRST_OPERATOR.build_identity(), api_addresses, operator_directory)
    return cluster
