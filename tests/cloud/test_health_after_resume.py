"""A pause is no stall (journal/bugs/resumed-round-is-reported-stalled.md)."""

import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


@pytest.mark.parametrize("pause_periods", [0, 3])
def test_resumed_round_is_not_stalled(pause_periods):
    cluster = Cluster()
    commit_rounds(cluster, 2)
    cluster.run_command(commands.Pause())
    number, healths = cluster.state.version.number, set()
    cluster.scheduler.run_for(pause_periods * cluster.state.parameters.round_period_s)
    cluster.run_command(commands.Resume())

    def record_health():
        healths.add(build_status(cluster.find_leader().node).health)
        return None if cluster.state.version.number > number else "the round is open"

    cluster.wait_until(record_health, 300, 0.01)
    assert healths == {"healthy"}
