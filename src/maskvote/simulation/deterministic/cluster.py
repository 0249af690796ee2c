"""A whole deployment of production cloud nodes, gateways and sensors in one deterministic process."""

import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from maskvote.cloud.node import CloudNode
from maskvote.cloud.state.revocation_list import INHERITED_PART, RevocationList
from maskvote.gateway.broadcast_sender import BroadcastSender
from maskvote.gateway.node import GatewayNode
from maskvote.gateway.sensor_service import SensorService
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol.keys import (
    Identity,
    derive_sensor_secret,
    get_gateway_name,
    parse_node_name,
    select_secret_ids,
)
from maskvote.protocol.votes import STATISTIC_SIZE_BYTES
from maskvote.runtime.credentials import Credentials
from maskvote.runtime.host import Host
from maskvote.sensor.agent import SensorAgent
from maskvote.sensor.config import GatewayAddress, SensorConfig
from maskvote.sensor.schedule import WakeScheduler
from maskvote.simulation.deterministic import deployment as defaults
from maskvote.simulation.deterministic.authority import SimulatedAuthority, upload_missing_keys
from maskvote.simulation.deterministic.backhaul import Backhaul, SimulatedTransport
from maskvote.simulation.deterministic.broadcasts import BroadcastMedium, SimulatedReceiver
from maskvote.simulation.deterministic.checker import Checker, require
from maskvote.simulation.deterministic.deployment import ANCHOR, CLOUD_NAMES, FLEET_SECRET, Deployment
from maskvote.simulation.deterministic.machine import EventSink, Machine, NodeT
from maskvote.simulation.deterministic.radio import Radio
from maskvote.simulation.deterministic.scheduler import Scheduler

RADIO_BITS_PER_SECOND = 20000
UNLIMITED_AIRTIME_S = 3600.0
REPLY_TIMEOUT_S = 0.2
BROADCAST_CONFIG = replace(
    defaults.GATEWAY_CONFIG,
    broadcast_address="127.255.255.255:2",
    broadcast_guard_s=0.1,
    max_datagram_bytes=defaults.MAX_DATAGRAM_BYTES,
    broadcast_interval_s=1,
    broadcast_min_sensor_count=1,
)


class SimulatedCluster:
    """Nothing runs until `boot_machines`. `event_sinks` get every event before the checker does.

    With `is_relayed`, the followers relay the leader's exchanges with the gateways, as in a large cluster.
    By default, even seeds do.
    """

    def __init__(
        self, deployment: Deployment, seed: int, max_delay_s: float = 0.01, is_relayed: bool | None = None
    ) -> None:
        self.deployment = deployment
        is_relayed = seed % 2 == 0 if is_relayed is None else is_relayed
        self.cloud_config = replace(defaults.CLOUD_CONFIG, relay_min_gateway_count=0 if is_relayed else 1000)
        self.scheduler = Scheduler(seed)
        self.random = self.scheduler.random
        self.checker = Checker(deployment.genesis)
        self.log = self.checker.log
        self.authority = SimulatedAuthority(defaults.derive_key("root"), defaults.CLUSTER_ID)
        self.command_numbers = itertools.count(1)
        self.event_sinks: list[EventSink] = []
        self.backhaul = Backhaul(self.scheduler, defaults.LINK_TIMEOUT_S, max_delay_s / 10, max_delay_s)
        self.backhaul.on_send = self.checker.observe_message
        self.radio = Radio(self.scheduler)
        radio = deployment.enrollment.parameters.radio
        self.has_signal = radio is not None and bool(radio.broadcast_address)
        self.bits_per_second = radio.bits_per_second if radio and self.has_signal else RADIO_BITS_PER_SECOND
        self.broadcasts, self.has_broadcasts = (
            BroadcastMedium(self.scheduler, self.radio, self.bits_per_second),
            False,
        )
        self.clouds = [self._create_machine(name, partial(self._create_cloud, name)) for name in CLOUD_NAMES]
        self.gateways: list[Machine[GatewayNode]] = []
        self.sensors: list[Machine[SensorAgent]] = []
        self.sensor_indexes: dict[str, int] = {}
        self.unlabelled_sensors: set[int] = set()
        self.airtime_limits_s: dict[str, float] = {}
        self._sensor_configs: dict[str, SensorConfig] = {}
        for _ in range(deployment.gateway_count):
            self.add_gateway()
        for index in range(len(deployment.sensor_districts)):
            self.add_sensor(index, defaults.get_sensor_name(index))

    @property
    def servers(self) -> list[Machine[Any]]:
        return [*self.clouds, *self.gateways]

    def add_gateway(self) -> Machine[GatewayNode]:
        index = len(self.gateways)
        self.gateways.append(
            self._create_machine(get_gateway_name(index), partial(self._create_gateway, index))
        )
        return self.gateways[-1]

    def add_sensor(self, index: int, name: str) -> Machine[SensorAgent]:
        """Two machines with one `index` are a sensor and its clone, which send different votes."""
        self.sensor_indexes[name] = index
        self.sensors.append(self._create_machine(name, partial(self._create_sensor, len(self.sensors))))
        return self.sensors[-1]

    def boot_machines(self) -> None:
        for machine in (*self.servers, *self.sensors):
            machine.resume()
            machine.boot()

    def find_leader(self) -> Machine[CloudNode] | None:
        leaders = (
            cloud for cloud in self.clouds if cloud.is_running and cloud.node and cloud.node.log.is_leader
        )
        return next(leaders, None)

    def wait_until(
        self, find_blocker: Callable[[], str | None], timeout_s: float, interval_s: float = 0.25
    ) -> None:
        """Run until `find_blocker` returns None; at the timeout, raise a liveness violation."""
        stop_s = self.scheduler.now_s + timeout_s
        while (blocker := find_blocker()) is not None:
            require(
                self.scheduler.now_s < stop_s,
                lambda: f"liveness: after {timeout_s} s, {blocker}; wait reasons: {self.list_wait_reasons()}",
            )
            self.scheduler.run_for(interval_s)

    def list_wait_reasons(self) -> list[str | None]:
        return [None if cloud.node is None else cloud.node.get_status().wait_reason for cloud in self.clouds]

    def check_airtime(self) -> None:
        """A schedule is shorter than an hour, so its total is the worst window."""
        for name, limit_s in self.airtime_limits_s.items():
            airtime_s = 8 * self.radio.metered_bytes[name] / self.bits_per_second
            airtime_s += self.broadcasts.listening_s[name]
            require(
                airtime_s <= limit_s, partial("P6: {} used {} s of its {} s".format, name, airtime_s, limit_s)
            )

    def reconfigure_sensors(self) -> None:
        """Reboot each running sensor whose gateways or key the registry has changed."""
        for cloud in self.clouds:
            upload_missing_keys(cloud)
        for sensor in self.sensors:
            if sensor.node is not None and self._sensor_configs[sensor.name] != self._build_sensor_config(
                sensor.name
            ):
                sensor.kill()
                sensor.boot()

    def serve_sensors(self, gateway: Machine[GatewayNode], intake: VoteIntake) -> None:
        service = SensorService(
            intake, defaults.MAX_DATAGRAM_BYTES, partial(self.radio.send_datagram, gateway.name)
        )
        self.radio.attach_receiver(gateway.name, gateway.process, service.handle_datagram)

    def _create_machine(self, name: str, create_node: Callable[[Host], NodeT]) -> Machine[NodeT]:
        machine = Machine(self.scheduler, name, create_node, self._create_transport, self._record_event)
        machine.disk.on_synced_put = partial(self.checker.observe_put, name, machine.disk)
        return machine

    def _create_transport(self, machine: Machine[Any]) -> SimulatedTransport:
        """A sensor's Host needs a transport too, but it is never attached to the backhaul."""
        is_sensor = machine.name in self.sensor_indexes
        return (
            SimulatedTransport(self.backhaul, machine)
            if is_sensor
            else self.backhaul.create_transport(machine)
        )

    def _record_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        for sink in self.event_sinks:
            sink(name, kind, fields)
        self.checker.observe_event(name, kind, fields)
        if kind == "crashed":
            self.broadcasts.stop_listening(name)
        if kind == "booted" and self.authority.last is None and all(cloud.node for cloud in self.clouds):
            nodes = [cloud.node for cloud in self.clouds if cloud.node]
            self.authority.bootstrap_logs([node.log for node in nodes])
            nodes[0].reports.catch_up.mark_new()  # as on the node that receives `maskvote bootstrap`

    def _create_cloud(self, name: str, host: Host) -> CloudNode:
        generation = self.clouds[CLOUD_NAMES.index(name)].generation
        credentials = Credentials(Identity(name, generation), ANCHOR, defaults.derive_key(name, generation))
        node = CloudNode(host, self.cloud_config, credentials, self.deployment.genesis)
        node.log.min_patched_size_bytes = 128  # Small fleets then have patches, and `control` none.
        node.start()
        return node

    def _create_gateway(self, index: int, host: Host) -> GatewayNode:
        machine = self.gateways[index]
        node = GatewayNode(
            host,
            BROADCAST_CONFIG if self.has_broadcasts else defaults.GATEWAY_CONFIG,
            Identity(machine.name, machine.generation),
            ANCHOR,
            defaults.derive_key(machine.name, machine.generation),
        )
        self.checker.observe_vote_log(machine.name, node.intake.vote_log)
        node.start()
        self.serve_sensors(machine, node.intake)
        BroadcastSender(node.intake, partial(self.broadcasts.send_frame, machine.name))
        return node

    def _derive_secret(self, index: int) -> bytes:
        log, secret_ids = self.log, {}
        if INHERITED_PART in log.last.part_hashes:
            inherited = msgpack.decode(log.get_part(INHERITED_PART), type=RevocationList)
            secret_ids = select_secret_ids(
                msgpack.decode(log.get_part("sensor_names")), inherited.first_named_index
            )
        generation = int(log.fleet.get_key_generations()[index])
        return derive_sensor_secret(FLEET_SECRET, index, generation, secret_ids.get(index, ""))

    def _build_sensor_config(self, name: str) -> SensorConfig:
        index, fleet = self.sensor_indexes[name], self.log.fleet
        district = self.log.topology.districts[fleet.get_districts()[index]]
        return SensorConfig(
            format=1,
            sensor_index=index,
            secret=self._derive_secret(index).hex(),
            gateways=tuple(GatewayAddress(gateway, "simulated:2") for gateway in district.get_gateways()),
            bits_per_second=self.bits_per_second,
            seconds_per_hour=self.airtime_limits_s.get(name, UNLIMITED_AIRTIME_S),
            max_datagram_bytes=defaults.MAX_DATAGRAM_BYTES,
            reply_timeout_s=REPLY_TIMEOUT_S,
            attempts_per_gateway=2,
        )

    def _create_sensor(self, position: int, host: Host) -> SensorAgent:
        machine, enrollment = self.sensors[position], self.deployment.enrollment
        config = self._sensor_configs[machine.name] = self._build_sensor_config(machine.name)

        def send_datagram(gateway_index: int, data: bytes) -> None:
            self.checker.update_start_marker(machine.name)
            self.radio.send_datagram(machine.name, data, get_gateway_name(gateway_index))

        agent = SensorAgent(host, config, enrollment, send_datagram)
        agent.models.set_minimum_numbers(*self.checker.start_markers[machine.name])
        self.radio.attach_receiver(
            machine.name,
            machine.process,
            lambda data, sender: agent.handle_datagram(parse_node_name(sender)[1], data),
        )
        agent.is_abstaining, agent.review.has_clips = agent.sensor_index in self.unlabelled_sensors, True
        if self.has_broadcasts:
            agent.listener.receiver = SimulatedReceiver(self.broadcasts, machine.name, machine.process)
        if self.has_signal:
            agent.signal.attach_receiver(SimulatedReceiver(self.broadcasts, machine.name, machine.process))
        WakeScheduler(agent, lambda _: self._draw_vote(agent)).start()
        return agent

    def _draw_vote(self, agent: SensorAgent) -> bytes | None:
        """The statistic repeats the first random bits, so it can be any binary16 number."""
        if agent.sensor_index in self.unlabelled_sensors and agent.review.get_teachers() is None:
            return None
        bits = self.random.randbytes(agent.settings.vote_size_bytes)
        return bits + bits[: STATISTIC_SIZE_BYTES * agent.review.kind.needs_statistic]
