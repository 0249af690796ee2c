"""Workers analyze backlogs and large records, with the results of the event loop and in a fair order."""

from functools import partial

import pytest

from maskvote.cloud.field import analysis_pool, update_scheduler
from maskvote.cloud.field.update_priorities import QueueKind
from maskvote.cloud.reports import record_store
from maskvote.runtime.host import InlineWorker
from tests.field.alarm_harness import AlarmCluster

SENSOR_COUNT = 12


def create_cluster(job_duration_s, worker_count=1):
    cluster = AlarmCluster(3, SENSOR_COUNT)
    report_at_once(cluster, dict.fromkeys(range(SENSOR_COUNT), "Q"), -3)
    cluster.scheduler.run_for(3)
    for cloud in cluster.clouds:
        cloud.host.background_workers = [
            InlineWorker(cloud.host.clock, job_duration_s) for _ in range(worker_count)
        ]
    return cluster


def report_at_once(cluster, letters_by_sensor, last_day=0):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster.scheduler, "run_for", lambda _: None)
        for sensor, letters in letters_by_sensor.items():
            cluster.report_nights(sensor, letters, last_day)


def count_derived_sensors(cluster, previous_nights):
    return (cluster.take_snapshot().summaries["night"] > previous_nights).sum()


@pytest.fixture
def large_records(monkeypatch):
    """Each worker runs one job at a time. Call it to make every record large, as with eight clips a night."""
    monkeypatch.setattr(analysis_pool, "JOBS_PER_WORKER", 1)
    return lambda: monkeypatch.setattr(record_store, "MAX_SMALL_FACT_COUNT", 0)


@pytest.mark.parametrize("worker_count", [1, 4])
def test_an_idle_node_merges_reports_for_large_records_promptly(large_records, worker_count):
    """The jobs take 6 s if no worker is ever idle."""
    cluster = create_cluster(0.5 * worker_count, worker_count)
    previous_nights = cluster.take_snapshot().summaries["night"].copy()
    large_records()
    report_at_once(cluster, dict.fromkeys(range(SENSOR_COUNT), "Q"))
    cluster.scheduler.run_for(7)
    assert count_derived_sensors(cluster, previous_nights) == SENSOR_COUNT


def test_a_new_leak_overtakes_quiet_reports_for_large_records(large_records):
    cluster = create_cluster(2.0)
    previous_nights = cluster.take_snapshot().summaries["night"].copy()
    large_records()
    report_at_once(cluster, dict.fromkeys(range(1, SENSOR_COUNT), "Q"))
    cluster.scheduler.run_for(1)
    report_at_once(cluster, {0: "LLL"})
    cluster.scheduler.run_for(7)
    assert cluster.list_history() == ["1 leak"]
    assert count_derived_sensors(cluster, previous_nights) < SENSOR_COUNT // 2


def test_large_records_delay_no_small_record_and_no_read(monkeypatch):
    cluster = create_cluster(6.0)
    report_at_once(cluster, dict.fromkeys(range(2, SENSOR_COUNT), "Q" * 16), -4)
    cluster.scheduler.run_for(3)
    monkeypatch.setattr(record_store, "MAX_SMALL_FACT_COUNT", 16)
    report_at_once(cluster, dict.fromkeys(range(2, SENSOR_COUNT), "LLL"))
    cluster.scheduler.run_for(1)
    cluster.report_nights(0, "LLL")
    cluster.import_labels((1, -9, 0, 1))
    assert cluster.list_alarms().leak_count == 1 and cluster.get_label_section(1) is not None
    assert cluster.leader.field.monitor.is_idle
    cluster.wait_for(lambda: cluster.list_alarms().leak_count == SENSOR_COUNT - 1)


def test_a_restarted_node_is_ready_only_after_its_large_records(monkeypatch, large_records):
    monkeypatch.setattr(analysis_pool, "JOB_TIMEOUT_S", 2000.0)
    cluster = create_cluster(1000.0)
    large_records()
    cluster.report_nights(0, "LLL")
    assert not cluster.list_history()
    cloud = cluster.clouds[0]
    cloud.kill()
    cloud.boot()
    cloud.host.background_workers[0].delay_s = 3.0
    cluster.wait_for(lambda: cloud.node.field.monitor.is_ready)
    assert cluster.list_history(cloud=0) == ["1 leak"]


def test_a_hanging_worker_withholds_an_alarm_only_until_the_timeout(large_records):
    cluster = create_cluster(30.0)
    large_records()
    cluster.report_nights(0, "LLL")
    assert not cluster.list_history()
    cluster.scheduler.run_for(analysis_pool.JOB_TIMEOUT_S)
    assert cluster.list_history() == ["1 leak"]
    cluster.scheduler.run_for(30)  # The cancelled job delivers no result.
    assert cluster.leader.field.monitor.is_idle


def test_deferred_reports_of_small_records_starve_no_backlog(monkeypatch):
    """Sensor 0 has more deferred reports after each of its turns."""
    cluster = create_cluster(0.1)
    monkeypatch.setattr(update_scheduler, "MAX_INLINE_SENSOR_COUNT", 0)
    monkeypatch.setattr(update_scheduler, "STEP_DELAY_S", 0.05)
    node, previous_nights = cluster.leader, cluster.take_snapshot().summaries["night"].copy()
    queue_sensor = partial(node.field.monitor._queue_large_record, 0, False)
    monkeypatch.setattr(
        node.reports.records, "merge_due_reports", lambda _: node.host.clock.call_later(0, queue_sensor)
    )
    queue_sensor()
    report_at_once(cluster, dict.fromkeys(range(1, SENSOR_COUNT), "Q"))
    cluster.scheduler.run_for(3)
    assert count_derived_sensors(cluster, previous_nights) == SENSOR_COUNT - 1


def test_a_large_records_result_overtakes_those_of_a_backlog():
    cluster = create_cluster(0.1)
    node = cluster.leader
    pool = analysis_pool.AnalysisPool(node.reports.workers, lambda: None)
    for sensor, kind in enumerate([QueueKind.URGENT, QueueKind.ROUTINE, QueueKind.LARGE_SUSPECT]):
        pool.submit_tasks([node.field.deriver.create_task(sensor, kind, node.reports.clock.get_time_s())])
        cluster.scheduler.run_for(0.2)
    assert [pool.take_result().sensor for _ in range(3)] == [2, 0, 1]


@pytest.mark.parametrize("has_queued_uploads", [False, True])
def test_the_derivation_yields_to_queued_uploads_without_starving(monkeypatch, has_queued_uploads):
    """Each step derives one sensor, in which the node's clock advances by 50 ms."""
    cluster = create_cluster(0.0)
    node, derived = cluster.leader, []

    def update_sensor(sensor, _):
        node.host.clock.offset_s += 0.05
        derived.append(sensor)
        return update_scheduler.BATCHES_PER_STEP

    monkeypatch.setattr(node.field.deriver, "update_sensor", update_sensor)
    monkeypatch.setattr(type(node.reports), "has_queued_uploads", has_queued_uploads)
    for sensor in range(SENSOR_COUNT):
        node.field.monitor._queue_sensor(sensor)
    cluster.scheduler.run_for(1)
    assert len(set(derived)) == (3 if has_queued_uploads else SENSOR_COUNT)


@pytest.mark.parametrize("change", ["report", "labels", "night", "error"])
def test_an_outdated_or_failed_analysis_is_repeated(monkeypatch, change):
    """No node stores its result, so the first one after the job is that of the current inputs."""
    monkeypatch.setattr(analysis_pool, "JOB_TIMEOUT_S", 2000.0)
    cluster = create_cluster(20.0)
    cluster.set_time(0, hour=4)
    monkeypatch.setattr(update_scheduler, "MAX_INLINE_SENSOR_COUNT", 0)
    if change == "error":
        monkeypatch.setattr(analysis_pool, "analyze_records", lambda *_: 1 / 0)
    cluster.report_nights(0, "QQQ")
    assert not cluster.leader.field.monitor.is_idle
    if change == "report":
        cluster.report_nights(0, "Q", clip_count=2)
        cluster.report_nights(0, "L", -1, clip_count=5)
    elif change == "labels":
        cluster.import_labels((0, -9, 0, 1))
    elif change == "night":
        cluster.set_time(0, hour=6)
    counts = cluster.leader.field.deriver.get_update_counts()
    previous_count = counts[0]
    cluster.wait_for(lambda: counts[0] != previous_count)
    row = cluster.take_snapshot().summaries[0]
    expected = row.copy()
    cluster.leader.field.deriver.update_sensor(0)
    assert row == expected and row["night"]
