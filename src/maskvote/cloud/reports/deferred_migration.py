"""Moves the reports that releases 0.4.0 and 0.5.0 had yet to merge from their table into segments."""

from itertools import pairwise

import msgspec

from maskvote.cloud.reports.records import AdmittedReport
from maskvote.cloud.reports.segment_blocks import build_blocks
from maskvote.cloud.reports.segment_log import SegmentLog
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import keep_row, migrate_table
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.store import MAX_KEY, scan_intact_rows

DEFERRED_TABLE = "deferred_reports"
MIGRATED_KEY_COUNT = 1024  # at a time, since all rows together could exceed the memory


class _DeferredRow(msgspec.Struct, frozen=True, array_like=True):
    weight: int
    first_sequences: dict[int, int]
    reports: list[AdmittedReport]


def migrate_deferred_reports(host: Host, segments: SegmentLog, sensor_count: int) -> bool:
    """Return False if a row was damaged. The segments and the deletion become durable in one sync."""
    damaged_sensors = []
    for start, stop in pairwise([*range(0, max(sensor_count, 1), MIGRATED_KEY_COUNT), MAX_KEY]):
        (rows, damaged_keys), reports = scan_intact_rows(host.store, DEFERRED_TABLE, start, stop), []
        for sensor, value in rows:
            try:
                reports += msgspec.msgpack.decode(value, type=_DeferredRow).reports
            except msgspec.DecodeError:
                damaged_keys.append(sensor)
        for block in build_blocks(reports):
            segments.append_block(block)
        if rows or damaged_keys:
            host.store.delete(DEFERRED_TABLE, start, stop)
        damaged_sensors += damaged_keys
    for sensor in damaged_sensors:
        record_damage(host, DEFERRED_TABLE, sensor)
    migrate_table(host.store, DEFERRED_TABLE, [keep_row])  # An earlier release would ignore the segments.
    return not damaged_sensors
