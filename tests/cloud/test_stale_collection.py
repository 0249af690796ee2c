"""A command that ends a round discards its collection, also if it removes the one gateway still awaited."""

import pytest

from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


@pytest.mark.parametrize(
    "command",
    [commands.RevokeGateways((1,)), commands.EnrollNode("gateway-1", 1, "gateway-1:1", "gateway-1:2")],
    ids=["revoked", "replaced"],
)
def test_the_ended_rounds_tallies_are_not_committed_as_the_next_round(command):
    cluster = Cluster(gateway_count=6, sensor_count=12, round_count=1)
    cluster.gateways[0].kill()  # Only gateway 1 can then report district 0.
    cluster.wait_until(
        lambda: None if cluster.events["early_pass_ended"][1:] else "no early pass", 10, 0.0005
    )
    cluster.gateways[1].pause()
    cluster.scheduler.run_for(0.6)
    assert (cluster.state.version.number, cluster.leader.get_status().phase) == (1, "report")
    cluster.run_command(command)
    cluster.scheduler.run_for(0.5)
    assert cluster.state.version.number == 2
    commit_rounds(cluster, 1)
