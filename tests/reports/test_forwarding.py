"""Reports from a gateway's disk to the cloud nodes."""

import pytest
from msgspec.structs import replace

from maskvote.gateway import report_queue
from maskvote.gateway.report_queue import HEADER_TABLE, REPORT_TABLE
from maskvote.protocol.reports import Receipt, Stamp
from tests.reports.report_harness import ReportCluster, create_report, restart_machines
from tests.simulation.deterministic.scenarios import wait_until


def kill_machines(machines):
    for machine in machines:
        machine.kill()


def test_a_report_is_confirmed_as_saved_only_once_a_cloud_node_has_it():
    cluster = ReportCluster()
    cluster.submit_report(create_report(0))
    assert cluster.submit_report(create_report(1)) == Receipt(0, False)
    cluster.wait_for_numbers([0, 1])
    cluster.scheduler.run_for(0.1)
    assert cluster.submit_report(create_report(2)) == Receipt(0, True)


@pytest.mark.parametrize("is_cloud_restarted", [False, True])
def test_a_gateway_without_a_boot_check_takes_a_real_sensors_report_to_a_lone_cloud_node(is_cloud_restarted):
    cluster = ReportCluster()
    kill_machines([*cluster.clouds[1:], cluster.gateways[1]])
    restart_machines(cluster.gateways[0], cluster.sensors[0], *cluster.clouds[:is_cloud_restarted])
    journal = cluster.sensors[0].node.journal
    batch = replace(create_report(0).batches[0], start=journal.get_stamp(), end=journal.get_stamp())
    journal.add_batch(batch, 0)
    cluster.wait_for_numbers([0])
    wait_until(cluster, lambda: cluster.events["report_acknowledged"], "a receipt")
    assert not cluster.gateways[0].node.is_serving
    assert cluster.clouds[0].node.log.is_caught_up != is_cloud_restarted


def test_a_report_survives_a_power_cut_of_its_gateway_while_the_cloud_is_down():
    cluster = ReportCluster()
    kill_machines(cluster.clouds)
    cluster.submit_report(create_report(0, 3))
    cluster.gateways[0].cut_power()
    restart_machines(cluster.gateways[0], *cluster.clouds)
    cluster.wait_for_numbers(range(3))


def test_a_gateway_with_an_old_disk_forwards_the_reports_whose_sequence_numbers_it_reuses():
    cluster = ReportCluster()
    snapshot = cluster.gateways[0].disk.take_snapshot()
    for number in range(3):
        cluster.submit_report(create_report(number))
    cluster.wait_for_numbers(range(3))
    cluster.gateways[0].restore_disk(snapshot)
    cluster.gateways[0].boot()
    gaps = [cluster.submit_report(create_report(number)).gap for number in (3, 3, 4, 3, 5, 6)]
    assert gaps == [3, 3, 4, 0, 0, 0]
    cluster.wait_for_numbers(range(7))


def test_a_restored_sensor_is_told_of_the_conflict_and_loses_no_batch():
    cluster, report = ReportCluster(), replace(create_report(0, 2), stamp=Stamp(2, 9))
    assert not cluster.submit_report(report).is_conflict
    assert not cluster.submit_report(replace(create_report(0, 2, 140, 1), stamp=Stamp(2, 10))).is_conflict
    assert cluster.submit_report(create_report(2)).is_conflict
    other = replace(report, batches=(replace(report.batches[0], clip_count=5),))
    assert [cluster.submit_report(other).is_conflict for _ in range(2)] == [True, True]
    cluster.wait_for_numbers([0, 0, 1, 2])


def test_one_sensor_fills_only_its_own_quota(monkeypatch):
    monkeypatch.setattr(report_queue, "MAX_SENSOR_REPORT_COUNT", 4)
    cluster = ReportCluster()
    receipts = [cluster.submit_report(create_report(number)) for number in range(6)]
    assert [receipt is not None for receipt in receipts] == [True] * 4 + [False] * 2
    assert cluster.submit_report(create_report(0), sensor=2) is not None
    cluster.scheduler.run_for(2)
    assert all(cluster.submit_report(create_report(number)) for number in (4, 5))
    cluster.wait_for_numbers(range(6))
    assert len(cluster.gateways[0].disk.scan(REPORT_TABLE)) == 5


@pytest.mark.parametrize(("days", "cloud_count", "row_count"), [(15, 3, 1), (17, 1, 1), (17, 2, 0)])
def test_a_gateway_keeps_a_report_for_16_days_and_until_two_cloud_nodes_have_it(days, cloud_count, row_count):
    cluster = ReportCluster()
    kill_machines(cluster.clouds[cloud_count:])
    cluster.submit_report(create_report(0))
    cluster.wait_for_numbers([0])
    for machine in cluster.servers:
        machine.set_clock_offset(days * 86400)
    cluster.scheduler.run_for(65)
    assert cluster.get_relay(0).contacts.get_time_s() > cluster.now_s + 86400
    assert len(cluster.gateways[0].disk.scan(REPORT_TABLE)) == row_count
    restart_machines(cluster.gateways[0])
    cluster.submit_report(create_report(1))
    cluster.wait_for_numbers([0, 1])


def test_a_gateway_asks_the_sensor_again_for_a_damaged_report_that_no_cloud_node_has():
    cluster = ReportCluster()
    cluster.submit_report(create_report(0))
    cluster.gateways[0].damage_row(REPORT_TABLE, 0)
    cluster.gateways[0].damage_row(HEADER_TABLE, 0)
    cluster.scheduler.run_for(4)
    assert cluster.submit_report(create_report(1)) == Receipt(1, False)
    assert cluster.gateways[0].host.counters["damaged_rows"] == 2
    cluster.wait_for_numbers([1])


def test_a_contact_before_the_first_token_is_dated_by_the_cloud():
    cluster = ReportCluster()
    kill_machines(cluster.clouds)
    cluster.gateways[0].set_clock_offset(-1e7)
    restart_machines(cluster.gateways[0])
    cluster.scheduler.run_for(100)
    assert cluster.fetch_token() is None
    contact_s = cluster.now_s
    cluster.scheduler.run_for(100)
    restart_machines(*cluster.clouds)
    cluster.scheduler.run_for(40)
    for cloud in cluster.clouds:
        assert cloud.node.reports.contacts.get_rows()["contact_s"][0] == pytest.approx(contact_s, abs=3)
