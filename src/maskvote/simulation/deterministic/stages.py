"""Ends each stage by a random verdict or command, since a schedule has too few sensors for a comparison."""

from functools import partial

from maskvote.cloud.field.calibration import NoChangeError
from maskvote.cloud.field.stage_monitor import build_stage_change
from maskvote.cloud.node import CloudNode
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.protocol.stages import Decision, StageVerdict
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.operator_client import OperatorClient

MAX_DECISION_INTERVAL_S = 4.0
OPERATOR_SHARE = 0.3  # of the decisions during the faults


class StageActivity:
    def __init__(self, cluster: SimulatedCluster, operator: OperatorClient, duration_s: float) -> None:
        self._cluster, self._random, self._operator = cluster, cluster.random, operator
        self._commands_end_s = cluster.scheduler.now_s + duration_s
        operator.submit_command(commands.Configure(release_interval_rounds=1, stages="always"))
        operator.submit_command(commands.RollBack(0))  # A cluster's first release has no stage.
        self._run_check()

    def _run_check(self) -> None:
        scheduler, leader = self._cluster.scheduler, self._cluster.find_leader()
        scheduler.call_later(self._random.uniform(0, MAX_DECISION_INTERVAL_S), self._run_check)
        if leader is None or (node := leader.node) is None:
            return
        staged, deployed = node.state.releases.staged_release, node.state.release
        if staged is None or deployed is None:
            return
        if scheduler.now_s < self._commands_end_s and self._random.random() < OPERATOR_SHARE:
            options: list[commands.Command] = [
                commands.ApproveRelease(staged.number),
                commands.RollBack(deployed.number),
            ]
            self._operator.submit_command(self._random.choice(options))
        else:
            build = partial(self._build_verdict, node)
            node.host.clock.call_later(0, partial(node.submit_change, build, lambda _: None))

    def _build_verdict(self, node: CloudNode, state: ClusterState) -> Change:
        staged, comparison = state.releases.staged, node.field.stages.get_comparison()
        if staged is None or comparison is None:
            raise NoChangeError
        decisions: list[Decision] = ["stop", "deploy", "widen"]
        decision = self._random.choice(decisions if staged.stage_number == 1 else decisions[:2])
        verdict = StageVerdict(staged.stage.release_number, decision, "at random", comparison)
        return build_stage_change(state, verdict, node.host.schedule_clock.get_time_s())
