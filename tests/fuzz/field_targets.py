"""Fuzz targets for reports, contacts and labels, from the first parser to the operator's views."""

import struct
from functools import cache

import msgspec
import numpy as np

from maskvote.cloud.commands import label_import
from maskvote.cloud.dispatch.alarm_list import build_field_overview
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field import alarm_queries
from maskvote.cloud.field.views import list_alarm_cells
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART, ReportKeyTable, get_report_key_table
from maskvote.errors import InputError
from maskvote.field.labels import compact_labels, get_label_values
from maskvote.gateway.report_relay import ReportRelay
from maskvote.protocol import field_messages, reports
from maskvote.protocol import report_backhaul as backhaul
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection, Section
from maskvote.sensor.clip_files import get_clip_time_s
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.fuzz.radio_targets import SEPARATOR
from tests.fuzz.target import Target
from tests.reports.report_harness import create_report, derive_report_key
from tests.sensor.radio_harness import RadioNetwork

LABEL_FIELDS = struct.Struct("4B")  # sensor, start, end and value


@cache
def get_upgraded_cluster():
    cluster = AlarmCluster()
    table = ReportKeyTable(get_report_key_table(cluster.state).keys, True)
    cluster.leader.submit_change(lambda _: Change({REPORT_KEYS_PART: table}), lambda _: None)
    cluster.deploy_release()
    cluster.import_labels((0, -3, 0, 2))
    return cluster


def replace_mac(data):
    """Give a decodable report the MAC of sensor 0, as a tampered sensor can."""
    try:
        release, content = reports.decode_report(data, 0).release, data[: -reports.MAC_SIZE_BYTES]
    except ValueError:
        return data
    return content + reports._compute_mac(derive_report_key(0), release, content)


def check_field_reports(data):
    """A gateway sends each part of `data` as a migrated state and as a report, and the first as contacts."""
    cluster, parts = get_upgraded_cluster(), data.split(SEPARATOR)[: backhaul.BASE_UPLOAD_REPORT_COUNT // 2]
    for cloud in cluster.clouds:
        for table in cloud.node.reports.tables.values():
            table.delete_row(0)
    foreign_contact = cluster.take_snapshot().contacts[1].copy()
    forwarded = [backhaul.ForwardedReport(0, 0, 0, part, is_migrated=True) for part in parts]
    forwarded += [backhaul.ForwardedReport(0, 0, 0, replace_mac(part)) for part in parts]
    uploads, time_s = cluster.leader.reports._uploads, int(cluster.leader.reports.clock.get_time_s())
    attempt = uploads._sessions[0].attempt
    uploads.handle_upload(
        0, backhaul.ReportUpload(attempt, backhaul.QueueCursor(), forwarded, parts[0], True, b"", time_s)
    )
    cluster.scheduler.run_for(0.1)
    snapshot = cluster.take_snapshot()
    assert snapshot.contacts[1] == foreign_contact
    overview = build_field_overview(DispatchSnapshot(snapshot), 10)
    assert msgspec.json.decode(msgspec.json.encode(overview), type=type(overview)) == overview
    list_alarm_cells(overview.alarms)
    list(alarm_queries.list_alarm_events(snapshot, alarm_queries.sort_alarm_events(snapshot)))


def build_exchange_seeds():
    stamped = create_report(0, 3, 150, token=reports.HeldToken(b"1234", reports.Stamp(1, 0)))
    imported = [create_batch("L", get_time_s(day)) for day in (-2, -1, 0)]
    scanned = [
        msgspec.structs.replace(batch, source=reports.BatchSource.FILE_TIMES, end=stamped.stamp)
        for batch in imported
    ]
    others = (msgspec.structs.replace(stamped, batches=tuple(batches)) for batches in (imported, scanned))
    encoded = [reports.encode_report(report, bytes(16), 0) for report in (stamped, *others)]
    return [*encoded, SEPARATOR.join(encoded)]


def build_report_seeds():
    time_s = get_time_s(0)
    status = struct.pack("<6I2H8x16s", 0, time_s, 1, 0, time_s, 1, time_s // 86400 - 1, 0, b"\x98" * 3)
    migrated = msgspec.msgpack.encode(backhaul.MigratedState(status, [(1, 1, 150, time_s - 9)]))
    return [*build_exchange_seeds(), status, migrated]


def check_label_imports(data):
    """Each part of `data` is an import. The stored and the compacted rows must equal a naive table."""
    held, expected = np.zeros(0, field_messages.LABEL_ROW), np.zeros((2, 256), np.uint8)
    for entry, part in enumerate(data.split(SEPARATOR), 1):
        rows = list(LABEL_FIELDS.iter_unpack(part[: len(part) - len(part) % LABEL_FIELDS.size]))
        if not rows:
            continue
        sensors, starts_s, ends_s, values = map(list, zip(*rows, strict=True))
        ranges = commands.LabelRanges(starts_s, ends_s, [value % 3 for value in values])
        command = commands.ImportLabels(["ab"[sensor % 2] for sensor in sensors], ranges)
        try:
            resolved = label_import.resolve_rows(
                label_import.build_label_rows(command, {"a": 0, "b": 1}), held, ["a", "b"]
            )
        except InputError:
            continue
        for sensor, start_s, end_s, value in rows:
            expected[sensor % 2, start_s:end_s] = value % 3
        resolved.changes["entry"] = entry
        held = np.concatenate([held, resolved.changes])
        assert (resolved.strata == expected.max(axis=1))[resolved.is_named].all()
    for stored in (held, compact_labels(held)):
        assert (get_label_values(stored, *np.indices(expected.shape)) == expected).all()


def check_field_exchange(data):
    """Each part of `data` is a sensor's report. A restarted gateway forwards each acknowledged one."""
    host, acknowledged = RadioNetwork().gateways[0].service._host, set()
    relay = ReportRelay(host, lambda _: 0)
    for part in data.split(SEPARATOR)[: backhaul.BASE_UPLOAD_REPORT_COUNT]:
        sections = relay.handle_fetch(0, FetchRequest(0, sections={RequestSection.REPORT: part}))
        if Section.RECEIPT in sections:
            reports.decode_receipt(sections[Section.RECEIPT])
            acknowledged.add(part)
    forwarded = ReportRelay(host, lambda _: 0).queue.read_reports(0, len(data))[0]
    decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(forwarded), type=list[backhaul.ForwardedReport])
    assert {report.data for report in decoded} == acknowledged


def check_clip_name(data):
    time_s = get_clip_time_s(data.decode(errors="surrogateescape"), 1)
    assert 0 < time_s <= field_messages.MAX_TIME_S


TARGETS = {
    "field_reports": Target(check_field_reports, build_report_seeds, 512),
    "label_imports": Target(
        check_label_imports, lambda: [b"\0\1\x09\2\1\3\4\1" + SEPARATOR + b"\0\2\5\0"], 128
    ),
    "field_exchange": Target(check_field_exchange, build_exchange_seeds, 256),
    "clip_name": Target(check_clip_name, lambda: [b"a/2031-03-02T04:05:06Z.wav", b"20310302_0405.flac"], 64),
}
