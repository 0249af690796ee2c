"""Runs a production gateway or cloud node with the simulator's hooks."""

import asyncio
import os
import time
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import msgspec

from maskvote.cloud.main import run_cloud
from maskvote.cloud.node import CloudNode
from maskvote.gateway.main import run_gateway
from maskvote.gateway.node import GatewayNode
from maskvote.protocol.backhaul_messages import SummaryReport, TallyReport
from maskvote.protocol.config import CloudConfig, GatewayConfig
from maskvote.runtime.logs import configure_logging
from maskvote.runtime.shell import ShellHooks
from maskvote.runtime.sockets import ReplyRoute
from maskvote.simulation.attacks.lying_gateway import forge_report
from maskvote.simulation.cluster import messages
from maskvote.simulation.cluster.admission import OutOfOrderAdmission, attach_duty_cycle
from maskvote.simulation.cluster.fork_server import watch_channel
from maskvote.simulation.cluster.logical_clock import LogicalClock
from maskvote.simulation.cluster.release_delay import ReleaseHoldingWorker
from maskvote.simulation.cluster.shared_state import get_shared_state
from maskvote.simulation.history.node_recorder import NodeRecorder
from maskvote.simulation.history.records import ReportForged
from maskvote.simulation.radio.broadcast_relay import WindowServer

FORWARDED_KINDS = frozenset(
    {
        "collection_started",
        "early_pass_ended",
        "entry_committed",
        "labels_held",
        "leader_ready",
        "radio_listening",
        "release_held",
        "round_delayed",
        "round_proposed",
        "serving",
        "version_held",
        "votes_uncounted",
    }
)


@dataclass(frozen=True)
class NodeLaunch:
    """`routes` maps a peer to the relay address through which this node dials it.

    `timer_index` is the node's element of `SharedState.timer_due_times_s`, or None if no time is skipped.
    """

    name: str
    config: CloudConfig | GatewayConfig
    routes: Mapping[str, str]
    history_directory: Path
    niceness: int
    timer_index: int | None = None


def run_node_process(launch: NodeLaunch, channel: Connection) -> None:
    os.nice(launch.niceness)
    configure_logging()
    agent = NodeAgent(launch, channel)
    hooks = ShellHooks(
        schedule_clock=agent.clock,
        clock=agent.network_clock,
        observer=agent.handle_event,
        route_address=launch.routes.get,
        filter_message=agent.forge_report if isinstance(launch.config, GatewayConfig) else None,
        wrap_datagram_handler=lambda handler: partial(agent.handle_at_arrival_time, handler),
        on_start=agent.attach_node,
    )
    if isinstance(launch.config, CloudConfig):
        run_cloud(launch.config, hooks)
    else:
        run_gateway(launch.config, hooks)


class NodeAgent:
    """The controller's representative inside a node's process."""

    def __init__(self, launch: NodeLaunch, channel: Connection) -> None:
        self._channel = channel
        self._recorder = NodeRecorder(launch.history_directory, launch.name)
        self._breakpoints: tuple[messages.Breakpoint, ...] = ()
        self._hit_counts: Counter[messages.Breakpoint] = Counter()
        self._forgery: messages.SetForgery | None = None
        shared = get_shared_state()
        self.clock = LogicalClock(lambda: shared.time_s[0], self._request_wakeup)
        self.network_clock: LogicalClock | None = None
        if (timer_index := launch.timer_index) is not None:

            def publish_timer(due_s: float) -> None:
                shared.timer_due_times_s[timer_index] = due_s

            self.network_clock = LogicalClock(shared.get_network_time_s, publish_timer)

    def handle_at_arrival_time(
        self, handle_datagram: Callable[..., None], data: bytes, route: ReplyRoute
    ) -> None:
        """Within a period the cloud's clock stands still, so a gateway's advances only for sensors."""
        if not self._window_server.answer_query(data, route):
            arrival_s = get_shared_state().get_arrival_time_s(self._node.index, data[2:4])
            self.clock.call_at_time(arrival_s, partial(handle_datagram, data, route))

    def attach_node(self, node: CloudNode | GatewayNode) -> None:
        self._node = node
        if isinstance(node, GatewayNode):
            attach_duty_cycle(node.intake.duty_cycle, node.index)
            node.intake.admission = OutOfOrderAdmission(node.intake.duty_cycle)
            self._window_server = WindowServer(node.intake, self.clock)
        else:
            node.host.worker = ReleaseHoldingWorker(node)
        self._recorder.attach_node(node)
        watch_channel(self._channel, self._read_requests)

    def handle_event(self, kind: str, fields: dict[str, Any]) -> None:
        if self._breakpoints and kind == "votes_stored" and len(fields["payloads"]) > 1:
            for sensor_index, payload in fields["payloads"].items():  # A breakpoint counts single votes.
                self.handle_event(kind, fields | {"payloads": {sensor_index: payload}})
            return
        self._recorder.record_event(kind, fields)
        if kind in FORWARDED_KINDS:
            self._channel.send(messages.NodeEvent(kind, fields, get_shared_state().get_network_time_s()))
        for point in self._breakpoints:
            if (
                (point.kind, point.round_number) == (kind, fields.get("round_number"))
                and point.pass_number in (None, fields.get("pass_number"))
                and not fields.get("is_copy")
            ):
                self._hit_counts[point] += 1
                if self._hit_counts[point] == point.count:
                    self._block_until_resumed(point)

    def forge_report(self, peer: str, message: Any) -> Any:
        """A lying gateway forges the reports of the district whose primary it is."""
        if self._forgery is None or not isinstance(message, SummaryReport | TallyReport):
            return message
        round_number, forgery, node = self._forgery.round_number, self._forgery.forgery, self._node
        assert isinstance(node, GatewayNode)
        if message.content is None or (message.key.round_number, message.district) != (
            round_number,
            node.index,
        ):
            return message
        settings = node.intake.parameters.settings
        pass_number = 1 if isinstance(message, SummaryReport) else 2
        content = forge_report(forgery, settings, pass_number, message.content)
        self._recorder.writer.append_record(
            ReportForged(time.time(), round_number, node.index, pass_number, content)
        )
        return msgspec.structs.replace(message, content=content)

    def _request_wakeup(self, due_s: float) -> None:
        self._channel.send(messages.WakeupRequest(due_s))

    def _block_until_resumed(self, point: messages.Breakpoint) -> None:
        self._channel.send(messages.BreakpointHit(point))
        while not isinstance(request := self._receive_request(), messages.Resume):
            self._handle_request(request)

    def _read_requests(self) -> None:
        if self._channel.poll():  # A breakpoint may have consumed the request that made the channel readable.
            self._handle_request(self._receive_request())

    def _receive_request(self) -> object:
        try:
            return self._channel.recv()
        except (EOFError, ConnectionError):
            os._exit(0)

    def _handle_request(self, request: object) -> None:
        match request:
            case messages.RunTimers():
                asyncio.get_running_loop().call_soon(self.clock.run_due_timers)
                if self.network_clock is not None:
                    asyncio.get_running_loop().call_soon(self.network_clock.run_due_timers)
            case messages.SetBreakpoints():
                self._breakpoints = request.breakpoints
            case messages.SetForgery():
                self._forgery = request
            case messages.PrepareRound() if isinstance(self._node, CloudNode):
                self._recorder.flush_checkpoints()
                self._node.prepare_round()
            case messages.StatusRequest():
                self._recorder.flush_checkpoints()  # The run ends with this request, and then a kill.
                self._channel.send(self._build_status(request))

    def _build_status(self, request: messages.StatusRequest) -> messages.NodeStatus:
        counters = dict(self._node.host.counters)
        if isinstance(self._node, GatewayNode):
            intake = self._node.intake
            return messages.NodeStatus(
                intake.attempt, None, counters, time.process_time(), None, intake.is_release_pending
            )
        status = self._node.get_status()
        learning = self._node.state.learning if request.includes_learning else None
        return messages.NodeStatus(
            status.attempt,
            status.wait_reason,
            counters,
            time.process_time(),
            learning,
            has_pending_updates=self._node.has_pending_updates(),
        )
