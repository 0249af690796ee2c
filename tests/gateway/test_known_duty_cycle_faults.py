"""P13 across partitions of the cloud nodes. README.md#known-issues has the open case."""

import pytest

from tests.cloud.cluster_harness import Cluster
from tests.gateway.test_peer_duty_cycles import configure_duty_cycle, list_limits
from tests.simulation.deterministic.scenarios import cut_links

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.mark.parametrize("reaches_outdated_node", [False, pytest.param(True, marks=known_issue)])
def test_a_cloud_node_that_was_cut_off_overrules_no_honest_partner(reaches_outdated_node):
    cluster = Cluster()
    configure_duty_cycle(cluster, 0.5)
    outdated = next(cloud for cloud in cluster.clouds if cloud.node is not cluster.leader)
    current_clouds = [cloud for cloud in cluster.clouds if cloud is not outdated]
    cut_links(cluster, outdated, [*current_clouds, *cluster.gateways[1:]])
    cut_links(cluster, cluster.gateways[0], current_clouds if reaches_outdated_node else cluster.clouds)
    configure_duty_cycle(cluster, 0.05)
    assert list_limits(cluster) == [0.05] * 3
