"""Random faults and commands after training has ended, when no later round repairs a missed message.

Run more seeds with: python -m tests.simulation.deterministic.test_idle_schedules FIRST_SEED COUNT
"""

import sys

import pytest

from maskvote.cloud.state import commands
from maskvote.gateway.node import GatewayNode
from maskvote.simulation.deterministic import schedule
from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.convergence import Convergence

CONVERGENCE_TIMEOUT_S = 400.0  # four polls of an idle sensor


class IdleConvergence(Convergence):
    def find_blocker(self):
        cluster, log = self._cluster, self._log
        if (leader := cluster.find_leader()) is None or leader.node.state.release_jobs:
            return "no leader has computed the releases"
        for gateway in (cluster.gateways[index] for index in log.topology.list_enrolled_gateways()):
            intake = gateway.node.intake
            if not intake.is_serving or intake.leader != leader.name:
                return f"{gateway.name} follows {intake.leader}, expected {leader.name}"
            if intake.certified.version.number != log.version_number or intake.schedule.is_release_pending:
                return f"{gateway.name} lacks the last update"
        for index, sensor in enumerate(cluster.sensors[: cluster.deployment.gateway_count]):
            if self.has_gateway(index) and sensor.node.models.verified_release_number < log.release_number:
                return f"P10 is broken: {sensor.name} lacks release {log.release_number}"
        return self._find_damage()


class IdleSchedule(schedule.Schedule):
    def _schedule_faults(self):
        cluster, actions = self.cluster, self._actions
        actions.operator.submit_command(commands.Configure(rounds=1))
        cluster.wait_until(lambda: None if cluster.log.count_rounds() else "no round is committed", 60)
        actions._retrain_model = actions._roll_back
        super()._schedule_faults()


def run_idle_schedule(seed, write_trace=None):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(schedule, "Schedule", IdleSchedule)
        patch.setattr(schedule, "Convergence", IdleConvergence)
        patch.setattr(schedule, "CONVERGENCE_TIMEOUT_S", CONVERGENCE_TIMEOUT_S)
        assert schedule.run_schedule(seed, write_trace)["rounds"] == 1


@pytest.mark.parametrize("seed", range(10))
def test_idle_cluster_converges(seed):
    run_idle_schedule(seed)


def test_gateway_that_ignores_a_new_leader_is_caught(monkeypatch):
    handle_update = GatewayNode._handle_update

    def ignore_new_leader(node, peer, update):
        if update.nonce or node.intake.leader == peer:
            handle_update(node, peer, update)

    monkeypatch.setattr(GatewayNode, "_handle_update", ignore_new_leader)
    with pytest.raises(ViolationError, match="follows None"):
        for seed in range(10):
            run_idle_schedule(seed)


if __name__ == "__main__":
    first_seed, seed_count, failure_count = *map(int, sys.argv[1:]), 0
    for seed in range(first_seed, first_seed + seed_count):
        try:
            run_idle_schedule(seed)
        except Exception as error:
            failure_count += 1
            print(f"seed {seed}: {error!r}", flush=True)
    print(f"{failure_count} of {seed_count} schedules failed")
    sys.exit(bool(failure_count))
