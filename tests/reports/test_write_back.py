"""Contacts are written in batches, and the gateways repeat those that a crash loses."""

import random

import pytest

from maskvote.cloud.reports import write_back
from maskvote.cloud.reports.contacts import CONTACT_TABLE
from maskvote.cloud.reports.write_back import WriteBackBuffer
from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.reports.report_harness import ReportCluster
from tests.runtime.fakes import ManualClock, RecordingTransport

SENSOR_COUNT, INTERVAL_S = 9, 4.0


@pytest.mark.parametrize("seed", range(5))
def test_reads_are_current_and_batch_numbers_show_what_is_stored(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(write_back, "ROWS_PER_STEP", 2)
    rng, clock, store = random.Random(seed), ManualClock(), SqliteStore(tmp_path)
    monkeypatch.setattr(store, "sync", lambda: None)
    call_later = clock.call_later
    clock.call_later = lambda delay_s, callback: call_later(max(delay_s, 0.1), callback)
    host = Host(store, RecordingTransport(), clock, clock, lambda *_: None)
    buffer = WriteBackBuffer(host, lambda: rng.random() < 0.9, lambda: 1000)
    expected, writes = {}, []
    for step in range(300):
        key, value = rng.randrange(12), step.to_bytes(2)
        if rng.random() < 0.05:
            buffer.delete("rows", key, key + 1)
            expected.pop(key, None)
            writes = [write for write in writes if write[0] != key]
        else:
            buffer.put("rows", key, value)
            expected[key] = value
            writes.append((key, value, buffer.get_batch_number()))
        clock.advance_time(rng.choice([0, 0.05, 0.1, 0.1, 2 * rng.random() ** 4]))
        assert [buffer.get("rows", key) for key in range(12)] == list(map(expected.get, range(12)))
        current, stored = buffer.get_batch_number(), dict(store.scan("rows"))
        assert all(
            stored[key] >= value for key, value, batch in writes if not current or batch <= current - 2
        )
    clock.advance_time(5)
    assert (buffer.get_batch_number(), dict(store.scan("rows"))) == (0, expected)


def create_cluster(monkeypatch):
    monkeypatch.setattr(write_back, "INTERVAL_PER_SENSOR_S", INTERVAL_S / SENSOR_COUNT)
    cluster = ReportCluster(sensor_count=SENSOR_COUNT)
    cluster.scheduler.run_for(2 * INTERVAL_S)
    return cluster


def send_contacts(cluster, count):
    """Each contact has its own upload, and a later release number than the one before."""
    for number in range(count):
        sensor = number % SENSOR_COUNT
        cluster.get_relay(sensor % 3).contacts.record_fetch(sensor, 100 + number, 0)
        cluster.scheduler.run_for(0.7)


def test_row_is_written_once_per_interval(monkeypatch):
    cluster, tables = create_cluster(monkeypatch), []
    disk, put = cluster.clouds[0].disk, cluster.clouds[0].disk.put
    monkeypatch.setattr(disk, "put", lambda table, *row: (tables.append(table), put(table, *row)))
    send_contacts(cluster, 20)
    cluster.scheduler.run_for(INTERVAL_S)
    assert tables.count(CONTACT_TABLE) <= 1 + 20 * 0.7 / INTERVAL_S
    assert disk.get(CONTACT_TABLE, 0) == cluster.clouds[0].node.reports.contacts.table.get_row(0)


@pytest.mark.parametrize("contact_count", [1, 4, 8, 15])
def test_power_cut_of_all_cloud_nodes_loses_no_contact(monkeypatch, contact_count):
    cluster = create_cluster(monkeypatch)
    send_contacts(cluster, contact_count)
    expected = cluster.clouds[0].node.reports.contacts.get_rows().copy()
    assert expected["release"].max() == 99 + contact_count
    for cloud in cluster.clouds:
        assert cloud.disk.get(CONTACT_TABLE, 0) != cloud.node.reports.contacts.table.get_row(0)
        cloud.cut_power()
    for cloud in cluster.clouds:
        cloud.boot()
    cluster.scheduler.run_for(5)
    for cloud in cluster.clouds:
        assert cloud.node.reports.contacts.get_rows().tolist() == expected.tolist()


def test_requested_stop_stores_the_contacts(monkeypatch):
    cluster = create_cluster(monkeypatch)
    send_contacts(cluster, 1)
    cloud = cluster.clouds[0]
    expected = cloud.node.reports.contacts.table.get_row(0)
    assert cloud.disk.get(CONTACT_TABLE, 0) != expected
    cloud.node.stop()
    cloud.cut_power()
    assert cloud.disk.get(CONTACT_TABLE, 0) == expected


@pytest.mark.parametrize("silent_day_count", [1.9, 2.5])
def test_crash_without_the_standby_that_heard_a_sensor_raises_no_silent_alarm(monkeypatch, silent_day_count):
    cluster = AlarmCluster()
    cluster.report_nights(0, "Q")
    monkeypatch.setattr(write_back, "INTERVAL_PER_SENSOR_S", 1000)
    cluster.set_time(0, 8 + 24 * silent_day_count)
    cluster.report_batches(0, [create_batch("Q", get_time_s(2))], gateway=1)
    for machine in (*cluster.clouds, cluster.gateways[1]):
        machine.cut_power()
    for cloud in cluster.clouds:
        cloud.boot()
    cluster.set_time(2, 22)
    cluster.wait_for(lambda: cluster.take_snapshot().reported_districts[0])
    cluster.scheduler.run_for(70)
    silent_sensors = {alarm.sensor_id for alarm in cluster.list_alarms().alarms}
    assert cluster.sensors[2].name in silent_sensors
    assert cluster.sensors[0].name not in silent_sensors
