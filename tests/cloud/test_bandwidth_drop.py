"""Gateway lines that drop to 20 kbit/s after the cloud has measured them as fast."""

import pytest

from maskvote.protocol.backhaul_messages import LineProbe
from maskvote.simulation.deterministic import deployment
from tests.cloud import cluster_harness

SLOW_BYTES_PER_SECOND = 2500


@pytest.mark.parametrize("is_relayed", [False, True])
@pytest.mark.parametrize("slow_count", [3, 5])
def test_bandwidth_drop_keeps_the_leader(monkeypatch, is_relayed, slow_count):
    # The default network's message sizes are required, and must not enter create_deployment's cache.
    monkeypatch.setattr(deployment, "TINY_NETWORK", {})
    monkeypatch.setattr(cluster_harness, "create_deployment", deployment.create_deployment.__wrapped__)
    cluster = cluster_harness.Cluster(5, 10, 30.0, round_count=1, is_relayed=is_relayed)
    cluster.backhaul.link_timeout_s = 10.0
    cluster.scheduler.run_for(3)
    leader_count = len(cluster.events["leader_ready"])
    cluster.backhaul.link_rates = {
        link: SLOW_BYTES_PER_SECOND
        for cloud in cluster.clouds
        for gateway in cluster.gateways[:slow_count]
        for link in ((cloud.name, gateway.name), (gateway.name, cloud.name))
    }
    cluster.scheduler.run_for(70)
    assert len(cluster.events["leader_ready"]) == leader_count
    assert len(cluster.list_rounds()) == 3


def test_only_a_download_that_is_slow_and_still_arriving_causes_notices():
    cluster = cluster_harness.Cluster(round_period_s=60.0, round_count=0)
    leader, gateway, notices = cluster.leader, cluster.gateways[0], []
    cluster.scheduler.run_for(5)
    leader.host.on_partial_read, link = notices.append, (cluster.find_leader().name, gateway.name)
    cluster.backhaul.link_rates = {link: SLOW_BYTES_PER_SECOND}
    leader.host.send(gateway.name, LineProbe(bytes(300)))
    cluster.scheduler.run_for(1)
    assert notices == []
    leader.host.send(gateway.name, LineProbe(bytes(10 * SLOW_BYTES_PER_SECOND)))
    cluster.scheduler.run_for(2)
    cluster.backhaul.block_links([link])
    cluster.scheduler.run_for(0.5)
    assert 6 <= (notice_count := len(notices)) <= 11
    cluster.scheduler.run_for(2)
    assert len(notices) == notice_count
