"""A restore merges a backup's reports only after its commit, and lasts until two cloud nodes have them."""

import random
import zlib
from functools import reduce
from types import SimpleNamespace

import msgspec
import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.dispatch.alarm_list import AlarmList
from maskvote.cloud.dispatch.event_stream import EventStream
from maskvote.cloud.reports import backup_pages
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.backup_pages import Page, decode_page, export_pages, extend_pages_hash
from maskvote.cloud.reports.pending_reports import get_pending_reports
from maskvote.cloud.reports.record_codec import decompress_record
from maskvote.cloud.reports.uploads import CURSOR_TABLE
from maskvote.cloud.restore import report_restorer
from maskvote.cloud.restore.staged_pages import HEADER_TABLE, PAGE_TABLE
from maskvote.cloud.state import commands
from maskvote.consensus.restore import LogIntactError
from maskvote.errors import InputError, StalledError
from maskvote.protocol.report_backhaul import MigratedState
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource, Report, Stamp
from maskvote.runtime.store import find_damaged_rows
from tests.reports.report_harness import JOURNAL_ID, ReportCluster, create_report, restart_machines
from tests.reports.test_catch_up import block_rows
from tests.reports.test_replication import save_report


class RestoredCluster(ReportCluster):
    """Only the backup has batch 0 of sensor 0."""

    def __init__(self):
        super().__init__()
        save_report(self, 0)
        self.save_backup()

    def save_backup(self):
        self.backup, (page_count, pages) = self.take_backup(), export_pages(self.leader.reports)
        self.pages = list(pages)
        assert len(self.pages) == page_count

    def lose_cloud_disks(self):
        for cloud in self.clouds:
            cloud.restore_disk({})
        restart_machines(*self.clouds)
        self.scheduler.run_for(2)

    def stage_pages(self, cloud_index=0):
        self.clouds[cloud_index].node.report_restorer.stage_pages(b"", self.pages)
        self.clouds[cloud_index].host.flush()

    def commit_restore(self, **options):
        self._command_count += 1
        request = commands.CommandRequest(f"restore-{self._command_count}", commands.RecordRecovery(0))
        pages_hash = reduce(extend_pages_hash, self.pages, b"")
        return self._wait_for_result(
            self.start_recovery(request, self.backup, pages_hash=pages_hash, **options)
        )

    def is_pending(self):
        return all(get_pending_reports(cloud.node.state) for cloud in self.clouds if cloud.node)

    def wait_for_restore(self):
        self.scheduler.run_for(0.1)
        self.wait_until(lambda: "the reports are pending" if self.is_pending() else None, 20, 0.001)


def test_a_restore_has_the_backups_reports_and_the_later_ones_of_the_gateways():
    cluster = RestoredCluster()
    cluster.submit_report(create_report(1))
    cluster.wait_for_numbers([0, 1])
    cluster.lose_cloud_disks()
    cluster.stage_pages(2)
    cluster.commit_restore()
    cluster.wait_for_numbers([0, 1])
    cluster.scheduler.run_for(3)
    assert not any(cloud.disk.durable.get(PAGE_TABLE) for cloud in cluster.clouds)


def test_the_backups_cursors_skip_the_reports_that_it_has():
    cluster = RestoredCluster()
    cluster.submit_report(create_report(1))
    cluster.wait_for_numbers([0, 1])
    cluster.save_backup()
    cluster.submit_report(create_report(2))
    cluster.lose_cloud_disks()
    cluster.stage_pages()
    cluster.commit_restore()
    cluster.wait_for_numbers([0, 1, 2])
    cluster.scheduler.run_for(3)
    assert max(cloud.host.counters["stored_reports"] for cloud in cluster.clouds) == 1


def test_the_reports_survive_the_loss_of_any_node_once_the_restore_has_finished():
    cluster = RestoredCluster()
    cluster.lose_cloud_disks()
    cluster.stage_pages()
    cluster.commit_restore()
    cluster.wait_for_restore()
    cluster.clouds[0].restore_disk({})
    cluster.clouds[0].boot()
    cluster.wait_for_numbers([0])


def test_the_third_node_is_not_current_when_the_other_two_finish_a_restore(monkeypatch):
    """Its first passes end before any node has the backup's rows."""
    cluster = RestoredCluster()
    cluster.lose_cloud_disks()
    cluster.commit_restore()
    cluster.scheduler.run_for(5)
    block_rows(monkeypatch, cluster.clouds[2])
    cluster.stage_pages()
    cluster.wait_for_restore()
    cluster.scheduler.run_for(5)
    reports = cluster.clouds[2].node.reports
    assert not cluster.list_numbers(2) and not reports.is_current and not reports.catch_up.is_complete


def test_a_refused_restore_merges_no_row_and_announces_nothing():
    cluster, starts = RestoredCluster(), []
    cluster.lose_cloud_disks()
    cluster.run_recovery(cluster.backup)
    cluster.scheduler.run_for(3)
    cluster.stage_pages()
    with pytest.raises(LogIntactError):
        cluster.commit_restore(on_start=lambda: starts.append(True))
    cluster.scheduler.run_for(5)
    assert not starts and not any(map(cluster.list_numbers, range(3)))


def test_unused_pages_expire(monkeypatch):
    monkeypatch.setattr(report_restorer, "PAGE_RETENTION_S", 2)
    monkeypatch.setattr(report_restorer, "IDLE_DELAY_S", 1)
    cluster = RestoredCluster()
    cluster.stage_pages()
    assert cluster.clouds[0].disk.durable[PAGE_TABLE]
    cluster.scheduler.run_for(4)
    assert not cluster.clouds[0].disk.durable[PAGE_TABLE]


@pytest.mark.parametrize("damaged_table", [None, PAGE_TABLE, HEADER_TABLE])
def test_a_restore_whose_pages_are_lost_waits_until_they_are_sent_again(damaged_table):
    cluster = RestoredCluster()
    cluster.lose_cloud_disks()
    if damaged_table:
        cluster.stage_pages()
        cluster.clouds[0].damage_row(damaged_table, 0)
        restart_machines(cluster.clouds[0])
        cluster.scheduler.run_for(1)
    cluster.commit_restore()
    cluster.scheduler.run_for(20)
    assert cluster.is_pending() and not any(cloud.node.reports.is_synchronized for cloud in cluster.clouds)
    assert "restore FILE --after-disk-loss" in build_status(cluster.leader).advice
    assert not find_damaged_rows(cluster.clouds[0].disk)
    cluster.stage_pages(1)
    cluster.wait_for_restore()
    cluster.wait_for_numbers([0])


def test_a_merge_continues_after_a_power_cut(monkeypatch):
    monkeypatch.setattr(report_restorer, "STEP_COST", 1)
    monkeypatch.setattr(report_restorer, "STEP_DELAY_S", 0.5)
    cluster = RestoredCluster()
    cluster.lose_cloud_disks()
    cluster.stage_pages()
    cluster.commit_restore()
    cloud, page_count = cluster.clouds[0], len(cluster.pages)

    def count_pages():
        return cloud.node.report_restorer.get_progress().unmerged_page_count

    cluster.wait_until(lambda: None if count_pages() < page_count else "no page is merged", 5, 0.1)
    cloud.node.report_restorer.stage_pages(b"", cluster.pages[-1:])  # Another upload replaces nothing.
    cloud.cut_power()
    cloud.boot()
    assert 0 < count_pages() < page_count
    cluster.wait_for_restore()
    cluster.wait_for_numbers([0])


def test_rows_of_sensors_that_the_backups_log_lacks_are_not_merged_into_later_ones():
    cluster = RestoredCluster()
    record = cluster.leader.reports.records.get_row(0)
    cluster.pages.insert(0, msgspec.msgpack.encode(Page(RECORD_TABLE, {3: record, 2**62: record})))
    cluster.lose_cloud_disks()
    cluster.commit_restore()
    cluster.run_command(commands.EnrollSensors(["later"], ["district-0"]), is_immediate=True)
    cluster.stage_pages()
    cluster.wait_for_numbers([0])
    assert cluster.list_numbers(0, sensor=3) == []


def test_a_backup_fails_if_it_meets_a_damaged_row():
    cluster = RestoredCluster()
    cluster.find_leader().damage_row(RECORD_TABLE, 0)
    with pytest.raises(StalledError, match="1 rows were damaged"):
        cluster.save_backup()


def validate_page(reports, page):
    if page.table == RECORD_TABLE:
        backup_pages.validate_records(page)
    else:
        list(backup_pages.validate_rows(reports, page))


def mutate_bytes(generator, data):
    data = bytearray(data)
    for _ in range(generator.choice([1, 1, 2, 8])):
        index = generator.randrange(len(data)) if data else 0
        length, replacement = generator.choice(
            [(1, generator.randbytes(1))] * 4
            + [(4, b"\xff" * 4), (4, bytes(4)), (4, generator.randbytes(4)), (len(data), b""), (0, b"\1")]
        )
        data[index : index + length] = replacement
    return bytes(data)


def mutate_row(generator, table, row):
    if table == RECORD_TABLE and generator.random() < 0.9:
        content = mutate_bytes(generator, decompress_record(row)[0])
        return zlib.compress(content, wbits=-zlib.MAX_WBITS)
    return mutate_bytes(generator, row)


def create_cluster_with_alarm():
    cluster = RestoredCluster()
    times_s = [int(cluster.now_s) - age * 86400 for age in range(6, 0, -1)]
    batches = tuple(
        Batch(BatchSource.IMPORT_WITH_ALARMS, UNKNOWN_STAMP, UNKNOWN_STAMP, 1, time_s, time_s, 200, 1)
        for time_s in times_s
    )
    cluster.submit_report(create_report(0, score_bin=200, release=1))
    cluster.submit_report(Report(JOURNAL_ID, Stamp(1, 9), 1, 1, batches, None))
    cluster.wait_until(lambda: None if cluster.leader.field.monitor.read_events(0) else "no alarm", 10)
    ranges = commands.LabelRanges([times_s[0]], [times_s[2]], [2])
    cluster.run_command(commands.ImportLabels([cluster.sensors[0].name], ranges))
    reports = cluster.leader.reports
    reports.migrated.merge_row(0, msgspec.msgpack.encode(MigratedState(bytes(52), [(1, 1, 150, 9)])))
    reports.devices.table.merge_row(0, bytes(64 * reports.devices.row_type.itemsize))
    cluster.scheduler.run_for(0.1)  # The device row is written back.
    cluster.save_backup()
    return cluster


@pytest.mark.parametrize("seed", range(4))
def test_a_mutated_row_is_refused_or_ends_no_node(seed):
    cluster, generator = create_cluster_with_alarm(), random.Random(seed)
    pages, cloud = list(map(decode_page, cluster.pages)), cluster.find_leader()
    assert {page.table for page in pages} == {*cloud.node.reports.tables, CURSOR_TABLE}
    node, refused_count, snapshot = cloud.node, 0, cloud.disk.take_snapshot()
    for page in pages:
        validate_page(node.reports, page)
    for page in generator.choices(pages + pages[:1] * 4, k=400):
        original = page.rows[0]
        mutated = Page(page.table, {0: mutate_row(generator, page.table, original)})
        try:
            validate_page(node.reports, mutated)
        except InputError:
            refused_count += 1
            continue
        if page.table != CURSOR_TABLE:
            table = node.reports.tables[page.table]
            table.replace_row(0, table.get_row(0), mutated.rows[0])
            derive_and_list_alarms(node)
            table.merge_row(0, original)
            derive_and_list_alarms(node)
            for table in node.reports.tables.values():
                table.replace_row(0, table.get_row(0), snapshot[table.name][0])
    assert 0 < refused_count < 400


def derive_and_list_alarms(node):
    node.field.deriver.update_sensor(0)
    node.field.monitor._sweep_sensors(0)
    snapshot = node.dispatch.take_snapshot()
    AlarmList(snapshot)
    EventStream(snapshot, node.state.next_fleet.get_districts()).read_page(None, 100, 100.0, True)


@pytest.mark.parametrize(
    "page",
    [["unknown", {0: b"x"}], [RECORD_TABLE, {-1: b"x"}], [CURSOR_TABLE, {2**40: b"\x92\xc4\0\0"}], [0]],
)
def test_a_page_with_an_invalid_table_or_key_is_refused(page):
    with pytest.raises(InputError, match="backup"):
        validate_page(SimpleNamespace(tables={}), decode_page(msgspec.msgpack.encode(page)))
