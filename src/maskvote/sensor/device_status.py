"""Sends the battery level and the software version when they change, and once a month."""

from collections.abc import Callable

from msgspec.structs import replace

from maskvote.protocol.sensor_messages import FetchRequest, RequestSection, encode_fetch_request
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import DEVICE_TABLE, SensorStore

MIN_BATTERY_CHANGE_PERCENT, REFRESH_INTERVAL_S = 2, 30 * 86400  # A gauge's last digit is noise.


class DeviceStatus:
    def __init__(self, store: SensorStore, clock: PersistentClock) -> None:
        self._store, self._clock, self._attached = store, clock, b""
        self._sent = store.load_row(DEVICE_TABLE, tuple[bytes, float])  # the confirmed section, and its time
        self.read_section: Callable[[], bytes] = bytes

    def extend_request(self, request: FetchRequest, max_size_bytes: int) -> FetchRequest:
        section, (sent, sent_s), self._attached = self.read_section(), self._sent or (b"", 0.0), b""
        if not section or (
            sent
            and section[1:] == sent[1:]
            and abs(section[0] - sent[0]) < MIN_BATTERY_CHANGE_PERCENT
            and self._clock.get_time_s() - sent_s < REFRESH_INTERVAL_S
        ):
            return request
        extended = replace(request, sections=request.sections | {RequestSection.DEVICE: section})
        self._attached = section * (len(encode_fetch_request(extended)) <= max_size_bytes)
        return extended if self._attached else request

    def confirm_request(self) -> None:
        """Call this when a gateway has accepted the last result of `extend_request`."""
        if self._attached:
            self._sent, self._attached = (self._attached, self._clock.get_time_s()), b""
            self._store.save_row(DEVICE_TABLE, self._sent)
