"""Each sensor's last fetch, dated with the time of the cloud's latest token."""

import struct
from collections import deque
from collections.abc import Callable, Container

from maskvote.protocol.device_status import encode_device_row
from maskvote.protocol.report_backhaul import MAX_CLOCK_DIFFERENCE_S, limit_time_s
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

CONTACT_TABLE = "sensor_contacts"
CONTACT_RESOLUTION_S = 6 * 3600
RETAINED_TOKEN_COUNT = 60
WRITE_DELAY_S = 1.0  # The next fetch replaces a lost contact, so no reply waits for its sync.
# No page has this cursor. It exceeds all others, so it wins the cloud's merge with a row of the same second.
UNCONFIRMED_LABEL_CURSOR = 2**32 - 1

_CONTACT = struct.Struct("<IIII")  # one CONTACT_ROW


class ContactLog:
    """`rows` has a packed CONTACT_ROW by sensor, and `devices` a DEVICE_ROW, which is stored after it.

    `on_change(sensor, is_device_changed)` follows each change.
    """

    def __init__(self, host: Host, on_change: Callable[[int, bool], None]) -> None:
        self._host, self._on_change = host, on_change
        migrate_table(host.store, CONTACT_TABLE)
        stored = scan_intact_rows(host.store, CONTACT_TABLE)[0]
        self.rows = {sensor: row[: _CONTACT.size] for sensor, row in stored}
        self.devices = {sensor: row[_CONTACT.size :] for sensor, row in stored if len(row) > _CONTACT.size}
        self._unsaved: set[int] = set()
        self._offset_s = host.schedule_clock.get_time_s() - host.duration_clock.get_time_s()
        self._last_step_s: int | None = None  # of the cloud's time; None before the first token
        self._token_offsets_s: deque[float] = deque(maxlen=RETAINED_TOKEN_COUNT)  # from `duration_clock`
        self._recent_sensors: set[int] = set()  # with a contact since that step

    @property
    def has_cloud_time(self) -> bool:
        return self._last_step_s is not None

    def get_time_s(self) -> int:
        return limit_time_s(self._offset_s + self._host.duration_clock.get_time_s())

    def estimate_cloud_offset_s(self) -> float:
        """Return the cloud's clock less `duration_clock`, by the least delayed of the recent tokens."""
        return max(self._token_offsets_s, default=self._offset_s)

    def set_cloud_time(self, time_s: int) -> None:
        """Correct the contacts that this gateway's own clock has dated, or a step that is now undone."""
        self._token_offsets_s.append(time_s - self._host.duration_clock.get_time_s())
        step_s, last_step_s = time_s - self.get_time_s(), self._last_step_s
        if abs(step_s) <= MAX_CLOCK_DIFFERENCE_S / 2:
            self._last_step_s = last_step_s or 0
            return
        self._offset_s += step_s
        is_correction = last_step_s is None or abs(last_step_s + step_s) <= MAX_CLOCK_DIFFERENCE_S
        for sensor in sorted(self.rows.keys() & self._recent_sensors) if is_correction else ():
            _, contact_s, *progress = _CONTACT.unpack(self.rows[sensor])
            self._set_row(sensor, _CONTACT.pack(sensor, limit_time_s(contact_s + step_s), *progress))
        self._last_step_s, self._recent_sensors = 0 if is_correction else step_s, set()

    def record_fetch(self, sensor: int, held_release: int, label_cursor: int) -> None:
        now_s = max(self.get_time_s(), 1)
        _, contact_s, *progress = _CONTACT.unpack(self.rows.get(sensor) or bytes(_CONTACT.size))
        is_recent = contact_s > 0 and -MAX_CLOCK_DIFFERENCE_S < now_s - contact_s < CONTACT_RESOLUTION_S
        if is_recent and progress == [held_release, label_cursor]:
            return
        self._recent_sensors.add(sensor)
        contact_s = max(now_s, contact_s + 1) if is_recent else now_s  # The cloud keeps the later row.
        self._set_row(sensor, _CONTACT.pack(sensor, contact_s, held_release, label_cursor))

    def record_label_page(self, sensor: int) -> None:
        """Call it after `record_fetch`, if the reply has a label page. Only the next fetch confirms a cursor.

        The cursor 0 stays: it means that the sensor holds no page, which never counts as a delivery.
        """
        _, contact_s, held_release, label_cursor = _CONTACT.unpack(self.rows[sensor])
        if label_cursor:
            self._recent_sensors.add(sensor)
            contact_s = max(contact_s, self.get_time_s())
            self._set_row(sensor, _CONTACT.pack(sensor, contact_s, held_release, UNCONFIRMED_LABEL_CURSOR))

    def record_device(self, sensor: int, section: bytes) -> None:
        """Call it after `record_fetch`. A malformed `section` is ignored, so the fetch gets its reply."""
        held_s, now_s = (
            int.from_bytes(self.devices.get(sensor, b"")[4:8], "little"),
            max(self.get_time_s(), 1),
        )
        time_s = held_s + 1 if 0 <= held_s - now_s < MAX_CLOCK_DIFFERENCE_S else now_s  # The later row wins.
        if row := encode_device_row(sensor, limit_time_s(time_s), section):
            self.devices[sensor] = row
            self._set_row(sensor, self.rows[sensor], is_device_changed=True)

    def _set_row(self, sensor: int, row: bytes, is_device_changed: bool = False) -> None:
        self.rows[sensor] = row
        if not self._unsaved:
            self._host.clock.call_later(WRITE_DELAY_S, self.write_rows)
        self._unsaved.add(sensor)
        self._on_change(sensor, is_device_changed)

    def retain_sensors(self, sensors: Container[int]) -> None:
        for sensor in [index for index in self.rows if index not in sensors]:
            del self.rows[sensor]
            self.devices.pop(sensor, None)
            self.write_row(sensor)

    def write_row(self, sensor: int) -> None:
        if sensor in self.rows:
            self._host.store.put(CONTACT_TABLE, sensor, self.rows[sensor] + self.devices.get(sensor, b""))
        else:
            self._host.store.delete(CONTACT_TABLE, sensor, sensor + 1)

    def write_rows(self) -> None:
        for sensor in sorted(self._unsaved):
            self.write_row(sensor)
        self._unsaved = set()
        self._host.call_after_sync(lambda: None)
