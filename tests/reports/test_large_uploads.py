"""Large uploads, several in flight, and the segments that store them, on the simulated cluster."""

import zlib

import msgspec
import pytest

from maskvote.cloud.reports import record_codec, record_store, segment_log, upload_lanes
from maskvote.cloud.reports.deferred_migration import DEFERRED_TABLE
from maskvote.cloud.reports.records import Record
from maskvote.protocol import report_backhaul as backhaul
from maskvote.protocol.keys import get_gateway_name
from maskvote.runtime.host import InlineWorker
from maskvote.runtime.migrations import FORMAT_TABLE, keep_row, migrate_table
from maskvote.simulation.deterministic.disk import FILE_TABLE, SimulatedDisk
from tests.reports.report_harness import ReportCluster, create_report, restart_machines
from tests.reports.test_segment_log import LogProcess, create_admitted_report

SENSORS, REPORT_COUNT = range(0, 60, 3), 50  # Gateway 0 serves every third sensor.


@pytest.fixture
def cluster(monkeypatch):
    """Gateway 0 has a backlog, and a round trip of 80 ms."""
    monkeypatch.setattr("maskvote.gateway.report_uploader.MAX_UPLOAD_REPORT_COUNT", 64)
    monkeypatch.setattr("maskvote.gateway.report_uploader.MAX_WINDOW_REPORT_COUNT", 256)
    monkeypatch.setattr(upload_lanes, "MAX_INLINE_SIZE_BYTES", 1500)
    cluster = ReportCluster(sensor_count=SENSORS.stop)
    cluster.backhaul.extra_delays_s[get_gateway_name(0)] = 0.04
    for number in range(REPORT_COUNT):
        for sensor in SENSORS:
            assert cluster.submit_report(create_report(number), sensor)
    return cluster


def wait_for_backlog(cluster, timeout_s=30):
    for sensor in SENSORS:
        cluster.wait_for_numbers(range(REPORT_COUNT), sensor, timeout_s)


def record_flights(cluster):
    """Return a list that gets the report counts of the uploads in flight to cloud-0, after each new one."""
    uploader, flights = cluster.get_relay(0)._uploaders["cloud-0"], []
    observe_message = cluster.backhaul.on_send

    def record_flight(name, message):
        observe_message(name, message)
        if isinstance(message, backhaul.ReportUpload):
            flights.append([sent.report_count for sent in uploader._regular.uploads])

    cluster.backhaul.on_send = record_flight
    return flights


@pytest.mark.parametrize(("cloud_version", "expected"), [(6, [64] * 4), (5, [32])])
def test_a_backlog_fills_the_window_unless_the_cloud_node_is_old(cluster, cloud_version, expected):
    cluster.gateways[0].host.versions.admit_session("cloud-0", cloud_version, False)
    flights = record_flights(cluster)
    wait_for_backlog(cluster)
    cluster.scheduler.run_for(5)
    assert max(flights, key=sum) == expected
    assert cluster.get_relay(0).queue.get_confirmed_sequence("cloud-0") == len(SENSORS) * REPORT_COUNT


def test_the_window_stays_small_while_a_cloud_node_is_saturated(cluster):
    host = cluster.clouds[0].host
    host.background_workers, flights = [InlineWorker(host.clock, 5.0)], record_flights(cluster)
    wait_for_backlog(cluster, 200)
    assert max(map(sum, flights)) <= 64


def test_a_slow_job_lets_no_later_upload_move_the_cursor(cluster):
    cloud = cluster.clouds[0]
    cloud.host.background_workers = [InlineWorker(cloud.host.clock, delay_s) for delay_s in (0.3, 0.0)]
    queue, counters = cluster.get_relay(0).queue, cloud.host.counters
    while counters["stored_reports"] < len(SENSORS) * REPORT_COUNT:
        cluster.scheduler.run_for(0.01)
        assert queue.get_confirmed_sequence("cloud-0") <= counters["stored_reports"]
        assert cloud.node.reports._uploads._cursors[0].sequence == counters["stored_reports"]


def test_the_event_loop_authenticates_an_upload_whose_job_fails(cluster, monkeypatch):
    monkeypatch.setattr(upload_lanes, "authenticate_encoded_uploads", lambda *_: 1 / 0)
    wait_for_backlog(cluster)


@pytest.mark.parametrize("delay_s", [0.75, 0.9, 1.05, 1.2])
def test_every_confirmed_report_survives_a_power_loss_of_all_machines(cluster, delay_s):
    cluster.scheduler.run_for(delay_s)
    queue = cluster.get_relay(0).queue
    confirmed_count = max(queue.get_confirmed_sequence(cloud.name) for cloud in cluster.clouds)
    assert 0 < confirmed_count < len(SENSORS) * REPORT_COUNT
    for machine in cluster.servers:
        machine.cut_power()
    for machine in (*cluster.clouds, *cluster.gateways[1:]):
        machine.boot()
    cluster.scheduler.run_for(20)
    for cloud in range(3):
        assert sum(len(cluster.list_numbers(cloud, sensor)) for sensor in SENSORS) >= confirmed_count
    cluster.gateways[0].boot()
    wait_for_backlog(cluster)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_gateways_replace_a_segment_that_is_damaged_on_every_node(cluster, is_restarted):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("maskvote.cloud.reports.record_store.RecordTable.has_due_reports", lambda *_: False)
        cluster.scheduler.run_for(5)
        for cloud in cluster.clouds:
            cloud.damage_row(FILE_TABLE, 1)
        if is_restarted:
            restart_machines(*cluster.clouds)
        cluster.scheduler.run_for(5)
    assert all(cloud.host.counters["damaged_rows"] == 1 for cloud in cluster.clouds)
    restart_machines(*cluster.clouds)
    wait_for_backlog(cluster)
    cluster.scheduler.run_for(segment_log.MIN_SEGMENT_AGE_S + 2)
    assert not any(cloud.disk.durable[FILE_TABLE] for cloud in cluster.clouds)


def test_a_gateway_that_fills_the_segments_delays_no_other(cluster, monkeypatch):
    monkeypatch.setattr(segment_log, "MAX_ENTRY_COUNT", 200)
    records = cluster.clouds[0].node.reports.records
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(records, "has_due_reports", lambda _: False)
        cluster.scheduler.run_for(5)
        cluster.submit_report(create_report(0), sensor=1, gateway=1)
        cluster.scheduler.run_for(1)
        assert records.pending.has_reports(1) and records.pending.pending_count <= 200 + 256
    records.announce_pending_reports(records.pending.list_sensors())
    wait_for_backlog(cluster, 60)


def test_a_sensor_whose_merges_fail_keeps_no_old_segment_for_a_year(monkeypatch):
    monkeypatch.setattr(segment_log, "SEGMENT_SIZE_BYTES", 1)
    monkeypatch.setattr(record_store, "merge_reports", lambda *_: 1 / 0)
    process = LogProcess(disk := SimulatedDisk(), disk.segment_files)
    records = record_store.RecordTable(process.host, "records", 1)
    records.on_reports = lambda reporting: records.merge_due_reports(0)
    records.load_pending_reports()
    monkeypatch.setattr(record_store, "RETRY_DELAY_S", 86400)
    for day in range(365):
        records.add_foreign_reports([create_admitted_report(0, day // 2)])
        process.clock.advance_time(86400)
        records.pending.run_maintenance(1)
        process.host.flush()
        assert len(disk.durable[FILE_TABLE]) <= 2
    assert len(records.pending.read_reports(0).reports) == 183


def test_a_gateway_cannot_queue_more_than_its_window():
    cluster = ReportCluster()
    uploads = cluster.clouds[0].node.reports._uploads
    for _ in range(10):
        uploads.handle_upload(
            0, backhaul.ReportUpload(uploads._sessions[0].attempt, backhaul.QueueCursor(), [], b"", True)
        )
    assert sum(map(len, uploads._lanes._lanes.values())) == backhaul.MAX_UPLOADS_IN_FLIGHT


@pytest.mark.parametrize("has_crash", [False, True])
def test_a_start_moves_the_deferred_reports_of_an_earlier_release_into_segments(has_crash):
    cluster = ReportCluster()
    cloud, reports = cluster.clouds[0], [create_admitted_report(1, number) for number in range(3)]
    cloud.kill()
    cloud.disk.durable[DEFERRED_TABLE] = {1: msgspec.msgpack.encode([27, {0: 0}, reports, False, False])}
    formats = cloud.disk.durable[FORMAT_TABLE]
    for key in list_format_keys(DEFERRED_TABLE):
        del formats[key]
    cloud.boot()
    if has_crash:
        cloud.cut_power()
        assert cloud.disk.durable[DEFERRED_TABLE]
        cloud.boot()
    cluster.wait_for_numbers(range(3), sensor=1)
    assert not cloud.disk.durable[DEFERRED_TABLE] and not cloud.host.counters["damaged_rows"]


def list_format_keys(table):
    disk = SimulatedDisk()
    migrate_table(disk, table, [keep_row])
    return [key for key, _ in disk.scan(FORMAT_TABLE)]


@pytest.mark.parametrize("has_digest", [False, True], ids=["earlier_release", "this_release"])
def test_a_rows_digest_does_not_depend_on_its_compression(has_digest):
    cluster, record = ReportCluster(), Record()
    record.add_report(create_report(0, 30), int(cluster.now_s), None)
    data = record.encode()
    content, prefix = record_codec.decompress_record(data)[0], data[: record_codec._PREFIX_SIZE_BYTES]
    rows = data, data, prefix * has_digest + zlib.compress(content, 0, -zlib.MAX_WBITS)
    for cloud, row in zip(cluster.clouds, rows, strict=True):
        cloud.node.reports.records.merge_row(0, row)
    digests = {int(cloud.node.reports.records.get_row_digests(0)[0]) for cloud in cluster.clouds}
    assert len(set(rows)) == 2 and len(digests) == 1


def test_a_record_with_the_digest_of_other_content_is_invalid():
    first, second = Record(), Record()
    second.add_report(create_report(0), 1000, None)
    size_bytes = record_codec._PREFIX_SIZE_BYTES
    record_codec.validate_prefix(second.encode())
    with pytest.raises(ValueError, match="digest"):
        record_codec.validate_prefix(first.encode()[:size_bytes] + second.encode()[size_bytes:])
