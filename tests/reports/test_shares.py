"""A sensor gets only its share of a node's time. Its other reports wait, and none is lost."""

import pytest

from maskvote.cloud.reports import record_store
from maskvote.cloud.reports.records import Record
from maskvote.gateway import report_shares
from maskvote.protocol.keys import get_gateway_name
from maskvote.simulation.deterministic.disk import FILE_TABLE
from tests.reports.report_harness import ReportCluster, create_report, restart_machines

LARGE_BATCH_COUNT = 128


@pytest.fixture
def cluster(monkeypatch):
    """Sensor 0 has a large record, whose share allows a merge about every 20 s."""
    monkeypatch.setattr(record_store, "MAX_SMALL_FACT_COUNT", 64)
    monkeypatch.setattr(record_store, "SECONDS_PER_FACT", 0.002)
    cluster = ReportCluster()
    for number in range(0, LARGE_BATCH_COUNT, 64):
        cluster.submit_report(create_report(number, 64))
    cluster.wait_for_numbers(range(LARGE_BATCH_COUNT))
    return cluster


def defer_report(cluster):
    cluster.submit_report(create_report(LARGE_BATCH_COUNT))
    cluster.scheduler.run_for(2)
    assert all(len(cluster.list_numbers(cloud)) == LARGE_BATCH_COUNT for cloud in range(3))


def damage_last_report(cloud):
    files = cloud.disk.durable[FILE_TABLE]
    files[max(files)] = files[max(files)][:-2] + b"??"


def test_many_reports_into_a_large_record_share_one_merge_and_delay_no_other_sensor(cluster):
    changes = []
    cluster.clouds[0].node.reports.records.add_listener(changes.append)
    for number in range(LARGE_BATCH_COUNT, LARGE_BATCH_COUNT + 10):
        assert cluster.submit_report(create_report(number)) is not None
        cluster.scheduler.run_for(1)
    cluster.submit_report(create_report(0), sensor=2)
    cluster.wait_for_numbers([0], sensor=2, timeout_s=1)
    cluster.wait_for_numbers(range(LARGE_BATCH_COUNT + 10), timeout_s=20)
    cluster.scheduler.run_for(10)
    assert changes.count(0) <= 3  # its own merge, and the peers' arrivals
    assert not cluster.clouds[0].node.reports.records.pending.pending_count


def test_a_deferred_report_survives_a_power_cut_without_its_gateway(cluster):
    defer_report(cluster)
    for machine in [cluster.gateways[0], *cluster.clouds]:
        machine.cut_power()
    restart_machines(*cluster.clouds)
    cluster.wait_for_numbers(range(LARGE_BATCH_COUNT + 1))


def test_a_backup_has_a_deferred_report_and_no_cursor_beyond_it(cluster):
    defer_report(cluster)
    reports = cluster.clouds[0].node.reports
    (journal,) = Record(reports.records.export_row(0)).list_journals()
    assert len(journal.batches) == LARGE_BATCH_COUNT + 1
    assert reports.export_cursors()[0].sequence == cluster.get_relay(0).queue.end_sequence - 1


def test_a_damaged_deferred_report_is_read_again_from_its_gateway(cluster):
    defer_report(cluster)
    for cloud in cluster.clouds:
        damage_last_report(cloud)
    cluster.wait_for_numbers(range(LARGE_BATCH_COUNT + 1), timeout_s=60)
    assert all(cloud.host.counters["damaged_rows"] for cloud in cluster.clouds)


def test_a_sensor_that_outruns_its_merges_is_paused_and_loses_no_acknowledged_batch(cluster, monkeypatch):
    monkeypatch.setattr(record_store, "PAUSE_WEIGHT", 400)
    number = LARGE_BATCH_COUNT
    while cluster.submit_report(create_report(number, 64)) is not None:
        number += 64
        assert number < 1024
        cluster.scheduler.run_for(1)
    assert cluster.submit_report(create_report(0), sensor=2) is not None
    cluster.wait_for_numbers(range(number), timeout_s=30)
    cluster.scheduler.run_for(10)
    assert cluster.submit_report(create_report(number)) is not None


def test_a_gateway_that_ignores_a_pause_cannot_grow_the_deferred_reports_without_limit(cluster, monkeypatch):
    monkeypatch.setattr(record_store, "MAX_WEIGHT", 200)
    for number in range(LARGE_BATCH_COUNT, LARGE_BATCH_COUNT + 192, 64):
        cluster.submit_report(create_report(number, 64))
    cluster.wait_for_numbers(range(LARGE_BATCH_COUNT + 192), timeout_s=2)


def test_a_congested_gateway_refuses_only_sensors_beyond_their_share():
    cluster = ReportCluster()
    cluster.backhaul.extra_delays_s[get_gateway_name(0)] = 0.15
    for number in range(150):
        assert cluster.submit_report(create_report(number)) is not None
    cluster.scheduler.run_for(report_shares.MAX_BACKLOG_S + 1)
    assert cluster.submit_report(create_report(150)) is None
    assert cluster.submit_report(create_report(0), sensor=2) is not None
    cluster.wait_for_numbers(range(150), timeout_s=60)
    assert cluster.submit_report(create_report(150)) is not None


def test_a_report_whose_merge_fails_stays_deferred_and_delays_no_other_sensor(monkeypatch):
    monkeypatch.setattr(record_store, "RETRY_DELAY_S", 5)
    cluster, add_report = ReportCluster(), Record.add_report
    with monkeypatch.context() as patch:
        patch.setattr(
            Record,
            "add_report",
            lambda self, report, *rest: add_report(self, report, *rest) or 1 / report.first_number,
        )
        cluster.submit_report(create_report(0))
        cluster.submit_report(create_report(1), sensor=2)
        cluster.wait_for_numbers([1], sensor=2, timeout_s=1)
        cluster.scheduler.run_for(8)
        assert [cloud.host.row_errors.list_sensors() for cloud in cluster.clouds] == [[0]] * 3
    cluster.gateways[0].kill()
    cluster.wait_for_numbers([0])
    assert not any(cloud.host.row_errors.failures for cloud in cluster.clouds)
