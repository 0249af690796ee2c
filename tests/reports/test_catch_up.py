"""A cloud node is current only after a complete pass over a peer's tables."""

import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.reports import catch_up, service
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.records import Record
from maskvote.protocol.report_backhaul import BucketRows, CopyStatus
from maskvote.runtime.store import find_damaged_rows
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import create_deployment
from tests.reports.report_harness import ReportCluster, create_report, restart_machines


def add_cloud_report(cluster, cloud_index, number):
    """No gateway has it."""
    record, cloud = Record(), cluster.clouds[cloud_index]
    record.add_report(create_report(number), int(cluster.now_s), None)
    cloud.node.reports.records.merge_row(0, record.encode())
    cloud.host.flush()


def create_cluster():
    cluster = ReportCluster()
    add_cloud_report(cluster, 0, 0)
    cluster.wait_for_numbers([0])
    return cluster


def block_rows(monkeypatch, cloud, passed_tables=()):
    """The running process loses every pulled row of the other tables, as if its copy took very long."""
    reports, handle_message = cloud.node.reports, cloud.node.reports.handle_message

    def filter_message(peer, message):
        if not isinstance(message, BucketRows) or message.table in passed_tables:
            handle_message(peer, message)

    monkeypatch.setattr(reports, "handle_message", filter_message)


def wait_until_current(cluster, cloud, timeout_s=10):
    cluster.wait_until(lambda: None if cloud.node.reports.is_current else "not current", timeout_s, 0.001)


def start_endless_copy(cluster, monkeypatch, cloud, snapshot):
    cloud.restore_disk(snapshot)
    cloud.boot()
    block_rows(monkeypatch, cloud)
    cluster.wait_until(lambda: None if cloud.node.log.is_caught_up else "no log", 10)


@pytest.mark.parametrize("is_empty", [False, True])
def test_losing_both_peers_does_not_end_a_copy(monkeypatch, is_empty):
    cluster = create_cluster()
    cloud, snapshot = cluster.clouds[2], cluster.clouds[2].disk.take_snapshot()
    add_cloud_report(cluster, 0, 1)
    cluster.wait_for_numbers([0, 1])
    start_endless_copy(cluster, monkeypatch, cloud, {} if is_empty else snapshot)
    for peer in cluster.clouds[:2]:
        peer.kill()
    cluster.scheduler.run_for(30)
    assert not cloud.node.reports.is_synchronized and not cloud.node.reports.is_current
    monkeypatch.undo()
    cluster.clouds[0].boot()
    wait_until_current(cluster, cloud, 20)
    assert cluster.list_numbers(2) == [0, 1]


def test_two_incomplete_copies_are_no_evidence_for_each_other(monkeypatch):
    cluster = create_cluster()
    for cloud in cluster.clouds[1:]:
        start_endless_copy(cluster, monkeypatch, cloud, {})
        cluster.scheduler.run_for(2)
    cluster.clouds[0].kill()
    restart_machines(*cluster.clouds[1:])
    cluster.scheduler.run_for(30)
    assert all(cloud.node.log.is_caught_up for cloud in cluster.clouds[1:])
    assert not any(cloud.node.reports.is_synchronized for cloud in cluster.clouds[1:])
    assert build_status(cluster.leader).health != "healthy"
    cluster.clouds[0].restore_disk({})  # Now no better copy exists.
    cluster.clouds[0].boot()
    for cloud in cluster.clouds:
        wait_until_current(cluster, cloud)


def test_two_nodes_become_current_without_the_third():
    cluster = create_cluster()
    cluster.clouds[2].kill()
    restart_machines(*cluster.clouds[:2])
    for cloud in cluster.clouds[:2]:
        wait_until_current(cluster, cloud, 5)


def test_a_resumed_node_derives_nothing_until_it_has_caught_up():
    cluster = create_cluster()
    cloud = cluster.clouds[2]
    cloud.pause()
    add_cloud_report(cluster, 0, 1)
    cluster.scheduler.run_for(20)
    cloud.resume()
    cluster.wait_until(lambda: None if cloud.node.reports.is_synchronized else "it pulls", 10, 0.001)
    assert cloud.node.reports.is_current and cluster.list_numbers(2) == [0, 1]


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_lone_node_derives_alarms_and_is_not_current(is_paused):
    cluster = create_cluster()
    cloud = cluster.clouds[2]
    if is_paused:
        cloud.pause()
    for peer in cluster.clouds[:2]:
        peer.kill()
    for _ in range(20):
        cluster.scheduler.run_for(1)
        assert is_paused or cloud.node.reports.is_synchronized
    cloud.resume()
    cluster.scheduler.run_for(catch_up.CURRENT_PEER_TIMEOUT_S + 1)
    assert cloud.node.reports.is_synchronized and not cloud.node.reports.is_current
    cluster.submit_report(create_report(1))
    cluster.wait_for_numbers([0, 1])


def test_a_node_that_has_announced_no_state_is_shown_as_catching_up(monkeypatch):
    cluster = create_cluster()
    leader = cluster.leader
    index, handle_message = (leader.index + 1) % 3, leader.reports.handle_message

    def filter_message(peer, message):
        if peer != cluster.clouds[index].name or not isinstance(message, CopyStatus):
            handle_message(peer, message)

    monkeypatch.setattr(leader.reports, "handle_message", filter_message)
    restart_machines(cluster.clouds[index])
    cluster.scheduler.run_for(5)
    assert cluster.clouds[index].node.log.is_caught_up
    assert build_status(leader).clouds[index].state == "catching_up"


def test_a_current_node_replaces_a_leader_that_copies(monkeypatch):
    cluster = create_cluster()
    cloud = cluster.clouds[2]
    start_endless_copy(cluster, monkeypatch, cloud, {})
    cluster.scheduler.run_for(2)
    assert build_status(cluster.leader).clouds[2].state == "catching_up"
    assert not build_status(cloud.node).are_reports_current
    cloud.node.log.request_leadership()
    cluster.wait_until(lambda: None if cloud.node.log.is_leader else "it does not lead", 5, 0.01)
    cluster.scheduler.run_for(4)
    assert cluster.leader.reports.is_current and not cloud.node.reports.is_current


def test_a_barrier_includes_a_row_that_only_a_peer_has():
    cluster = create_cluster()
    add_cloud_report(cluster, 1, 1)
    barrier = cluster.clouds[0].node.reports.catch_up
    number = barrier.start_barrier()
    cluster.wait_until(lambda: None if barrier.is_barrier_passed(number) else "it pulls", 1, 0.001)
    assert cluster.list_numbers(0) == [0, 1]


def test_a_barrier_awaits_a_row_that_was_found_damaged_after_its_pass():
    cluster = create_cluster()
    cloud = cluster.clouds[0]
    barrier = cloud.node.reports.catch_up
    number = barrier.start_barrier()
    cluster.wait_until(lambda: None if barrier.is_barrier_passed(number) else "it pulls", 1, 0.001)
    cloud.damage_row(RECORD_TABLE, 0)
    assert cloud.node.reports.tables[RECORD_TABLE].get_row(0) == b""
    assert not barrier.is_barrier_passed(number)
    cluster.wait_until(lambda: None if barrier.is_barrier_passed(number) else "it pulls", 2, 0.001)
    assert cluster.list_numbers(0) == [0]


def test_a_copy_includes_the_cursors_so_that_no_report_is_read_again():
    cluster = ReportCluster()
    cluster.submit_report(create_report(0))
    cluster.wait_for_numbers([0])
    cloud = cluster.clouds[2]
    cloud.restore_disk({})
    cloud.boot()
    cluster.scheduler.run_for(5)
    assert cluster.list_numbers(2) == [0] and not cloud.host.counters["stored_reports"]
    cluster.submit_report(create_report(1))
    cluster.scheduler.run_for(3)
    assert cloud.host.counters["stored_reports"] == 1


def test_a_damaged_completion_record_counts_as_an_incomplete_copy():
    cluster = create_cluster()
    cloud = cluster.clouds[2]
    cloud.damage_row(catch_up.COPY_TABLE, 0)
    restart_machines(cloud)
    assert not cloud.node.reports.catch_up.is_complete
    wait_until_current(cluster, cloud)
    assert not find_damaged_rows(cloud.disk)


def test_no_district_counts_as_reported_after_all_nodes_were_paused_until_its_gateway_reports_again():
    cluster = create_cluster()
    reports = cluster.clouds[0].node.reports
    assert reports.list_reported_districts().all()
    for cloud in cluster.clouds:
        cloud.pause()
    cluster.gateways[0].kill()
    cluster.scheduler.run_for(service.MAX_PAUSE_S + 2)
    for cloud in cluster.clouds:
        cloud.resume()
    assert not reports.list_reported_districts().any()
    cluster.scheduler.run_for(15)
    assert reports.list_reported_districts().tolist() == [False, True, True]


def test_a_new_cluster_starts_without_the_node_that_accepted_the_bootstrap():
    cluster = SimulatedCluster(create_deployment(3, (0, 1, 2), 2.0), seed=1)
    for cloud in cluster.clouds:
        cloud.boot()
    cluster.scheduler.run_for(2)
    cluster.clouds[0].kill()
    for gateway in cluster.gateways:
        gateway.boot()
    for cloud in cluster.clouds[1:]:
        wait_until_current(cluster, cloud, catch_up.RECONNECT_TIMEOUT_S + 5)


@pytest.mark.parametrize("duration_s", [7, 30])
def test_a_node_whose_clocks_stopped_learns_of_its_absence_from_its_peers(monkeypatch, duration_s):
    cluster = create_cluster()
    cloud = cluster.clouds[2]
    monkeypatch.setattr(cloud.node.reports.catch_up, "_check_absence", lambda: None)
    cloud.pause()
    add_cloud_report(cluster, 0, 1)
    cluster.scheduler.run_for(duration_s)
    block_rows(monkeypatch, cloud)
    cloud.resume()
    cluster.scheduler.run_for(3)
    assert not cloud.node.reports.is_synchronized
    assert all(peer.node.reports.is_current for peer in cluster.clouds[:2])


def test_a_node_that_ends_during_each_start_blocks_no_other(monkeypatch):
    cluster = create_cluster()
    failing = cluster.clouds[2]
    failing.kill()
    restart_machines(*cluster.clouds[:2])
    for _ in range(int(catch_up.RECONNECT_TIMEOUT_S) // 3 + 2):
        with monkeypatch.context() as patches:
            patches.setattr(service.ReportService, "_load_tables", lambda _: None)
            failing.boot()
        cluster.scheduler.run_for(2)
        failing.kill()
        cluster.scheduler.run_for(1)
    assert all(cloud.node.reports.is_current for cloud in cluster.clouds[:2])


def test_a_node_that_its_peers_do_not_hear_derives_alarms_and_is_not_current(monkeypatch):
    """The sessions stay open."""
    cluster = create_cluster()
    cloud, send = cluster.clouds[2], cluster.clouds[2].host.transport.send
    monkeypatch.setattr(
        cloud.host.transport,
        "send",
        lambda peers, message: send([name for name in peers if "cloud" not in name], message),
    )
    for _ in range(100):
        cluster.scheduler.run_for(0.2)
        assert cloud.node.reports.is_synchronized
    assert not cloud.node.reports.is_current
