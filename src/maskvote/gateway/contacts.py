"""Each sensor's last fetch, dated with the time of the cloud's latest token."""

import struct
from collections.abc import Callable, Container

from maskvote.protocol.report_backhaul import MAX_CLOCK_DIFFERENCE_S, limit_time_s
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

CONTACT_TABLE = "sensor_contacts"
CONTACT_RESOLUTION_S = 6 * 3600
WRITE_DELAY_S = 1.0  # The next fetch replaces a lost contact, so no reply waits for its sync.

_CONTACT = struct.Struct("<IIII")  # one CONTACT_ROW


class ContactLog:
    """`rows` has a packed CONTACT_ROW by sensor, and `on_change(sensor)` follows each change of one."""

    def __init__(self, host: Host, on_change: Callable[[int], None]) -> None:
        self._host, self._on_change = host, on_change
        migrate_table(host.store, CONTACT_TABLE)
        self.rows = dict(scan_intact_rows(host.store, CONTACT_TABLE)[0])
        self._unsaved: set[int] = set()
        self._offset_s = host.schedule_clock.get_time_s() - host.duration_clock.get_time_s()
        self._undated: set[int] | None = set()  # by this gateway's wall clock, until the first token

    def get_time_s(self) -> int:
        return limit_time_s(self._offset_s + self._host.duration_clock.get_time_s())

    def set_cloud_time(self, time_s: int) -> None:
        step_s, undated, self._undated = time_s - self.get_time_s(), self._undated, None
        if abs(step_s) > MAX_CLOCK_DIFFERENCE_S / 2:
            self._offset_s += step_s
            for sensor in sorted(self.rows.keys() & (undated or ())):
                _, contact_s, *progress = _CONTACT.unpack(self.rows[sensor])
                self.set_row(sensor, _CONTACT.pack(sensor, limit_time_s(contact_s + step_s), *progress))

    def record_fetch(self, sensor: int, held_release: int, label_cursor: int) -> None:
        now_s = max(self.get_time_s(), 1)
        _, contact_s, *progress = _CONTACT.unpack(self.rows.get(sensor) or bytes(_CONTACT.size))
        is_recent = contact_s > 0 and -MAX_CLOCK_DIFFERENCE_S < now_s - contact_s < CONTACT_RESOLUTION_S
        if is_recent and progress == [held_release, label_cursor]:
            return
        if self._undated is not None:
            self._undated.add(sensor)
        contact_s = max(now_s, contact_s + 1) if is_recent else now_s  # The cloud keeps the later row.
        self.set_row(sensor, _CONTACT.pack(sensor, contact_s, held_release, label_cursor))

    def set_row(self, sensor: int, row: bytes) -> None:
        self.rows[sensor] = row
        if not self._unsaved:
            self._host.clock.call_later(WRITE_DELAY_S, self.write_rows)
        self._unsaved.add(sensor)
        self._on_change(sensor)

    def retain_sensors(self, sensors: Container[int]) -> None:
        for sensor in [index for index in self.rows if index not in sensors]:
            del self.rows[sensor]
            self.write_row(sensor)

    def write_row(self, sensor: int) -> None:
        if sensor in self.rows:
            self._host.store.put(CONTACT_TABLE, sensor, self.rows[sensor])
        else:
            self._host.store.delete(CONTACT_TABLE, sensor, sensor + 1)

    def write_rows(self) -> None:
        for sensor in sorted(self._unsaved):
            self.write_row(sensor)
        self._unsaved = set()
        self._host.call_after_sync(lambda: None)
