"""After a restart in a large district, a sensor listens before it fetches (docs/reference/wake-signal.md).

The whole district may have restarted, and its fetches would then collide for hours. The few that fetch first
make the gateway signal, and its header spreads the others. Times are whole milliseconds, as in SignalTrack.
"""

from collections.abc import Callable

import msgspec

from maskvote.protocol import signals
from maskvote.sensor.signal_track import POSITION_GAPS, SAMPLE_GAPS_PER_SIGNAL, convert_ticks
from maskvote.sensor.state import SensorStore

SCAN_TABLE = "signal_scan"
STEP_SAMPLE_COUNT = 8
MAX_SCAN_MS = 40 * 60_000  # Its samples stay in the ledger for two hours.


class _Row(msgspec.Struct, array_like=True):
    """A scan deletes it until the next reply, so restarts alone cannot keep a sensor from fetching."""

    gateway_index: int
    settings: bytes


class SignalScan:
    """The probability of a fetch doubles with each silent occasion interval, and is 1 in the last."""

    def __init__(self, gateway_index: int, section: bytes, now_ms: int) -> None:
        self.gateway_index, self.section, self.next_ms = gateway_index, section, now_ms
        self.settings = settings = signals.decode_signal_settings(section)
        self._spacing_ms = POSITION_GAPS * (convert_ticks(settings.signal_ticks) // SAMPLE_GAPS_PER_SIGNAL)
        self._silent_ms, self._interval_ms = 0, 1000 * settings.interval_s

    def count_samples(self) -> int:
        """Return the most that the whole scan takes."""
        duration_ms = min((self.settings.scan_length + 1) * self._interval_ms, MAX_SCAN_MS)
        return duration_ms // self._spacing_ms + STEP_SAMPLE_COUNT

    def start_step(self, now_ms: int) -> list[int]:
        """Return the times of the next samples. A signal contains at least one of consecutive steps."""
        self.next_ms = now_ms + STEP_SAMPLE_COUNT * self._spacing_ms
        return list(range(now_ms, self.next_ms, self._spacing_ms))

    def record_silence(self, get_random_bytes: Callable[[int], bytes]) -> int | None:
        """Return the delay of the fetch if this step ends the scan, or None."""
        step_ms, draw = STEP_SAMPLE_COUNT * self._spacing_ms, int.from_bytes(get_random_bytes(4))
        remaining_count = self.settings.scan_length - self._silent_ms // self._interval_ms
        self._silent_ms += step_ms
        if remaining_count <= 0:
            return draw * self._interval_ms >> 32
        delay_ms = (draw * self._interval_ms << remaining_count) >> 32
        return delay_ms if delay_ms < step_ms else None


def save_scan_settings(store: SensorStore, gateway_index: int, section: bytes | None) -> None:
    """Store the primary's settings if they ask for a scan. A `section` of None deletes them."""
    is_needed = section is not None and signals.decode_signal_settings(section).scan_length > 0
    row = _Row(gateway_index, section) if section is not None and is_needed else None
    if row != store.load_row(SCAN_TABLE, _Row):
        store.save_row(SCAN_TABLE, row)


def take_scan(store: SensorStore, gateway_index: int, now_ms: int) -> SignalScan | None:
    """Return the scan that the primary has asked for, once."""
    if (row := store.load_row(SCAN_TABLE, _Row)) is None:
        return None
    store.save_row(SCAN_TABLE, None)
    return SignalScan(gateway_index, row.settings, now_ms) if row.gateway_index == gateway_index else None
