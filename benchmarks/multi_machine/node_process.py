"""One production gateway or cloud node, with its default timeouts, a recorder and faults at peak load."""

import os
import signal
from dataclasses import dataclass
from fnmatch import fnmatch
from functools import partial

import msgspec

from benchmarks.multi_machine.deployment import list_bundles
from benchmarks.multi_machine.event_log import EventLog
from benchmarks.multi_machine.injected_faults import KINDS, FaultInjector
from benchmarks.multi_machine.lying_gateway import drop_reports, forge_sensor_updates, invert_tally
from benchmarks.multi_machine.node_probes import CloudProbe, GatewayProbe
from maskvote.cloud.gateways.relay import list_requests
from maskvote.cloud.main import run_cloud
from maskvote.gateway.main import run_gateway
from maskvote.protocol.backhaul_messages import RelayRequests, RoundUpdate, SummaryRequest, TallyRequest
from maskvote.protocol.config import CloudConfig, GatewayConfig, load_config
from maskvote.protocol.log_messages import WitnessAccept
from maskvote.runtime.logs import configure_logging
from maskvote.runtime.shell import ShellHooks
from maskvote.simulation.history.node_recorder import NodeRecorder

FINAL_LOG_SUFFIX = ".final-log"
CONNECTIVITY_INTERVAL_S = 0.5
LOGGED_KINDS = frozenset(
    {
        "collection_started",
        "entry_accepted",
        "leader_ready",
        "release_held",
        "report_requested",
        "round_proposed",
        "serving",
        "version_held",
    }
)
# The events that this module adds on one follower, after it has handled the leader's message.
RELAY_KINDS = {
    SummaryRequest: "summary_relayed",
    TallyRequest: "tally_relayed",
    WitnessAccept: "header_relayed",
    RoundUpdate: "version_relayed",
}
# This module adds the event "deadline" on the leader and on each gateway, this long before the deadline.
DEADLINE_LEAD_S = 0.01


@dataclass(frozen=True)
class PeakFault:
    """Strikes the nodes that match `pattern` when they emit the event `kind` in one of `rounds`."""

    pattern: str
    action: str
    kind: str
    rounds: frozenset[int]


def parse_peak_fault(text):
    pattern, action, kind, rounds = text.split(":")
    if action not in ("kill", "pause", "reconnect"):
        raise ValueError(f"action is {action!r}, expected kill, pause or reconnect")
    return PeakFault(pattern, action, kind, frozenset(map(int, rounds.split(","))))


class NodeProcess:
    def __init__(self, name, arguments, has_duty_cycle):
        self._name, self._arguments, self._is_cloud = name, arguments, name.startswith("cloud")
        self._recorder = NodeRecorder(arguments.records, name)
        self._events = EventLog(arguments.records, name)
        self._probe = (CloudProbe if self._is_cloud else GatewayProbe)(self._events)
        if has_duty_cycle and not self._is_cloud:
            self._probe.meter_transmissions()
        self._faults = [fault for fault in arguments.peak_fault if fnmatch(name, fault.pattern)]
        self._node = self._struck_round = self._leader_since_s = None
        self._injector = FaultInjector(arguments.state, name)
        self._has_injected_faults = any(getattr(arguments, f"{action}_gap_s") for action in KINDS)
        self._relayed_request_count, self._is_lying = 0, name in arguments.lying_gateway

    def run_node(self):
        """Block until SIGTERM. A cloud node then writes every committed record that its disk holds."""
        configure_logging()
        if self._has_injected_faults:
            self._injector.patch_process()
        self._events.append_event("process_started", retained_entry_count=self._arguments.retained_entries)
        path = list_bundles(self._arguments.deployment, self._name)[-1] / "node.toml"
        config = load_config(path, CloudConfig if self._is_cloud else GatewayConfig)
        config = msgspec.structs.replace(config, state_directory=self._arguments.state / self._name)
        hooks = ShellHooks(
            observer=self._handle_event,
            on_start=self._attach_node,
            filter_message=(lambda _, message: invert_tally(self._node, message)) if self._is_lying else None,
        )
        (run_cloud if self._is_cloud else run_gateway)(config, hooks)
        if self._is_cloud:
            log = self._node.log
            records = {
                index: log.get_record(index) for index in log.list_indexes() if index <= log.commit_index
            }
            path = self._arguments.records / f"{self._name}{FINAL_LOG_SUFFIX}"
            path.write_bytes(msgspec.msgpack.encode(records))
            self._probe.record_final_state()

    def _attach_node(self, node):
        self._node = node
        self._recorder.attach_node(node)
        self._probe.attach_node(node)
        if self._has_injected_faults:
            self._injector.poll_file(node.host)
        if self._is_lying:
            self._events.append_event("lying_started")
            forge_sensor_updates(node.intake)
            drop_reports(node.intake.reports.queue)
        if self._is_cloud:
            node.log.retained_entry_count = self._arguments.retained_entries
            node.handle_message = partial(self._handle_cloud_message, node.handle_message)
            self._record_connectivity()

    def _handle_cloud_message(self, handle_message, peer, message, **options):
        handle_message(peer, message, **options)
        if not isinstance(message, RelayRequests):
            return
        self._relayed_request_count += len(requests := list_requests(message))
        request, round_number = requests[0][1], self._node.state.version.number + 1
        kind = RELAY_KINDS.get(type(request))
        if isinstance(request, RoundUpdate):
            round_number = request.certified.version.number
        elif kind == "header_relayed" and self._events.get_time_s() < self._node.state.version.deadline_s:
            return  # The header of a command or of late votes, not of the round.
        if peer == f"cloud-{(self._node.index + 1) % 3}":
            self._apply_matching_faults(kind, round_number)

    def _record_connectivity(self):
        status = self._node.get_status()
        self._events.append_event(
            "connectivity",
            clouds=self._injector.select_reachable("cloud", status.connected_clouds),
            gateways=self._injector.select_reachable("gateway", status.connected_gateways),
            is_caught_up=self._node.log.is_caught_up,
            phase=status.phase,
            wait_reason=status.wait_reason,
            relayed_request_count=self._relayed_request_count,
            relay_fallback_count=self._node.host.counters["relay_fallbacks"],
        )
        if (policy := self._node.field.calibrator.get_served_policy()).rule.is_provisional:
            self._events.append_event("alarms_deferred", rule_release_number=policy.release_number)
        self._node.host.clock.call_later(CONNECTIVITY_INTERVAL_S, self._record_connectivity)

    def _handle_event(self, kind, fields):
        if kind == "round_delayed":
            deadline_s = fields["deadline_s"] - self._injector.get_clock_offset_s()
            self._events.append_event(kind, **fields | {"deadline_s": deadline_s})
        elif kind in LOGGED_KINDS:
            self._events.append_event(kind, **fields)
        self._recorder.record_event(kind, fields)
        if kind == "version_held":
            self._probe.record_roster()
        elif kind == "leader_ready":
            self._leader_since_s = self._events.get_time_s()
        if kind in ("entry_committed", "version_held") and self._faults and self._node is not None:
            version = self._node.state.version if self._is_cloud else self._node.intake.certified.version
            if (delay_s := version.deadline_s - DEADLINE_LEAD_S - self._events.get_time_s()) > 0:
                self._node.host.clock.call_later(delay_s, partial(self._handle_deadline, version.number + 1))
        self._apply_matching_faults(kind, fields.get("round_number"))

    def _handle_deadline(self, round_number):
        if not self._is_cloud or self._node.log.is_leader:
            self._apply_matching_faults("deadline", round_number)

    def _apply_matching_faults(self, kind, round_number):
        for fault in self._faults:
            if kind == fault.kind and round_number in fault.rounds:
                self._apply_fault(fault, round_number)

    def _apply_fault(self, fault, round_number):
        """Strike once per round, and spare a leader that was elected after the deadline."""
        is_leader = self._is_cloud and self._node.log.is_leader
        is_successor = is_leader and self._leader_since_s > self._node.state.version.deadline_s
        if is_successor or self._struck_round == round_number:
            return
        self._struck_round = round_number
        label = f"{fault.action} {fault.pattern} at {fault.kind}"
        self._events.append_event("peak_fault", action=fault.action, label=label, round_number=round_number)
        if fault.action == "reconnect":
            for index in range(3):
                self._node.host.transport.disconnect(f"cloud-{index}")
        else:
            os.kill(os.getpid(), signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
