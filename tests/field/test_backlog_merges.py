"""In a backlog the workers merge the reports, and no gateway or tampered sensor can starve a leak."""

import random
from itertools import islice
from types import SimpleNamespace

import pytest

from maskvote.cloud.field import update_priorities, update_scheduler
from maskvote.cloud.field.update_priorities import QueueKind, UpdateQueues
from maskvote.cloud.reports import anti_entropy
from maskvote.cloud.reports.record_store import RecordTable
from tests.field import test_update_scheduler
from tests.field.test_update_scheduler import (
    SENSOR_COUNT,
    count_derived_sensors,
    create_cluster,
    report_at_once,
)
from tests.reports import test_catch_up as catch_up

large_records = test_update_scheduler.large_records


@pytest.fixture
def merged_sensors(monkeypatch):
    """Those whose reports an event loop has merged."""
    sensors, merge_reports = [], RecordTable._merge_reports

    def record_merge(self, sensor, *arguments):
        sensors.append(sensor)
        return merge_reports(self, sensor, *arguments)

    monkeypatch.setattr(RecordTable, "_merge_reports", record_merge)
    return sensors


@pytest.fixture(params=["small", "large"])
def use_workers(request, monkeypatch, large_records):
    """Call it to make a backlog of every report, or a large record of every one."""
    if request.param == "large":
        return large_records
    return lambda: monkeypatch.setattr(update_scheduler, "MAX_INLINE_SENSOR_COUNT", -1)


def test_the_workers_merge_a_backlogs_reports(merged_sensors, use_workers):
    cluster = create_cluster(0.01)
    previous_nights = cluster.take_snapshot().summaries["night"].copy()
    use_workers()
    merged_sensors.clear()
    report_at_once(cluster, dict.fromkeys(range(SENSOR_COUNT), "Q"))
    cluster.scheduler.run_for(3)
    assert count_derived_sensors(cluster, previous_nights) == SENSOR_COUNT and not merged_sensors
    assert not any(cloud.node.reports.records.pending.pending_count for cloud in cluster.clouds)


def test_reports_that_arrive_during_each_job_starve_no_leak_and_are_kept(monkeypatch, use_workers):
    cluster = create_cluster(2.0)
    use_workers()
    monkeypatch.setattr(update_priorities, "MAX_LIGHT_WEIGHT", 0)
    previous_count = len(cluster.leader.reports.read_journals(0)[0].batches)
    report_at_once(cluster, {0: "LLL"})
    for _ in range(12):
        cluster.scheduler.run_for(0.6)
        report_at_once(cluster, {0: "L"})
    assert cluster.list_history() == ["1 leak"]
    cluster.scheduler.run_for(20)
    for cloud in cluster.clouds:
        assert len(cloud.node.reports.read_journals(0)[0].batches) == previous_count + 15


def test_a_light_large_record_overtakes_those_that_flood(large_records):
    cluster = create_cluster(2.0)
    large_records()
    report_at_once(cluster, dict.fromkeys(range(1, SENSOR_COUNT), "L" * 16))
    cluster.scheduler.run_for(1)
    report_at_once(cluster, {0: "LLL"})
    cluster.scheduler.run_for(7)
    assert cluster.list_history() == ["1 leak"] and cluster.list_alarms().leak_count < SENSOR_COUNT // 2


def test_new_leaks_beyond_their_share_of_the_event_loop_go_to_the_workers(monkeypatch):
    """The node's clock advances by 50 ms in each analysis on the event loop."""
    cluster, inline_sensors = create_cluster(0.1), []
    monkeypatch.setattr(update_scheduler, "MAX_INLINE_SENSOR_COUNT", -1)
    monkeypatch.setattr(update_scheduler, "UPDATES_PER_STEP", 1)
    monkeypatch.setattr(anti_entropy, "BUSY_BUCKET_COUNT", 0)
    node = cluster.leader
    node.reports.throttle_copies(lambda: True)  # A peer's row would invalidate a job.
    update_sensor = node.field.deriver.update_sensor

    def update_slowly(sensor, analysis):
        if analysis is None:
            node.host.clock.offset_s += 0.05
            inline_sensors.append(sensor)
        return update_sensor(sensor, analysis)

    monkeypatch.setattr(node.field.deriver, "update_sensor", update_slowly)
    report_at_once(cluster, dict.fromkeys(range(SENSOR_COUNT), "LLL"))
    cluster.scheduler.run_for(2)
    assert node.field.deriver.summaries.get_rows()["is_suspect"].all() and len(inline_sensors) <= 2


def test_a_throttled_node_pulls_its_peers_rows_in_a_pass(monkeypatch):
    cluster = catch_up.create_cluster()
    monkeypatch.setattr(anti_entropy, "BUSY_BUCKET_COUNT", 0)
    reports = cluster.clouds[0].node.reports
    reports.throttle_copies(lambda: True)
    catch_up.add_cloud_report(cluster, 1, 1)
    cluster.scheduler.run_for(3)
    assert cluster.list_numbers(0) == [0]
    number = reports.catch_up.start_barrier()
    cluster.wait_until(lambda: None if reports.catch_up.is_barrier_passed(number) else "it pulls", 5)
    assert cluster.list_numbers(0) == [0, 1]


@pytest.mark.parametrize("seed", range(3))
def test_a_backlog_is_taken_in_ascending_runs_and_starves_no_sensor(seed):
    queues, generator = UpdateQueues(SimpleNamespace(get_time_s=float)), random.Random(seed)
    queues.add_sensors(QueueKind.ROUTINE, first := generator.sample(range(10**5), 1000))
    taken = []
    for _ in range(100):
        taken += [sensor for sensor, _ in islice(queues.take_small_records(), 10)]
        queues.add_sensors(QueueKind.ROUTINE, generator.sample(range(10**5), 10))
    assert taken == sorted(first)


@pytest.mark.parametrize("has_own_change", [False, True])
def test_a_peers_row_replaces_its_ancestor_without_a_merge(monkeypatch, has_own_change):
    cluster, merged_rows = catch_up.create_cluster(), []
    records = cluster.clouds[0].node.reports.records
    if has_own_change:
        catch_up.add_cloud_report(cluster, 0, 3)
    merge = records._merge
    monkeypatch.setattr(records, "_merge", lambda *rows: merged_rows.append(rows) or merge(*rows))
    for number in (1, 2):
        catch_up.add_cloud_report(cluster, 1, number)
    cluster.wait_for_numbers(range(3 + has_own_change))
    assert bool(merged_rows) == has_own_change


def test_a_deleted_row_has_no_ancestors():
    cluster = catch_up.create_cluster()
    records = cluster.clouds[0].node.reports.records
    digest = int(records.get_row_digests(0)[0])
    catch_up.add_cloud_report(cluster, 0, 1)
    assert records.is_ancestor(0, digest)
    records.delete_row(0)
    catch_up.add_cloud_report(cluster, 0, 2)
    assert not records.is_ancestor(0, digest)
    cluster.wait_for_numbers([0, 2])
