"""What `maskvote init` does: from a fleet file and trusted clips to a directory of bundles."""

import dataclasses
import time
from itertools import compress
from pathlib import Path

import numpy as np

from maskvote.atomic_files import create_directory
from maskvote.cloud.state.operators import RadioBudget
from maskvote.errors import InputError
from maskvote.model.clip_copies import compute_shared_fingerprints, encode_fingerprints
from maskvote.model.clips import LabelledClips
from maskvote.model.model_file import Model, save_model
from maskvote.protocol.keys import CLOUD_NODE_COUNT
from maskvote.protocol.registry import ClusterParameters, District
from maskvote.provisioning.addresses import allocate_local_addresses
from maskvote.provisioning.authority import load_authority
from maskvote.provisioning.cluster import (
    ClusterPlan,
    ProvisionedCluster,
    create_ring_districts,
    provision_cluster,
)
from maskvote.provisioning.fleet_files import FleetFile, read_nodes_file
from maskvote.provisioning.sensor_bundles import ENROLLMENT_FILE_NAME, SensorColumns, write_sensor_bundles
from maskvote.sensor.config import create_enrollment, write_enrollment


def build_districts(fleet: FleetFile) -> tuple[District, ...]:
    """Use the fleet file's gateways, or else one gateway per district with the next as its standby."""
    if not fleet.gateways:
        return create_ring_districts(fleet.list_districts())
    districts = tuple(District(name, *fleet.gateways[name]) for name in fleet.list_districts())
    gateway_count = 1 + max(max(district.get_gateways()) for district in districts)
    if idle := sorted(set(range(gateway_count)).difference(district.primary for district in districts)):
        raise InputError(
            f"{fleet.path}: column 'primary_gateway': gateway {idle[0]} is no district's primary; gateways "
            "are numbered from 0 without gaps, and one without a district would count against the 60% rule"
        )
    return districts


def build_cluster_plan(
    fleet: FleetFile,
    nodes_file: Path | None,
    parameters: ClusterParameters,
    trusted: LabelledClips,
    budget: RadioBudget,
) -> ClusterPlan:
    """Without `nodes_file`, every node gets free ports on this machine's loopback address."""
    districts = build_districts(fleet)
    gateway_count = 1 + max(district.primary for district in districts)
    if nodes_file is None:
        addresses = allocate_local_addresses(CLOUD_NODE_COUNT + gateway_count)
        clouds, gateways = addresses[:CLOUD_NODE_COUNT], addresses[CLOUD_NODE_COUNT:]
    else:
        clouds, gateways = read_nodes_file(nodes_file, gateway_count)
    district_indexes = {district.name: index for index, district in enumerate(districts)}
    return ClusterPlan(
        parameters=parameters,
        trusted=trusted,
        sensor_districts=np.array([district_indexes[name] for name in fleet.districts]),
        sensor_names=fleet.sensors,
        revoked=fleet.revoked,
        sites=fleet.sites,
        districts=districts,
        clouds=clouds,
        gateways=gateways,
        start_time_s=time.time(),
        gateway_overrides={"radio_bits_per_second": budget.bits_per_second},
        radio_budget=budget,
    )


def provision_deployment(plan: ClusterPlan, output_directory: Path) -> ProvisionedCluster:
    """Write the cluster's bundles, every sensor's bundle and version 0's model file: all, or nothing."""
    with create_directory(output_directory, is_private=True) as directory:
        cluster = provision_cluster(plan, directory)
        authority, genesis = load_authority(directory / "authority"), cluster.genesis_version
        enrollment = create_enrollment(
            cluster.anchor, cluster.topology.key_set, plan.parameters, genesis, plan.trusted
        )
        write_enrollment(authority.directory / ENROLLMENT_FILE_NAME, enrollment)
        fingerprints = plan.retired_fingerprints + encode_fingerprints(
            compute_shared_fingerprints(plan.trusted)
        )
        model = Model(plan.parameters.settings, genesis.publication, 0, training_fingerprints=fingerprints)
        save_model(directory / "model.maskvote", model)
        sensor_count = len(plan.sensor_names)
        sensors = SensorColumns(
            plan.sensor_names, range(sensor_count), plan.sensor_districts.tolist(), [0] * sensor_count
        )
        if plan.revoked:
            is_active = [not flag for flag in plan.revoked]
            sensors = SensorColumns._make(list(compress(column, is_active)) for column in sensors)
        write_sensor_bundles(authority, cluster.topology, plan.radio_budget, sensors, directory / "sensors")
    return dataclasses.replace(cluster, directory=output_directory)
