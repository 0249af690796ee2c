"""Provisions and runs the cloud nodes and gateways of a scenario on this machine."""

import asyncio
import math
import signal
import socket
import sys
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from maskvote.cloud.state.operators import RadioBudget
from maskvote.cloud.state.release_policy import ReleasePolicy
from maskvote.errors import InputError, StalledError, StorageError
from maskvote.protocol.config import CloudConfig, GatewayConfig, load_config
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name, get_gateway_name, parse_node_name
from maskvote.protocol.registry import get_quorum_size
from maskvote.provisioning.cluster import (
    ClusterPlan,
    NodeAddresses,
    create_ring_districts,
    provision_cluster,
)
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.runtime.shell import raise_descriptor_limit
from maskvote.simulation.cluster import messages
from maskvote.simulation.cluster.backhaul_relay import LOOPBACK_HOST, BackhaulRelay
from maskvote.simulation.cluster.fork_server import ForkServer
from maskvote.simulation.cluster.network_clock import NetworkClock
from maskvote.simulation.cluster.node_handle import NodeHandle
from maskvote.simulation.cluster.node_process import NodeLaunch
from maskvote.simulation.cluster.observed_state import ObservedState
from maskvote.simulation.cluster.shared_state import START_TIME_S, RadioState, SharedState
from maskvote.simulation.cluster.timeouts import select_timeouts
from maskvote.simulation.output_directory import RunDirectory
from maskvote.simulation.run_plan import RunPlan

STATUS_TIMEOUT_S = 20.0
BOOTSTRAP_INTERVAL_S = 0.05
# The cloud nodes stand for machines of their own, so they must not queue behind hundreds of gateways.
LOAD_TEST_GATEWAY_NICENESS = 5
BASE_DESCRIPTOR_COUNT = 100  # for the cloud nodes, the sensors' processes and the interpreter
CAN_SHARE_BOUND_PORT = sys.platform == "linux"


class LocalCluster:
    def __init__(
        self,
        plan: RunPlan,
        directory: RunDirectory,
        fork_server: ForkServer,
        shared_state: SharedState,
    ) -> None:
        self._scenario, self._directory = plan.scenario, directory
        self._fork_server, self._shared = fork_server, shared_state
        self._is_load_test = plan.is_load_test
        self._placeholders: list[socket.socket] = []
        self._wakeup_times_s: dict[NodeHandle, float] = {}
        self._changed = asyncio.Event()
        self._failure: str | None = None
        self.network_clock = NetworkClock(shared_state, plan.scenario.backhaul)
        self._bootstrap_task: asyncio.Task[None] | None = None
        self._timer_task: asyncio.Task[None] | None = None
        self._relay = BackhaulRelay(plan.scenario.backhaul, self.network_clock)
        self._shared.time_s[0] = START_TIME_S
        self.timeouts = select_timeouts(plan.scenario, plan.is_load_test)
        self._check_descriptor_limit(len(plan.district_names))
        self.provisioned = provision_cluster(self._create_cluster_plan(plan), directory.cluster)
        self.observed = ObservedState(self.provisioned.genesis_version)
        self.quorum_size = get_quorum_size(len(plan.district_names))
        self.clouds: list[NodeHandle] = []
        self.gateways: list[NodeHandle] = []
        self.ended_counters: dict[str, Counter[str]] = {}  # by node, summed over its killed processes
        self.on_breakpoint: Callable[[NodeHandle, messages.Breakpoint], None] = lambda node, point: None
        self.needs_real_time: Callable[[], bool] = lambda: False
        self.sensor_process_ids: list[int] = []

    @property
    def nodes(self) -> list[NodeHandle]:
        return self.clouds + self.gateways

    @property
    def time_s(self) -> float:
        return float(self._shared.time_s[0])

    @property
    def has_crashed(self) -> bool:
        return self._failure is not None

    async def start(self) -> None:
        asyncio.get_running_loop().set_exception_handler(self._handle_callback_error)
        provisioned = self.provisioned
        for index, path in enumerate(provisioned.cloud_config_files):
            self.clouds.append(await self._create_node(get_cloud_name(index), path, CloudConfig))
        for index, path in enumerate(provisioned.gateway_config_files):
            self.gateways.append(await self._create_node(get_gateway_name(index), path, GatewayConfig))
        if self.network_clock.can_skip:
            self._timer_task = asyncio.create_task(self._run_network_timers())
        for node in self.nodes:
            node.start()
            await asyncio.sleep(0)
        self._bootstrap_task = asyncio.create_task(self._bootstrap_log())

    async def stop(self) -> None:
        for task in filter(None, (self._timer_task, self._bootstrap_task)):
            task.cancel()
        for node in self.nodes:
            node.send_signal(signal.SIGKILL)
        for node in self.nodes:
            node.kill()
        await self._relay.close()
        for placeholder in self._placeholders:
            placeholder.close()

    def advance_time(self, time_s: float) -> None:
        self._shared.time_s[0] = max(time_s, self.time_s)
        self._run_due_timers(self.nodes)

    def set_release_held(self, is_held: bool) -> None:
        self._shared.holds_release[0] = is_held

    def are_answering_gateways_live(self) -> bool:
        states = self._shared.radio_states[: len(self.gateways)]
        return states.tobytes().count(RadioState.ANSWERING) <= len(self.observed.live_gateways)

    async def wait_for_change(self, timeout_s: float) -> None:
        """Return after an event, a fault or `timeout_s`. Raise StalledError if a process has crashed."""
        if self._failure is None:
            timer = asyncio.get_running_loop().call_later(timeout_s, self._changed.set)
            await self._changed.wait()
            self._changed.clear()
            timer.cancel()
        if self._failure is not None:
            raise StalledError(self._failure)

    def notify_change(self) -> None:
        self._changed.set()

    def report_crash(self, description: str) -> None:
        self._failure = self._failure or description
        self.notify_change()

    async def fetch_statuses(
        self, nodes: Iterable[NodeHandle], includes_learning: bool = False
    ) -> dict[NodeHandle, messages.NodeStatus]:
        """Return the status of each of `nodes` that answers."""
        waiters = {node: node.request_status(includes_learning) for node in nodes}
        if waiters:
            await asyncio.wait(waiters.values(), timeout=STATUS_TIMEOUT_S)
        statuses = {node: waiter.result() for node, waiter in waiters.items() if waiter.done()}
        return {node: status for node, status in statuses.items() if status is not None}

    async def measure_cpu_time(self) -> Counter[str]:
        """Return the CPU milliseconds of each role's processes so far."""
        statuses, totals = await self.fetch_statuses(self.nodes), Counter[str]()
        for node in self.nodes:
            cpu_s = sum(result.cpu_s for result in node.exits) + (
                statuses[node].cpu_s if node in statuses else 0
            )
            totals[node.role] += round(1000 * cpu_s)
        return totals

    def kill_node(self, node: NodeHandle, has_lost_disk: bool) -> None:
        if node.role == "gateway":
            self._shared.radio_states[node.index] = RadioState.UNREACHABLE
            self._shared.radio_ports[node.index] = 0
            self.observed.forget_gateway(node.index, has_lost_disk)
        elif has_lost_disk:
            self.observed.commit_indexes.pop(node.index, None)
        node.kill()
        self.ended_counters.setdefault(node.name, Counter()).update(node.counters)
        node.counters.clear()
        self._wakeup_times_s.pop(node, None)

    def set_conditions(self, node: NodeHandle, is_paused: bool, is_partitioned: bool) -> None:
        node.set_paused(is_paused and node.is_running)
        node.is_partitioned = is_partitioned
        self._relay.set_partitioned(node.name, is_partitioned)
        if node.role == "gateway":
            self._update_gateway(node)
        self.notify_change()

    async def _bootstrap_log(self) -> None:
        """Each attempt is short, since the process cannot exit while its thread runs."""
        while True:
            try:
                await asyncio.to_thread(bootstrap_cluster, self.provisioned.directory, 0)
                return
            except StalledError:
                await asyncio.sleep(BOOTSTRAP_INTERVAL_S)
            except InputError as error:
                self.report_crash(f"the bootstrap failed: {error}")
                return

    async def _run_network_timers(self) -> None:
        nodes = self.nodes
        await self.network_clock.run_timers(
            len(nodes),
            lambda index: nodes[index].send(messages.RunTimers()),
            lambda: [*self.sensor_process_ids, *(node.process_id for node in nodes if node.process_id)],
            self.needs_real_time,
        )

    def _handle_callback_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """A fault that failed to start or end must stop the run, not only be logged."""
        if not isinstance(error := context.get("exception"), OSError | StalledError | StorageError):
            loop.default_exception_handler(context)
        self.report_crash(f"the simulator failed: {error or context['message']}")

    def _update_gateway(self, node: NodeHandle) -> None:
        state = RadioState.STOPPED if node.is_paused else RadioState.ANSWERING
        is_unreachable = node.is_partitioned or not self._shared.radio_ports[node.index]
        self._shared.radio_states[node.index] = RadioState.UNREACHABLE if is_unreachable else state
        self.observed.update_gateway(node.index, node.is_reachable)

    def _run_due_timers(self, nodes: Iterable[NodeHandle]) -> None:
        for node in nodes:
            if self._wakeup_times_s.get(node, math.inf) <= self.time_s:
                del self._wakeup_times_s[node]
                node.send(messages.RunTimers())

    def _handle_message(self, node: NodeHandle, message: object) -> None:
        match message:
            case messages.WakeupRequest():
                self._wakeup_times_s[node] = message.due_s
                self._run_due_timers([node])
            case messages.BreakpointHit():
                self.on_breakpoint(node, message.breakpoint)
            case messages.NodeEvent() if node.role == "cloud":
                self.observed.handle_cloud_event(node.index, message)
            case messages.NodeEvent():
                if message.kind == "radio_listening":
                    self._shared.radio_ports[node.index] = message.fields["port"]
                self.observed.handle_gateway_event(node.index, message)
                self._update_gateway(node)
        self.notify_change()

    def _check_descriptor_limit(self, gateway_count: int) -> None:
        """A gateway takes a port placeholder and a channel; a relayed link, a listener and two sockets."""
        required_count = BASE_DESCRIPTOR_COUNT + 2 * gateway_count
        for index in range(gateway_count):
            peers = (*map(get_cloud_name, range(CLOUD_NODE_COUNT)), get_gateway_name(index + 1))
            is_relayed = self._is_relayed(get_gateway_name(index))
            required_count += 3 * sum(is_relayed or self._is_relayed(peer) for peer in peers)
        if 0 < (limit := raise_descriptor_limit()) < required_count:
            raise InputError(
                f"fleet.districts = {gateway_count}: the run needs {required_count} open files, "
                f"but `ulimit -Hn` allows {limit}"
            )

    def _reserve_address(self) -> str:
        """Hold a TCP port for the whole run, so that no other program takes it while its node is down.

        SO_REUSEADDR, set after binding, lets the node listen on it; the kernel still treats it as taken.
        """
        placeholder = socket.socket()
        self._placeholders.append(placeholder)
        placeholder.bind((LOOPBACK_HOST, 0))
        address = f"{LOOPBACK_HOST}:{placeholder.getsockname()[1]}"
        placeholder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if not CAN_SHARE_BOUND_PORT:
            placeholder.close()
        return address

    def _create_cluster_plan(self, plan: RunPlan) -> ClusterPlan:
        radio = self._scenario.radio
        clouds = [
            NodeAddresses(self._reserve_address(), self._reserve_address()) for _ in range(CLOUD_NODE_COUNT)
        ]
        # A gateway binds a free UDP port at each start, and the radio relay looks it up.
        gateways = [NodeAddresses(self._reserve_address(), f"{LOOPBACK_HOST}:0") for _ in plan.district_names]
        return ClusterPlan(
            parameters=plan.parameters,
            trusted=plan.fleet.trusted,
            sensor_districts=plan.fleet.sensor_districts,
            sensor_names=plan.sensor_names,
            strata=plan.strata,
            districts=create_ring_districts(plan.district_names),
            clouds=clouds,
            gateways=gateways,
            start_time_s=START_TIME_S,
            release_policy=ReleasePolicy(stages="never"),  # Simulated sensors have no nights to compare.
            cloud_overrides=self.timeouts.cloud,
            gateway_overrides=self.timeouts.gateway
            | {
                "max_datagram_bytes": radio.max_datagram_bytes,
                "radio_bits_per_second": radio.bits_per_second,
            },
            radio_budget=RadioBudget(radio.bits_per_second, radio.seconds_per_hour),
        )

    async def _create_node(
        self, name: str, config_file: Path, config_type: type[CloudConfig] | type[GatewayConfig]
    ) -> NodeHandle:
        routes = {
            peer: await self._relay.open_route(name, peer, address)
            for peer, address in self._list_dialed_peers(name).items()
            if self._is_relayed(name) or self._is_relayed(peer)
        }
        config: CloudConfig | GatewayConfig = load_config(config_file, config_type)
        niceness = LOAD_TEST_GATEWAY_NICENESS if self._is_load_test and config_type is GatewayConfig else 0
        timer_index = len(self.nodes) if self.network_clock.can_skip else None
        launch = NodeLaunch(name, config, routes, self._directory.history, niceness, timer_index)
        return NodeHandle(
            launch, self._fork_server, self._directory.logs, self._handle_message, self.report_crash
        )

    def _list_dialed_peers(self, name: str) -> dict[str, str]:
        """Return the address of each cloud node, and for a gateway also of its neighbors in the ring."""
        topology, (role, index) = self.provisioned.topology, parse_node_name(name)
        peers = {get_cloud_name(peer): record.address for peer, record in enumerate(topology.clouds)}
        if role == "gateway":
            neighbors = {(index + step) % len(topology.gateways) for step in (-1, 1)}
            peers |= {
                get_gateway_name(peer): topology.gateways[peer].address for peer in neighbors if peer > index
            }
        return peers

    def _is_relayed(self, name: str) -> bool:
        """Links that the scenario neither slows nor partitions bypass the relay."""
        (role, index), backhaul = parse_node_name(name), self._scenario.backhaul
        if role == "gateway" and (backhaul.bits_per_second or backhaul.round_trip_ms):
            return True
        targets = (fault.parse_target() for fault in self._scenario.faults if fault.action == "partition")
        return any(target in ((role, index), (role, None)) for target in targets)
