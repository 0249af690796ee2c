"""Gateway lines that drop to 20 kbit/s after the cloud has measured them as fast."""

import pytest

from maskvote.simulation.deterministic import deployment
from tests.cloud import cluster_harness

SLOW_BYTES_PER_SECOND = 2500


@pytest.mark.xfail(strict=True, reason="journal/bugs/bandwidth-drop-rotates-leader.md")
def test_bandwidth_drop_replaces_the_leader_at_most_once(monkeypatch):
    # The default network's message sizes are required, and must not enter create_deployment's cache.
    monkeypatch.setattr(deployment, "TINY_NETWORK", {})
    monkeypatch.setattr(cluster_harness, "create_deployment", deployment.create_deployment.__wrapped__)
    cluster = cluster_harness.Cluster(5, 10, 30.0, round_count=1, is_relayed=False)
    cluster.backhaul.link_timeout_s = 10.0
    cluster.scheduler.run_for(3)
    leader_count = len(cluster.events["leader_ready"])
    cluster.backhaul.link_rates = {
        link: SLOW_BYTES_PER_SECOND
        for cloud in cluster.clouds
        for gateway in cluster.gateways
        for link in ((cloud.name, gateway.name), (gateway.name, cloud.name))
    }
    cluster.scheduler.run_for(70)
    assert len(cluster.events["leader_ready"]) - leader_count <= 1
