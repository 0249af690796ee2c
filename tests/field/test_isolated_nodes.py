"""A cloud node raises a silence only if it could have heard the sensor."""

import pytest

from maskvote.cloud.reports import service
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes


@pytest.fixture
def cluster():
    with patch_cloud_nodes():
        cluster = ModelCluster((0, 1000))
        cluster.add_night(0, "QQ")
        yield cluster


def test_a_node_that_was_cut_off_for_days_raises_no_silence(cluster, monkeypatch):
    monkeypatch.setattr(service, "UNREPORTED_TIMEOUT_S", 0)
    cluster.isolate_cloud(2)
    cluster.scheduler.run_for(15)
    for day in (1, 2, 3):
        cluster.add_night(day, "QQ")
    clock = cluster.get_node(2).reports.clock  # It confirms days that pass, but not the test's steps.
    clock._agreed_offset_s = clock._get_own_offset_s()
    cluster.scheduler.run_for(5)
    assert clock.is_confirmed
    cluster.end_fault()
    assert [cluster.list_history(cloud=cloud) for cloud in range(3)] == [[]] * 3


def test_a_lone_node_that_hears_the_gateways_raises_a_silence(cluster):
    for cloud in cluster.clouds[1:]:
        cloud.kill()
    cluster.scheduler.run_for(15)
    for machine in cluster.servers:
        machine.set_clock_offset(machine.clock_offset_s + 3 * 86400)
    cluster.scheduler.run_for(15)
    assert cluster.list_history(cloud=0) == ["s1 silent no_contact"]
