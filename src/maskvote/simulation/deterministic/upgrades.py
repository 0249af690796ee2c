"""Installs a next release on random nodes and removes it again, while an operator tries to finalize.

The next release is this one with a higher cluster version, so its sessions, commands and refusals are those
of the production code.
"""

from typing import Any

from maskvote.cloud.state.commands import FinalizeUpgrade
from maskvote.protocol.cluster_versions import CLUSTER_VERSION
from maskvote.simulation.deterministic.checker import require
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.machine import Machine
from maskvote.simulation.deterministic.operator_client import OperatorClient

NEXT_VERSION = CLUSTER_VERSION + 1
MAX_STEP_INTERVAL_S, MAX_INSTALLATION_S = 0.8, 1.0
FINALIZE_PROBABILITY, MAX_FINALIZE_ATTEMPT_COUNT = 0.3, 2
SESSION_CHECK_INTERVAL_S = 0.5


class UpgradeActivity:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster, self._random, self.operator = cluster, cluster.random, OperatorClient(cluster)
        self._upgrade_probability = self._random.choice([0.5, 0.8, 0.95])
        self._has_ended = self._was_finalized = False
        self._old_sessions: set[object] = set()

    def start(self) -> None:
        self._cluster.event_sinks.append(self._handle_event)
        self._run_step()
        self._check_sessions()

    def end_upgrade(self) -> None:
        """Install one release on all nodes: the next one if a `finalize` may have committed."""
        self._has_ended = True
        is_completed = bool(self.operator.history) or self._random.random() < 0.5
        for machine in self._cluster.servers:
            self._install_release(machine, NEXT_VERSION if is_completed else CLUSTER_VERSION)
            machine.boot()

    def _run_step(self) -> None:
        if self._has_ended:
            return
        scheduler, servers = self._cluster.scheduler, self._cluster.servers
        scheduler.call_later(self._random.uniform(0, MAX_STEP_INTERVAL_S), self._run_step)
        is_upgrade = self._random.random() < self._upgrade_probability
        version = NEXT_VERSION if is_upgrade else CLUSTER_VERSION
        if machines := [machine for machine in servers if machine.highest_version != version]:
            machine = self._random.choice(machines)
            was_running = machine.node is not None
            self._install_release(machine, version)
            if was_running:
                scheduler.call_later(self._random.uniform(0, MAX_INSTALLATION_S), machine.boot)
        upgraded_count = sum(machine.highest_version == NEXT_VERSION for machine in servers)
        is_tempting = upgraded_count >= len(servers) - 2 and not self.operator.pending
        if is_tempting and self._random.random() < FINALIZE_PROBABILITY:
            command = FinalizeUpgrade(NEXT_VERSION)
            self.operator.submit_command(command, max_attempt_count=MAX_FINALIZE_ATTEMPT_COUNT)

    def _install_release(self, machine: Machine[Any], highest_version: int) -> None:
        if machine.highest_version != highest_version:
            self.operator.counts["upgrades" if highest_version == NEXT_VERSION else "downgrades"] += 1
            machine.kill()
            machine.highest_version = highest_version

    def _handle_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        if kind == "command_committed" and fields["action"] == "finalize_upgrade" and not self._was_finalized:
            self.operator.counts["finalized_upgrades"] += 1
            self._was_finalized = True
        elif kind == "start_refused":
            self.operator.counts["refused_starts"] += 1
            require(self.operator.history, lambda: f"upgrade: {name} cannot go back before `finalize`")

    def _check_sessions(self) -> None:
        """A cloud node with the next version in its log keeps no session to a node without that release."""
        cluster, old_sessions = self._cluster, set[object]()
        cluster.scheduler.call_later(SESSION_CHECK_INTERVAL_S, self._check_sessions)
        for cloud in cluster.clouds:
            if (
                cloud.node is not None
                and cloud.is_running
                and cloud.node.state.cluster_version == NEXT_VERSION
            ):
                sessions = cluster.backhaul.transports[cloud.name].list_sessions_below(NEXT_VERSION)
                old_sessions.update(sessions.values())
        require(
            old_sessions.isdisjoint(self._old_sessions),
            lambda: "upgrade: a session of the old cluster version outlasts `finalize`",
        )
        self._old_sessions = old_sessions
