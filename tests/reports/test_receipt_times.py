"""A late or replayed report keeps its night, and its bounds as far as a cloud node has seen it."""

import pytest
from msgspec.structs import replace

from maskvote.field.night_calendar import DAY_S, HOUR_S, load_calendar
from maskvote.gateway.report_queue import REPORT_TABLE
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp
from tests.reports.report_harness import JOURNAL_ID, ReportCluster, create_report, restart_machines
from tests.reports.test_restored_reports import RestoredCluster


def set_clocks(cluster, offset_s):
    for machine in cluster.servers:
        machine.set_clock_offset(offset_s)
    cluster.scheduler.run_for(3)


def report_nights(cluster, night_count):
    """The sensor has power once a night, although it plans to sleep for an hour. Return the true times."""
    times_s = []
    for number in range(night_count):
        set_clocks(cluster, number * DAY_S)
        stamp = Stamp(1 + number, 60 * number)
        cluster.submit_report(
            Report(JOURNAL_ID, stamp, 0, number, (Batch(BatchSource.STAMPS, stamp, stamp, 1),))
        )
        times_s.append(cluster.now_s + number * DAY_S)
        cluster.scheduler.run_for(3)
    return times_s


def date_batches(cluster, cloud):
    (journal,) = cluster.read_journals(cloud)
    return journal.date_batches(load_calendar(), cluster.clouds[cloud].node.reports.clock.get_time_s())[1]


def test_reports_of_a_cloud_outage_get_the_nights_of_their_receipts_and_no_bound_from_them():
    cluster = ReportCluster()
    for cloud in cluster.clouds:
        cloud.kill()
    times_s = report_nights(cluster, 4)
    restart_machines(*cluster.clouds)
    cluster.wait_for_numbers(range(4))
    dates = date_batches(cluster, 0)
    assert [date.time_s for date in dates] == pytest.approx(times_s, abs=120)
    assert all(date.clip_times.latest_s >= times_s[-1] for date in dates)


@pytest.mark.parametrize("is_restarted_twice", [False, True])
def test_a_gateway_that_restarts_in_an_outage_merges_no_nights(is_restarted_twice):
    """Gateway 0 runs throughout, and has the time of each receipt."""
    cluster, times_s = ReportCluster(), []
    for cloud in cluster.clouds:
        cloud.kill()
    if is_restarted_twice:
        restart_machines(cluster.gateways[1])
    for number in range(4):
        set_clocks(cluster, number * DAY_S)
        stamp = Stamp(1 + number, 60 * number)
        report = Report(JOURNAL_ID, stamp, 0, number, (Batch(BatchSource.STAMPS, stamp, stamp, 1),))
        for gateway in range(2):
            cluster.submit_report(report, gateway=gateway)
        times_s.append(cluster.now_s + number * DAY_S)
        cluster.scheduler.run_for(3)
    restart_machines(cluster.gateways[1], *cluster.clouds)
    cluster.wait_for_numbers(range(4))
    cluster.scheduler.run_for(10)
    assert [date.time_s for date in date_batches(cluster, 0)] == pytest.approx(times_s, abs=120)


@pytest.mark.parametrize("is_forged", [False, True])
def test_replayed_reports_keep_the_arrivals_that_a_cloud_node_has_proven(is_forged):
    cluster = ReportCluster()
    snapshots = [cloud.disk.take_snapshot() for cloud in cluster.clouds]
    times_s = report_nights(cluster, 3)
    restart_machines(cluster.gateways[0])
    queue = cluster.get_relay(0).queue
    build_report = queue._build_forwarded_report
    if is_forged:
        queue._build_forwarded_report = lambda *row: replace(
            report := build_report(*row), arrival_s=report.arrival_s - HOUR_S
        )
    for cloud, snapshot in zip(cluster.clouds, snapshots, strict=True):
        cloud.restore_disk(snapshot)
    restart_machines(*cluster.clouds)
    cluster.wait_for_numbers(range(3))
    cluster.scheduler.run_for(3)
    expected = [times_s[-1]] * 3 if is_forged else times_s
    assert [date.clip_times.latest_s for date in date_batches(cluster, 0)] == pytest.approx(expected, abs=150)


@pytest.mark.parametrize("boot_count", [1, 2])
def test_a_gateway_that_starts_with_a_wrong_clock_keeps_its_reports_for_16_days(boot_count):
    cluster = ReportCluster()
    gateway = cluster.gateways[0]
    for cloud in cluster.clouds:
        cloud.kill()
    gateway.set_clock_offset(-20 * DAY_S)
    restart_machines(gateway)
    cluster.submit_report(create_report(0))
    restart_machines(*[gateway] * (boot_count - 1), *cluster.clouds)
    cluster.wait_for_numbers([0])
    cluster.scheduler.run_for(2)
    restart_machines(gateway)
    assert not cluster.read_journals(0)[0].receipt_times_s
    for day_count, row_count in ((15, 1), (17, 0)):
        set_clocks(cluster, day_count * DAY_S)
        assert len(gateway.disk.scan(REPORT_TABLE)) == row_count


@pytest.mark.parametrize("reuses_number", [True, False])
def test_a_gateway_without_the_earlier_reports_learns_of_a_restored_sensor_from_the_cloud(reuses_number):
    cluster = ReportCluster()
    cluster.submit_report(replace(create_report(0, 2), stamp=Stamp(4, 9)), gateway=1)
    cluster.wait_for_numbers([0, 1])
    set_clocks(cluster, DAY_S)
    token, restored = HeldToken(cluster.fetch_token(), Stamp(1, 2)), create_report(2 - reuses_number)
    batch = replace(restored.batches[0], clip_count=5)
    restored = replace(restored, batches=(batch,), token=None if reuses_number else token)
    assert not cluster.submit_report(restored).is_conflict
    cluster.scheduler.run_for(2)
    assert cluster.submit_report(create_report(3)).is_conflict
    assert not cluster.submit_report(create_report(0, journal_id=b"new")).is_conflict


def test_a_restore_gets_the_contacts_that_have_followed_its_backups_cursors():
    cluster = RestoredCluster()
    cluster.submit_report(create_report(1))
    cluster.scheduler.run_for(2)
    cluster.save_backup()
    set_clocks(cluster, DAY_S)
    cluster.fetch_token()
    cluster.scheduler.run_for(2)
    cluster.lose_cloud_disks()
    cluster.stage_pages()
    cluster.commit_restore()
    cluster.wait_for_restore()
    cluster.scheduler.run_for(5)
    assert cluster.leader.reports.contacts.get_rows()["contact_s"][0] > cluster.now_s + DAY_S - 60
