"""A backup waits for the reports that the gateways replay after a loss, or names those gateways."""

from types import SimpleNamespace

import pytest

from maskvote.cli.status import _find_unready_nodes
from maskvote.cloud.api.field_reads import FieldReader
from maskvote.cloud.api.status import build_status
from maskvote.cloud.reports import replays
from maskvote.gateway import report_uploader
from tests.reports.report_harness import create_report, restart_machines
from tests.reports.test_restored_reports import RestoredCluster

BATCH_COUNT = 40


def wait_for_barrier(cluster, reports, number, timeout_s=60):
    cluster.wait_until(lambda: None if reports.catch_up.is_barrier_passed(number) else "it waits", timeout_s)


def pass_barrier(cluster):
    reports = cluster.clouds[0].node.reports
    wait_for_barrier(cluster, reports, reports.catch_up.start_barrier())
    return reports.replays.select_unfinished_gateways(range(3))


@pytest.fixture
def cluster(monkeypatch):
    """It is restored, and gateway 0 replays one of the batches that the backup lacks every 0.5 s."""
    cluster = RestoredCluster()
    for number in range(1, BATCH_COUNT):
        cluster.submit_report(create_report(number))
    cluster.wait_for_numbers(range(BATCH_COUNT))
    schedule_upload = report_uploader.ReportUploader._schedule_upload
    monkeypatch.setattr(report_uploader, "SLOW_UPLOAD_SIZE_BYTES", 1)
    monkeypatch.setattr(report_uploader, "FAST_UPLOAD_SIZE_BYTES", 1)
    monkeypatch.setattr(report_uploader, "WINDOW_BYTES_PER_REPORT", 0)
    monkeypatch.setattr(
        report_uploader.ReportUploader,
        "_schedule_upload",
        lambda self, lane, _: schedule_upload(self, lane, 0.5),
    )
    cluster.lose_cloud_disks()
    cluster.stage_pages()
    cluster.commit_restore()
    cluster.wait_for_restore()
    return cluster


@pytest.mark.parametrize("restarted", ["none", "clouds", "gateways"])
def test_a_backup_after_a_restore_has_the_replayed_reports(cluster, restarted):
    if restarted != "none":
        cluster.scheduler.run_for(3)
        restart_machines(*getattr(cluster, restarted))
    assert pass_barrier(cluster) == []
    assert cluster.list_numbers(0) == list(range(BATCH_COUNT))


def test_the_status_shows_a_replay_until_it_ends(cluster):
    cluster.scheduler.run_for(5)
    status = build_status(cluster.leader)
    assert not status.are_reports_current and "replay their reports: gateway-0" in status.reason
    cluster.wait_for_numbers(range(BATCH_COUNT), timeout_s=30)
    cluster.scheduler.run_for(1)
    status = build_status(cluster.leader)
    assert status.are_reports_current and "replay" not in status.reason


def test_no_alarm_list_is_current_until_a_replay_ends(cluster):
    reader, batch_counts = FieldReader(cluster.leader), set()
    cluster.wait_until(
        lambda: None if cluster.leader.reports.replays.list_replaying_gateways() else "none", 9
    )
    for step in range(400):
        if step == 30:
            restart_machines(cluster.gateways[0])
        cluster.scheduler.run_for(0.1)
        if reader.take_snapshot().is_current:
            batch_counts.add(len(cluster.leader.reports.read_journals(0)[0].batches))
    assert batch_counts == {BATCH_COUNT}


def test_a_gateways_restart_leaves_the_alarm_list_current():
    cluster = RestoredCluster()
    cluster.scheduler.run_for(5)
    reader = FieldReader(cluster.leader)
    restart_machines(cluster.gateways[0])
    for _ in range(50):
        cluster.scheduler.run_for(0.1)
        assert reader.take_snapshot().is_current


def test_later_reports_do_not_extend_a_replay(cluster):
    cluster.scheduler.run_for(3)
    for number in range(200):
        cluster.submit_report(create_report(number), sensor=2)
    assert pass_barrier(cluster) == [] and len(cluster.list_numbers(0, sensor=2)) < 200


def test_a_gateway_that_reconnects_without_an_upload_is_named_and_prevents_no_backup(monkeypatch):
    cluster = RestoredCluster()
    cluster.scheduler.run_for(5)
    monkeypatch.setattr(report_uploader.ReportUploader, "_handle_request", lambda *_: None)
    reports, statuses = cluster.leader.reports, []
    for _ in range(4):
        restart_machines(cluster.gateways[0])
        number = reports.catch_up.start_barrier()
        cluster.scheduler.run_for(8)
        statuses.append(build_status(cluster.leader))
    assert reports.catch_up.is_barrier_passed(number)
    assert not statuses[0].are_reports_current and "upload is awaited: gateway-0" in statuses[0].reason
    client = SimpleNamespace(
        get_status=lambda: statuses[0], get_node_status=lambda _: statuses[0], addresses=[]
    )
    assert "upload is awaited: gateway-0" in _find_unready_nodes(client)
    assert statuses[-1].are_reports_current and "is awaited" not in statuses[-1].reason


@pytest.mark.parametrize("fault", ["gateway_down", "endless"])
def test_a_replay_that_does_not_end_is_named_and_prevents_no_backup(cluster, monkeypatch, fault):
    cluster.scheduler.run_for(3)
    if fault == "gateway_down":
        cluster.gateways[0].kill()
    else:
        monkeypatch.setattr(replays, "MAX_REPLAY_S", 5)
        restart_machines(cluster.clouds[0])
    assert pass_barrier(cluster) == [0] and cluster.clouds[0].node.reports.is_answer_current
    assert len(cluster.list_numbers(0)) < BATCH_COUNT
