"""Cloud nodes fill each other's gaps."""

import pytest

from maskvote.cloud.reports import replicated_table
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.contacts import CONTACT_TABLE
from maskvote.cloud.reports.records import Record
from maskvote.cloud.reports.tokens import TOKEN_KEY_TABLE
from maskvote.cloud.reports.uploads import CURSOR_TABLE
from maskvote.runtime.store import find_damaged_rows
from tests.reports.report_harness import ReportCluster, create_report, restart_machines


def save_report(cluster, number):
    """Afterwards only the cloud nodes have it."""
    cluster.submit_report(create_report(number))
    cluster.wait_for_numbers(range(number + 1))
    cluster.gateways[0].restore_disk({})
    cluster.gateways[0].boot()
    cluster.scheduler.run_for(5)


@pytest.mark.parametrize("is_empty", [False, True])
def test_a_node_with_an_old_disk_has_every_report_once_it_is_synchronized(is_empty):
    cluster = ReportCluster()
    save_report(cluster, 0)
    cloud, snapshot = cluster.clouds[2], cluster.clouds[2].disk.take_snapshot()
    save_report(cluster, 1)
    cloud.restore_disk({} if is_empty else snapshot)
    cloud.boot()
    cluster.wait_until(lambda: None if cloud.node.reports.is_synchronized else "it pulls", 10, 0.001)
    assert cluster.read_journals(2) == cluster.read_journals(0)
    assert cloud.node.reports.contacts.get_rows()["contact_s"].all()


def test_the_earliest_arrival_of_any_node_counts():
    cluster = ReportCluster()
    cluster.clouds[2].kill()
    cluster.submit_report(create_report(0))
    sent_s = cluster.now_s
    cluster.scheduler.run_for(200)
    cluster.clouds[2].boot()
    cluster.scheduler.run_for(30)
    (journal,) = cluster.read_journals(2)
    assert sent_s <= journal.arrivals[0].time_s == journal.batches[0].received_s <= sent_s + 62


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("table", [RECORD_TABLE, CONTACT_TABLE, CURSOR_TABLE, TOKEN_KEY_TABLE])
def test_a_damaged_row_is_repaired(table, is_restarted):
    cluster = ReportCluster()
    save_report(cluster, 0)
    cloud = cluster.clouds[1]
    cloud.damage_row(table, 0)
    if is_restarted:
        restart_machines(cloud)
    cluster.scheduler.run_for(8)
    assert not find_damaged_rows(cloud.disk) and cloud.host.counters["damaged_rows"]
    assert cloud.disk.get(table, 0) == cluster.clouds[2].disk.get(table, 0) or table == CURSOR_TABLE


def test_a_record_that_is_damaged_on_all_cloud_nodes_comes_from_the_gateway_again():
    cluster = ReportCluster()
    cluster.submit_report(create_report(0))
    cluster.wait_for_numbers([0])
    for cloud in cluster.clouds:
        cloud.damage_row(RECORD_TABLE, 0)
    cluster.submit_report(create_report(1))
    cluster.scheduler.run_for(1)
    cluster.wait_for_numbers([0, 1])


def test_nodes_converge_over_many_buckets_and_then_exchange_no_rows(monkeypatch):
    monkeypatch.setattr(replicated_table, "LOADED_KEYS_PER_STEP", 16)
    cluster = ReportCluster(sensor_count=70)
    for index, cloud in enumerate(cluster.clouds):
        record = Record()
        record.add_report(create_report(index), int(cluster.now_s), None)
        for sensor in range(70):
            cloud.node.reports.records.merge_row(sensor, record.encode())
        cloud.host.flush()
    restart_machines(*cluster.clouds)
    for sensor in range(70):
        cluster.wait_for_numbers(range(3), sensor)
    cluster.scheduler.run_for(3)
    counts = [cloud.host.counters["pulled_report_rows"] for cloud in cluster.clouds]
    cluster.scheduler.run_for(10)
    assert [cloud.host.counters["pulled_report_rows"] for cloud in cluster.clouds] == counts
