"""`resume` hides no stall (journal/bugs/resumed-round-is-reported-stalled.md)."""

from maskvote.cloud.api.status import MIN_OVERDUE_S, build_status
from maskvote.cloud.rounds.coordinator import Coordinator
from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


def test_round_that_stays_open_after_resume_is_stalled(monkeypatch):
    cluster = Cluster(round_count=10)
    commit_rounds(cluster, 2)
    cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(3 * cluster.state.parameters.round_period_s)
    monkeypatch.setattr(Coordinator, "_start_deadline_timer", lambda _: None)
    cluster.run_command(commands.Resume())
    cluster.scheduler.run_for(MIN_OVERDUE_S + 0.5)
    cluster.run_command(commands.Resume())  # Without a pause, it does not restart the timeout.
    for cloud in cluster.clouds:
        status = build_status(cloud.node)
        assert status.health == "stalled" and "s past its deadline and" in status.reason
