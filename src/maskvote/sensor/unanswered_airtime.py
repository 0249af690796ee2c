"""The airtime of attempts that a gateway never answered, which only the sensor can count."""

import msgspec

from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import UNANSWERED_TABLE, SensorStore


class _Row(msgspec.Struct, array_like=True):
    serial: int = 0
    sizes_bytes: dict[int, int] = {}  # by minute of the PersistentClock


class UnansweredAirtime:
    """`pending_bytes` are those of the operation in progress, since its last authenticated reply."""

    def __init__(self, store: SensorStore, clock: PersistentClock) -> None:
        self._store, self._clock, self.pending_bytes = store, clock, 0
        self._row, self._is_attached = store.load_row(UNANSWERED_TABLE, _Row) or _Row(), False

    def finish_operation(self) -> None:
        """A gateway infers the lost requests before one that it answers, but not those after the last."""
        if self.pending_bytes:
            minute = self._expire_minutes()
            self._row.sizes_bytes[minute] = self._row.sizes_bytes.get(minute, 0) + self.pending_bytes
            self._is_attached, self.pending_bytes = False, 0
            self.save_rows()

    def extend_request(self, request: FetchRequest, max_size_bytes: int) -> FetchRequest:
        """Attach the last hour's unreported airtime, if there is any and it fits."""
        now, sizes_bytes, extended = self._expire_minutes(), self._row.sizes_bytes, request
        if total_bytes := sum(sizes_bytes.values()):
            age = sum((now - minute) * size for minute, size in sizes_bytes.items()) // total_bytes
            section = messages.encode_unanswered(messages.Unanswered(self._row.serial, age, total_bytes))
            extended = msgspec.structs.replace(
                request, sections=request.sections | {RequestSection.UNANSWERED: section}
            )
        self._is_attached = total_bytes > 0 and len(messages.encode_fetch_request(extended)) <= max_size_bytes
        return extended if self._is_attached else request

    def confirm_request(self) -> None:
        """Call this when a gateway has accepted the last result of `extend_request`."""
        if self._is_attached:
            self._row, self._is_attached = _Row((self._row.serial + 1) % 256), False
            self.save_rows()

    def save_rows(self) -> None:
        self._store.save_row(UNANSWERED_TABLE, self._row)

    def _expire_minutes(self) -> int:
        """Return the current minute."""
        now = int(self._clock.get_time_s() // 60)
        sizes_bytes = self._row.sizes_bytes.items()
        self._row.sizes_bytes = {minute: size for minute, size in sizes_bytes if 0 <= now - minute < 60}
        return now
