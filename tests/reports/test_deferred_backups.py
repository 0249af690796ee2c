"""A backup has the deferred reports, or fails."""

from functools import partial

import pytest

from maskvote.cloud.reports import pending_copy, record_store
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.backup_pages import decode_page, export_pages
from maskvote.cloud.reports.records import Record
from maskvote.errors import StalledError
from tests.reports import test_shares
from tests.reports.report_harness import ReportCluster, create_report, restart_machines
from tests.reports.test_replays import wait_for_barrier
from tests.reports.test_restored_reports import RestoredCluster, validate_page

cluster = test_shares.cluster


def count_exported_batches(cluster):
    reports = cluster.clouds[0].node.reports
    number = reports.catch_up.start_barrier()
    cluster.wait_until(lambda: None if reports.catch_up.is_barrier_passed(number) else "it pulls", 5, 0.001)
    (row,) = (
        page.rows[0] for page in map(decode_page, export_pages(reports)[1]) if page.table == RECORD_TABLE
    )
    (journal,) = Record(row).list_journals()
    return len(journal.batches)


def test_a_backup_fails_if_it_meets_a_damaged_deferred_report(cluster):
    test_shares.defer_report(cluster)
    assert count_exported_batches(cluster) == test_shares.LARGE_BATCH_COUNT + 1
    test_shares.damage_last_report(cluster.clouds[0])
    with pytest.raises(StalledError, match="1 rows were damaged"):
        count_exported_batches(cluster)


def test_a_backup_sees_its_peers_progress_and_awaits_no_later_deferred_report(cluster, monkeypatch):
    """Each page has one sensor, and takes 1.5 s. Sensor 0 keeps reporting beyond its share."""
    monkeypatch.setattr(record_store, "MAX_SMALL_FACT_COUNT", -1)
    for name in ("MIN_PAGE_SIZE_BYTES", "MAX_PAGE_SIZE_BYTES"):
        monkeypatch.setattr(pending_copy, name, 1)
    handle_receipt = pending_copy.PendingCopy.handle_receipt
    monkeypatch.setattr(
        pending_copy.PendingCopy,
        "handle_receipt",
        lambda self, request_id: self._host.clock.call_later(1.5, partial(handle_receipt, self, request_id)),
    )
    for cloud in cluster.clouds:
        cloud.node.reports.records.has_due_reports = lambda _: False
    cluster.clouds[0].kill()
    for sensor in range(3):
        cluster.submit_report(create_report(200), sensor, gateway=sensor)
    cluster.scheduler.run_for(2)
    cluster.gateways[2].kill()
    cluster.clouds[0].boot()
    reports = cluster.clouds[0].node.reports
    cluster.wait_until(lambda: None if reports.is_current else "it catches up", 10)
    assert not cluster.list_numbers(0, sensor=2)
    number, counts = reports.catch_up.start_barrier(), set()
    for first_number in range(201, 216):
        cluster.submit_report(create_report(first_number))
        cluster.scheduler.run_for(0.5)
        counts.add(reports.catch_up.count_required_buckets())
    assert reports.catch_up.is_barrier_passed(number) and len(counts - {0}) > 1
    assert cluster.list_numbers(0, sensor=2) == [200]


def test_a_backup_has_reports_that_only_peers_have_deferred(cluster):
    test_shares.defer_report(cluster)
    for gateway in cluster.gateways:
        gateway.kill()
    cluster.clouds[0].node.reports.records.pending.discard_reports(0)  # as if this node had been down
    assert count_exported_batches(cluster) == test_shares.LARGE_BATCH_COUNT + 1


@pytest.fixture
def failing_merge(monkeypatch):
    """Merging batch 7 raises until `undo` of the result."""
    add_report = Record.add_report

    def add_failing_report(self, report, *rest):
        if report.first_number == 7:
            raise ValueError("injected")
        add_report(self, report, *rest)

    monkeypatch.setattr(Record, "add_report", add_failing_report)
    monkeypatch.setattr(record_store, "RETRY_DELAY_S", 15)
    return monkeypatch


@pytest.mark.parametrize("sensor", [0, 2], ids=["with a record", "first report"])
def test_a_report_that_only_a_peer_has_and_cannot_merge_is_backed_up_and_restored(failing_merge, sensor):
    cluster = RestoredCluster()
    cluster.clouds[0].kill()
    cluster.submit_report(create_report(7), sensor)
    cluster.scheduler.run_for(2)
    cluster.gateways[0].restore_disk({})
    restart_machines(cluster.gateways[0], cluster.clouds[0])
    reports = cluster.clouds[0].node.reports
    for _ in range(2):
        number = reports.catch_up.start_barrier()
        wait_for_barrier(cluster, reports, number)
    assert len(reports.records.pending.read_reports(sensor).reports) <= 2  # one for each peer's arrival
    cluster.backup, cluster.pages = cluster.take_backup(), list(export_pages(reports)[1])
    for page in map(decode_page, cluster.pages):
        validate_page(reports, page)
    cluster.lose_cloud_disks()
    cluster.stage_pages()
    cluster.commit_restore()
    cluster.wait_for_restore()
    failing_merge.undo()
    cluster.wait_for_numbers([0, 7] if sensor == 0 else [7], sensor, timeout_s=30)


def test_a_backup_has_a_first_report_that_its_own_node_cannot_merge(failing_merge):
    cluster = ReportCluster()
    cluster.submit_report(create_report(7))
    cluster.scheduler.run_for(2)
    pages = list(map(decode_page, export_pages(cluster.leader.reports)[1]))
    failing_merge.undo()
    (row,) = (page.rows[0] for page in pages if page.table == RECORD_TABLE)
    assert [stored.number for stored in Record(row).list_journals()[0].batches] == [7]


def test_a_restore_inserts_a_row_with_its_deferred_reports_for_the_peers_to_copy(cluster):
    test_shares.defer_report(cluster)
    records = cluster.clouds[0].node.reports.records
    assert records.import_row(1, row := records.export_row(0)) and records.get_row(1) == row
    cluster.wait_for_numbers(range(test_shares.LARGE_BATCH_COUNT + 1), sensor=1)
