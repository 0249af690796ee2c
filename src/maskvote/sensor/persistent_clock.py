"""A sensor's own estimate of elapsed time, which continues across restarts and never steps back."""

import msgspec

from maskvote.sensor.state import CLOCK_TABLE, SensorStore

# A system without a real-time clock may restore the wall clock time that it saved this long after a wake.
MAX_SHUTDOWN_S = 60.0


class _ClockRow(msgspec.Struct, frozen=True, array_like=True):
    """Simultaneous readings of three clocks, and the sleep for which the device may then power off."""

    time_s: float
    wall_time_s: float
    monotonic_time_s: float
    sleep_s: float


class PersistentClock:
    """The host's `duration_clock` plus `offset_s`. The wall clock measures only the time between two runs.

    Clear `can_power_off` if the device does not take its sleeps from the sensor. `skipped_sleep_s` is the
    part of the planned sleep that this clock did not measure, after an early start or with a slow wall clock.
    """

    __slots__ = ("_store", "can_power_off", "offset_s", "skipped_sleep_s")

    def __init__(self, store: SensorStore) -> None:
        self._store, self.can_power_off, self.skipped_sleep_s = store, True, 0.0
        time_s = wall_time_s = store.host.schedule_clock.get_time_s()
        monotonic_time_s = store.host.duration_clock.get_time_s()
        if (row := store.load_row(CLOCK_TABLE, _ClockRow)) is not None:
            time_s = row.time_s + _estimate_downtime_s(row, wall_time_s, monotonic_time_s)
            self.skipped_sleep_s = max(0.0, row.time_s + row.sleep_s - time_s)
        self.offset_s = time_s - monotonic_time_s

    def get_time_s(self) -> float:
        return self._store.host.duration_clock.get_time_s() + self.offset_s

    def save_row(self, sleep_s: float) -> None:
        host, now_s = self._store.host, self._store.host.duration_clock.get_time_s()
        row = _ClockRow(now_s + self.offset_s, host.schedule_clock.get_time_s(), now_s, sleep_s)
        self._store.save_row(CLOCK_TABLE, row)


def _estimate_downtime_s(row: _ClockRow, wall_time_s: float, monotonic_time_s: float) -> float:
    """Return the wall clock's advance, or the planned sleep if that clock was reset or stopped meanwhile."""
    elapsed_s = wall_time_s - row.wall_time_s
    has_rebooted = monotonic_time_s < row.monotonic_time_s
    has_stopped = has_rebooted and elapsed_s < monotonic_time_s + MAX_SHUTDOWN_S
    return max(elapsed_s, row.sleep_s) if elapsed_s < 0 or has_stopped else elapsed_s
