"""A restarted node finds a pause's end in the log (journal/bugs/resumed-round-is-reported-stalled.md)."""

import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


@pytest.mark.parametrize("pause_periods", [0, 3])
def test_restart_after_resume_reports_no_overdue_round(pause_periods):
    cluster = Cluster()
    commit_rounds(cluster, 2)
    cluster.run_command(commands.Pause())
    version_number, stall_reasons = cluster.state.version.number, set()
    cluster.scheduler.run_for(pause_periods * cluster.state.parameters.round_period_s)
    # The gateways' latency keeps the round open until the restarted follower has caught up.
    cluster.backhaul.extra_delays_s = {gateway.name: 0.2 for gateway in cluster.gateways}
    cluster.run_command(commands.Resume())
    follower = next(cloud for cloud in cluster.clouds if cloud is not cluster.find_leader())
    cluster.wait_until(lambda: "paused" if follower.node.state.control.is_paused else None, 10, 0.001)
    follower.disk.sync()
    follower.kill()
    follower.boot()

    def record_stall_reason():
        status = build_status(follower.node)
        if status.health == "stalled":
            stall_reasons.add(status.reason)
        return None if cluster.state.version.number > version_number else "the round is open"

    cluster.wait_until(record_stall_reason, 300, 0.01)
    assert not [reason for reason in stall_reasons if "s past its deadline" in reason]
