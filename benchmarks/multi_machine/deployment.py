"""Provisions the cluster of a run, and the file that tells every machine about it."""

import math
import os
import time
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np

from maskvote.cloud.state.operators import RadioBudget
from maskvote.model.clips import encode_clips
from maskvote.protocol.registry import ClusterParameters, Topology
from maskvote.provisioning.cluster import ClusterPlan, NodeAddresses, create_ring_districts, provision_cluster
from maskvote.provisioning.sensor_bundles import ENROLLMENT_FILE_NAME
from maskvote.sensor.config import Enrollment, create_enrollment, write_enrollment
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.clip_cache import ClipCache
from maskvote.simulation.fleet_data import FleetSource, OnDemandClips, generate_fleet_data
from maskvote.simulation.scenario import Attack, FleetTable, ModelTable, Scenario, draw_district_sizes
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.simulation.training_setup import create_registry, create_scenario_settings
from maskvote.training.cohort import STRATUM_COUNT, UNCONFIRMED_STRATUM
from maskvote.training.plan import choose_cohort_size
from maskvote.training.plan_radio import RadioSettings
from maskvote.training.round_counts import choose_round_counts

DEPLOYMENT_FILE_NAME = "deployment.bin"
TEMPLATE_DISTRICT_COUNT, TEMPLATES_PER_DISTRICT = 12, 20
TEMPLATE_ROUND_COUNT = 200
SIZE_SPREAD, MAX_DISTRICT_SIZE = 1.8, 7000
FULL_SIZE_ATTACK = Attack(kind="adaptive", share=0.1, placement="random", district_share=0.35)
UNLIMITED_BUDGET = RadioBudget(1e12, 3600.0)  # `configure` would refuse a period of seconds on a real radio.
# Every gateway broadcasts, in windows that suit a period of seconds.
BROADCAST_OVERRIDES = {"broadcast_min_sensor_count": 1, "broadcast_guard_s": 0.2}


@dataclass(frozen=True)
class Deployment:
    """`templates` are the encoded clips of the trained sensors from whose expected votes the clients draw.

    With `has_own_clips`, every honest sensor trains on its own clips, and only attackers use the templates.
    The `attackers` are then placed as in scenarios/full_size.toml.
    """

    enrollment: Enrollment
    fleet_secret: bytes
    topology: Topology
    district_sizes: tuple[int, ...]
    templates: tuple[bytes, ...]
    seed: int = 1
    has_own_clips: bool = False
    attackers: frozenset[int] = frozenset()
    unlabelled_percent: int = 0

    @cached_property
    def sensor_districts(self):
        return np.repeat(np.arange(len(self.district_sizes)), self.district_sizes)

    @property
    def round_period_s(self):
        return self.enrollment.parameters.round_period_s

    @property
    def radio(self):
        """Without a channel limit, the sensors still meter their airtime at the default rate."""
        radio = self.enrollment.parameters.radio or RadioSettings()
        is_unlimited = radio.bits_per_second == UNLIMITED_BUDGET.bits_per_second
        return RadioSettings(poll_interval_s=radio.poll_interval_s) if is_unlimited else radio

    @property
    def cohort_size(self):
        return min(self.enrollment.parameters.cohort_size or math.inf, len(self.sensor_districts))

    def list_nodes(self, host):
        """Return the names of the nodes whose advertised address is on `host`."""
        roles = {"cloud": self.topology.clouds, "gateway": self.topology.gateways}
        return [
            f"{role}-{index}"
            for role, records in roles.items()
            for index, record in enumerate(records)
            if record.address.rpartition(":")[0] == host
        ]


def get_template_index(sensor, district):
    return district % TEMPLATE_DISTRICT_COUNT * TEMPLATES_PER_DISTRICT + sensor % TEMPLATES_PER_DISTRICT


def is_unlabelled(sensor, unlabelled_percent):
    """`sensor` may be an array. The result is independent of `sensor % 100`, which selects the attackers."""
    return (37 * sensor + 61 * (sensor // 100)) % 100 < unlabelled_percent


def get_sensor_name(sensor):
    return f"sensor-{sensor}"


def load_deployment(directory: Path):
    return msgspec.msgpack.decode((directory / DEPLOYMENT_FILE_NAME).read_bytes(), type=Deployment)


def list_bundles(directory: Path, node_name):
    """Return the node's bundle directories by generation."""
    bundles = [directory / "nodes" / node_name]
    while (bundle := directory / "nodes" / f"{node_name}.{len(bundles)}").exists():
        bundles.append(bundle)
    return bundles


def count_gateways(directory: Path):
    """Include those that the operator has added."""
    return sum(path.suffix == "" for path in (directory / "nodes").glob("gateway-*"))


def get_sensor_bundle_directory(directory: Path, change_index):
    """Return where the operator puts the bundles of a move or a reassignment, for the sensors to install."""
    return directory / f"sensor-bundles.{change_index}"


def allocate_addresses(hosts, node_count, first_port):
    """Place the nodes round-robin, so that a district's primary and standby are on different hosts."""
    addresses = []
    for index in range(node_count):
        host, ports = hosts[index % len(hosts)], (first_port + 2 * index, first_port + 2 * index + 1)
        bind_host = host if host.startswith("127.") else "0.0.0.0"
        addresses.append(NodeAddresses(*(f"{name}:{port}" for name in (host, bind_host) for port in ports)))
    return addresses


def generate_template_fleet(seed):
    sizes = (TEMPLATES_PER_DISTRICT,) * TEMPLATE_DISTRICT_COUNT
    return generate_fleet_data(DEFAULT_FAMILY, seed, sizes, worker_count=2)


def generate_training_fleet(seed, district_sizes, has_own_clips):
    if has_own_clips:
        return generate_fleet_data(DEFAULT_FAMILY, seed, district_sizes, worker_count=os.cpu_count())
    return generate_template_fleet(seed)


def open_own_clips(deployment):
    """Return each sensor's training clips, which are generated when they are indexed."""
    return OnDemandClips(
        FleetSource(DEFAULT_FAMILY, deployment.seed, deployment.district_sizes), ClipCache(None)
    )


def create_radio_settings(arguments):
    if (bits_per_second := arguments.radio_bits_per_second) is None and arguments.poll_interval_s is None:
        return None
    return RadioSettings(
        bits_per_second or UNLIMITED_BUDGET.bits_per_second,
        UNLIMITED_BUDGET.seconds_per_hour,
        gateway_duty_cycle=arguments.gateway_duty_cycle if bits_per_second else 1.0,
        broadcast_address=arguments.broadcast_address,
        poll_interval_s=arguments.poll_interval_s,
    )


def provision_run(arguments):
    sizes = draw_district_sizes(
        arguments.seed, arguments.sensors, arguments.gateways, SIZE_SPREAD, MAX_DISTRICT_SIZE
    )
    data = generate_training_fleet(arguments.seed, sizes, arguments.own_clips)
    scenario = Scenario(
        seed=arguments.seed,
        rounds=arguments.rounds or (None if arguments.own_clips else TEMPLATE_ROUND_COUNT),
        fleet=FleetTable(district_sizes=sizes),
        model=ModelTable(width=arguments.width),
        attacks=(FULL_SIZE_ATTACK,) if arguments.own_clips else (),
    )
    settings = create_scenario_settings(scenario, data.trusted)
    cohort_size = arguments.cohort_size or choose_cohort_size(arguments.sensors)
    districts = np.repeat(np.arange(len(sizes)), sizes)
    sensors = np.arange(len(districts))
    clip_indexes = sensors if arguments.own_clips else get_template_index(sensors, districts)
    strata = create_registry(data).get_strata()[clip_indexes]
    if arguments.unlabelled_percent:
        strata[is_unlabelled(sensors, arguments.unlabelled_percent)] = UNCONFIRMED_STRATUM
        counts = choose_round_counts(np.bincount(strata, minlength=STRATUM_COUNT), settings.round_count)
        settings = msgspec.structs.replace(settings, review_round_count=counts.review)
    radio = create_radio_settings(arguments)
    plan = ClusterPlan(
        parameters=ClusterParameters(settings, arguments.period_s, cohort_size, arguments.seed, radio),
        strata=strata.tobytes(),
        trusted=data.trusted,
        sensor_districts=districts,
        sensor_names=[get_sensor_name(sensor) for sensor in range(arguments.sensors)],
        districts=create_ring_districts([f"district-{index}" for index in range(len(sizes))]),
        clouds=allocate_addresses(arguments.cloud_hosts, 3, arguments.first_port),
        gateways=allocate_addresses(arguments.gateway_hosts, len(sizes), arguments.first_port + 6),
        start_time_s=time.time(),
        gateway_overrides=BROADCAST_OVERRIDES if arguments.broadcast_address else {},
        radio_budget=UNLIMITED_BUDGET,
    )
    cluster = provision_cluster(plan, arguments.deployment)
    enrollment = create_enrollment(
        cluster.anchor, cluster.topology.key_set, plan.parameters, cluster.genesis_version, data.trusted
    )
    write_enrollment(arguments.deployment / "authority" / ENROLLMENT_FILE_NAME, enrollment)
    count = TEMPLATE_DISTRICT_COUNT * TEMPLATES_PER_DISTRICT
    templates = tuple(encode_clips(data.train[index * len(data.train) // count]) for index in range(count))
    attackers = frozenset(np.flatnonzero(create_adversary(scenario, None).is_attacker).tolist())
    deployment = Deployment(
        enrollment,
        cluster.fleet_secret,
        cluster.topology,
        sizes,
        templates,
        arguments.seed,
        arguments.own_clips,
        attackers,
        arguments.unlabelled_percent,
    )
    (arguments.deployment / DEPLOYMENT_FILE_NAME).write_bytes(msgspec.msgpack.encode(deployment))
    print(f"The largest district, with {max(sizes)} sensors, has the primary gateway-{np.argmax(sizes)}")
