"""Queues the last statuses and the unlogged alarms that releases 0.2.0 and 0.3.0 stored."""

import msgspec

from maskvote.gateway.contacts import ContactLog
from maskvote.gateway.report_queue import ReportQueue
from maskvote.protocol.report_backhaul import CONTACT_ROW, MigratedState
from maskvote.runtime.host import Host
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.store import scan_intact_rows

STATUS_TABLE, ALARM_TABLE = "sensor_statuses", "pending_alarms"

# Each alarm is ((sequence, state), score_bin, start_s).
_decode_alarms = msgspec.msgpack.Decoder(list[tuple[tuple[int, int], int, int]]).decode


def migrate_statuses(host: Host, queue: ReportQueue, contacts: ContactLog) -> None:
    """All writes share one transaction. A status row starts with a CONTACT_ROW."""
    statuses, alarms = _take_rows(host, STATUS_TABLE), _take_rows(host, ALARM_TABLE)
    for sensor in sorted(statuses.keys() | alarms.keys()):
        pending = _decode_alarms(alarms[sensor]) if sensor in alarms else []
        events = [(*mark, score_bin, start_s) for mark, score_bin, start_s in pending]
        state = MigratedState(statuses.get(sensor, b""), events)
        queue.add_migrated_state(sensor, msgspec.msgpack.encode(state), contacts.get_time_s())
        if state.status:
            contacts.rows[sensor] = state.status[: CONTACT_ROW.itemsize]
            contacts.write_row(sensor)


def _take_rows(host: Host, table: str) -> dict[int, bytes]:
    rows, damaged_keys = scan_intact_rows(host.store, table)
    for key in damaged_keys:
        record_damage(host, table, key)
    host.store.delete(table)
    return dict(rows)
