"""Faults that only `status` shows."""

import datetime

from maskvote.cloud.api.status import build_status
from maskvote.provisioning import authority
from tests.field.alarm_harness import AlarmCluster
from tests.provisioning.running_cluster import RunningCluster, run_cli, wait_until


def test_status_names_gateways_that_cannot_reach_their_partners():
    cluster = AlarmCluster()
    names = [gateway.name for gateway in cluster.gateways]
    links = [(first, second) for first in names for second in names if first != second]
    cluster.backhaul.block_links(links)
    cluster.scheduler.run_for(120)
    assert "gateway-0" in build_status(cluster.leader).reason
    cluster.backhaul.unblock_links(links)
    cluster.wait_for(lambda: "gateway-0" not in build_status(cluster.leader).reason)


def test_status_names_a_cloud_node_whose_certificate_has_expired(tmp_path, monkeypatch):
    with RunningCluster(tmp_path / "cluster") as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(authority, "CERTIFICATE_VALIDITY_DAYS", -1)
            patch.setattr(authority, "CLOCK_SKEW", datetime.timedelta(days=9))
            run_cli(
                "renew", cluster.directory / "nodes/cloud-0", "--authority", cluster.directory / "authority"
            )
        cluster.kill_nodes("cloud-0")
        cluster.start_node("cloud-0")

        def read_status():
            status = cluster.client.get_status()
            return status if all(row.state in ("up", "leader") for row in status.clouds) else None

        assert "expired" in wait_until(read_status, "the return of cloud-0").reason
