"""A simulated operator, who retries each command until it has an answer, and checks every answer."""

import math
from collections import Counter
from dataclasses import dataclass, replace
from functools import partial, reduce

from maskvote.cloud.commands.apply import (
    PreparedCommand,
    RepeatedCommandError,
    build_command_change,
    build_command_record,
)
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.reports.backup_pages import extend_pages_hash
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.command_index import find_command_index
from maskvote.cloud.state.commands import Command, CommandRequest, DispatchCommand, RevokeGateways
from maskvote.cloud.state.migration import CLUSTER_VERSION_PART
from maskvote.consensus.backup import VerifiedBackup
from maskvote.consensus.storage import DamagedEntryError
from maskvote.errors import InputError, StalledError
from maskvote.protocol.incarnations import Incarnation, IncarnationRequiredError
from maskvote.protocol.keys import get_cloud_name
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.simulation.deterministic.checker import require
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import ANCHOR
from maskvote.simulation.deterministic.machine import START_TIME_S

RETRY_INTERVAL_S = 0.4
RECOVERY_TIMEOUT_S = 4.0


@dataclass(eq=False)
class PendingCommand:
    """The operator gives up after `max_attempt_count`, as after a timeout or an interrupt."""

    request: CommandRequest
    backup: VerifiedBackup | None
    max_attempt_count: float
    attempt_count: int = 0
    pages: tuple[bytes, ...] = ()  # of `backup`

    @property
    def is_recovery(self) -> bool:
        command = self.request.command
        return self.backup is not None or (isinstance(command, RevokeGateways) and command.is_override)


def prepare_dispatch(node: CloudNode, request: CommandRequest) -> PreparedCommand | None:
    """Do what the API does before it proposes a dispatcher's new command, without its threads."""
    command, dispatch = request.command, node.dispatch
    if (
        not isinstance(command, DispatchCommand)
        or find_command_index(node.state, request.command_id) is not None
    ):
        return None
    context, find_keys = dispatch.plan_command(command, FIRST_OPERATOR.name)
    facts = {key: dispatch.read_facts(context, key) for key in find_keys()}
    record = build_command_record(FIRST_OPERATOR, request)
    return PreparedCommand(record, lambda _: dispatch.build_parts(context, facts))


class OperatorClient:
    """Commands are sent in order. `pending` holds those without an answer, and `history` all."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self.pending: list[PendingCommand] = []
        self.history: list[PendingCommand] = []
        self.counts: Counter[str] = Counter()

    def submit_command(
        self,
        command: Command,
        is_immediate: bool = False,
        backup: VerifiedBackup | None = None,
        max_attempt_count: float = math.inf,
        pages: tuple[bytes, ...] = (),
    ) -> None:
        request = CommandRequest(f"command-{next(self._cluster.command_numbers)}", command, "", is_immediate)
        self.history.append(PendingCommand(request, backup, max_attempt_count, pages=pages))
        self._enqueue_command(self.history[-1])

    def repeat_command(self, earlier: PendingCommand) -> None:
        self.counts["commands_repeated"] += 1
        self._enqueue_command(replace(earlier, max_attempt_count=math.inf, attempt_count=1))

    def _enqueue_command(self, command: PendingCommand) -> None:
        for sink in self._cluster.event_sinks:
            sink("operator", "COMMAND", {"request": command.request})
        self.pending.append(command)
        if len(self.pending) == 1:
            self._send_command(command)

    def _send_command(self, command: PendingCommand) -> None:
        if command not in self.pending:
            return
        if command.attempt_count >= command.max_attempt_count:
            self.counts["commands_abandoned"] += 1
            self._finish_command(command)
            return
        cluster = self._cluster
        command.attempt_count += 1
        cluster.checker.refused_command_ids.discard(command.request.command_id)
        interval_s = RETRY_INTERVAL_S + RECOVERY_TIMEOUT_S * command.is_recovery
        cluster.scheduler.call_later(interval_s, partial(self._send_command, command))
        targets = [
            (cloud.node, cloud.process)
            for cloud in cluster.clouds
            if cloud.node is not None and (command.is_recovery or cloud.node.log.is_leader)
        ]
        if targets:
            node, process = cluster.random.choice(targets)
            cluster.scheduler.call_later(0, partial(self._deliver_command, node, command), process)

    def _deliver_command(self, node: CloudNode, command: PendingCommand) -> None:
        request, on_done = command.request, partial(self._handle_result, command)
        if command.is_recovery:
            self._request_recovery(node, command)
            return
        try:
            prepared = prepare_dispatch(node, request)
        except (InputError, NotLeaderError) as error:
            on_done(error)
            return
        now_s = node.host.schedule_clock.get_time_s()

        def build_change(state: ClusterState) -> Change:
            node.check_command(request.command)
            change = build_command_change(state, ANCHOR, FIRST_OPERATOR, request, now_s, prepared=prepared)
            if isinstance(cluster_version := change.parts.get(CLUSTER_VERSION_PART), int):
                self._check_finalization(node, cluster_version)
            return change

        node.submit_change(build_change, on_done)

    def _check_finalization(self, node: CloudNode, cluster_version: int) -> None:
        transport = self._cluster.backhaul.transports[get_cloud_name(node.index)]
        names = [
            name for name in transport.list_sessions_below(cluster_version) if node.get_peer_identity(name)
        ]
        require(
            transport.highest_version >= cluster_version and not names,
            lambda: f"upgrade: {transport.name} finalizes without the release, or with the old nodes {names}",
        )

    def _request_recovery(
        self, node: CloudNode, command: PendingCommand, incarnation: Incarnation | None = None
    ) -> None:
        def handle_result(result: int | Exception) -> None:
            if not isinstance(result, IncarnationRequiredError):
                self._handle_result(command, result)
            elif command in self.pending:
                age_s = node.host.schedule_clock.get_time_s() - START_TIME_S  # with that clock's faults
                signed = self._cluster.authority.issue_incarnation(result.required, age_s)
                node.host.clock.call_later(0, partial(self._request_recovery, node, command, signed))

        node.report_restorer.stage_pages(b"", command.pages)
        pages_hash = reduce(extend_pages_hash, command.pages, b"")
        node.recoverer.submit_request(
            FIRST_OPERATOR,
            command.request,
            command.backup,
            RECOVERY_TIMEOUT_S,
            handle_result,
            incarnation,
            pages_hash,
        )

    def _handle_result(self, command: PendingCommand, result: int | Exception) -> None:
        command_id, checker = command.request.command_id, self._cluster.checker
        if isinstance(result, RepeatedCommandError):
            result = result.entry_index
        if not isinstance(result, int | InputError | NotLeaderError | StalledError | DamagedEntryError):
            raise result
        if isinstance(result, int):
            record = self._cluster.log.records.get(result)
            require(
                record is not None and record.command and record.command.command_id == command_id,
                lambda: f"P8: {command_id} was acknowledged as entry {result}, which does not hold it",
            )
        elif isinstance(result, InputError) and command.attempt_count == 1 and command in self.pending:
            checker.refused_command_ids.add(command_id)
        if isinstance(result, int | InputError) and command in self.pending:
            self._finish_command(command)

    def _finish_command(self, command: PendingCommand) -> None:
        self.pending.remove(command)
        if self.pending:
            self._send_command(self.pending[0])
