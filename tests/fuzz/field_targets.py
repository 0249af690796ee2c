"""Fuzz targets for labels, alarms and statuses, from the first parser to the operator's views."""

import struct
from contextlib import suppress
from dataclasses import replace
from functools import cache

import msgspec
import numpy as np

from maskvote.cloud.commands import label_import
from maskvote.cloud.field import alarm_log, calibration, queries, tables
from maskvote.cloud.field.status_cache import STATUS_CACHE_TABLE
from maskvote.cloud.field.statuses import StatusTable
from maskvote.cloud.field.views import list_alarm_cells
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.field.labels import compact_labels, get_label_values
from maskvote.gateway.field_service import FieldService
from maskvote.model.model_file import Model
from maskvote.protocol import field_messages
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.field_backhaul import ALARM_ROW, STATUS_ROW, StatusReport, decode_rows
from maskvote.sensor.clip_files import get_clip_time_s
from tests.field.test_delivery import FieldCluster
from tests.fuzz.radio_targets import FETCH_REQUEST, SEPARATOR, build_section_seeds
from tests.fuzz.target import Target
from tests.sensor.radio_harness import RadioNetwork

LABEL_FIELDS = struct.Struct("4B")  # sensor, start, end and value
FIELD_SECTIONS = (messages.Section.LABELS, messages.Section.ALARM_RULE, messages.Section.ALARM_RECEIPT)


@cache
def get_field_cluster():
    field = FieldCluster()
    field.import_labels((0, 0, 3, 2), (1, 0, 7, 1))
    field.hear_nights(0, is_leak=True)
    field.wait_until(lambda: field.list_alarm_states()[0] and field.take_snapshot().statuses["night"][0])
    field.cluster.find_leader().host.send = lambda *_: None
    return field


def check_field_reports(data):
    """A gateway sends `data` as its status rows and as its alarm rows."""
    field = get_field_cluster()
    node, snapshot = field.cluster.find_leader().node, field.take_snapshot()
    node.host.store.delete(STATUS_CACHE_TABLE)
    state, table = node.state, StatusTable(node.host, node.state)
    table.handle_report(0, StatusReport(data, True, b"", int(snapshot.time_s)))
    snapshot = replace(snapshot, statuses=table.get_rows())
    with suppress(alarm_log.NoChangeError):
        change = alarm_log.build_alarm_change(state, {0: decode_rows(data, ALARM_ROW)}, snapshot.time_s)
        rows, latest = decode_rows(b"".join(change.parts.values()), ALARM_ROW), snapshot.latest_alarms.copy()
        assert set(rows["sensor"].tolist()) <= {0, 3} and (rows["start_s"] <= snapshot.time_s).all()
        latest[rows["sensor"]] = rows
        snapshot = replace(snapshot, alarms=rows, latest_alarms=latest)
    assert not snapshot.statuses["contact_s"][1:3].any()
    overview = queries.build_field_overview(snapshot, 10)
    assert msgspec.json.decode(msgspec.json.encode(overview), type=type(overview)) == overview
    list_alarm_cells(overview.alarms)
    list(queries.list_alarm_events(snapshot, 10))
    model = Model(state.parameters.settings, state.release.publication, state.release.number)
    calibration.derive_policy(
        tables.AlarmPolicy(100),
        snapshot.statuses,
        snapshot.districts,
        len(state.rosters),
        snapshot.labels,
        model,
        state.trusted,
    )


def build_report_seeds():
    snapshot = get_field_cluster().take_snapshot()
    alarms = np.array([(0, 3, 1, 1, 140, 9, 0), (0, 0, 2, 0, 90, 9, 0)], ALARM_ROW)
    return [snapshot.statuses.tobytes(), alarms.tobytes()]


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
    """Each part of `data` is a forged section for a sensor, and a forged request for its gateway."""
    network = RadioNetwork()
    field, service = network.boot_sensor().field, FieldService(network.gateways[0].service._host)
    for part in filter(None, data.split(SEPARATOR)):
        with suppress(ValueError):
            field.apply_sections({FIELD_SECTIONS[part[0] % 3]: part[1:]}, part[0] < 128, (0, 0))
        honest = messages.FetchRequest(
            0, label_cursor=field.label_cursor, status=field.build_status(0, b"", 0)
        )
        requests = [messages.decode_fetch_request(messages.encode_fetch_request(honest))]
        assert requests == [honest]
        with suppress(ValueError):
            requests.append(messages.decode_fetch_request(part))
        for request in requests:
            field.apply_sections(service.handle_fetch(0, request), True, (0, 0))
    assert len(service.statuses._rows.get(0, bytes(STATUS_ROW.itemsize))) == STATUS_ROW.itemsize


def build_exchange_seeds():
    sections = [bytes([index]) + section for index, section in enumerate(build_section_seeds()[-3:])]
    return [SEPARATOR.join([*sections, FETCH_REQUEST, b"\2\x10"])]


def check_clip_name(data):
    time_s = get_clip_time_s(data.decode(errors="surrogateescape"), 1)
    assert 0 < time_s <= field_messages.MAX_TIME_S


TARGETS = {
    "field_reports": Target(check_field_reports, build_report_seeds, 4 * STATUS_ROW.itemsize),
    "label_imports": Target(
        check_label_imports, lambda: [b"\0\1\x09\2\1\3\4\1" + SEPARATOR + b"\0\2\5\0"], 128
    ),
    "field_exchange": Target(check_field_exchange, build_exchange_seeds, 256),
    "clip_name": Target(check_clip_name, lambda: [b"a/2031-03-02T04:05:06Z.wav", b"20310302_0405.flac"], 64),
}
