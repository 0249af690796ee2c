"""The leader fails while a follower is silently cut off from the gateways."""

import pytest

from maskvote.simulation.deterministic import deployment
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import cut_links

MAX_FAILOVER_S = 3.0


@pytest.mark.parametrize("cut_off_index", [1, 2])
def test_candidate_that_reaches_no_gateway_gives_way(monkeypatch, cut_off_index):
    monkeypatch.setattr(deployment, "LINK_TIMEOUT_S", 10.0)
    cluster = Cluster(5, 5)
    last_index = cluster.log.last.index
    cut_links(cluster, cluster.clouds[cut_off_index], cluster.gateways)
    cluster.clouds[0].kill()
    cluster.scheduler.run_for(0.5)
    cluster.clouds[0].boot()
    cluster.scheduler.run_for(MAX_FAILOVER_S)
    assert cluster.log.last.index > last_index
