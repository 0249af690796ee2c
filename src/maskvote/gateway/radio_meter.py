"""Counts the radio traffic of authenticated sensors for the operator's view and for their own ledgers."""

import heapq
from collections import defaultdict, deque
from collections.abc import Callable

from msgspec.structs import replace

from maskvote.protocol.backhaul_messages import MAX_CHANNEL_OCCUPANCY, RadioUse

WINDOW_S, BUCKET_DURATION_S = 3600.0, 60.0
TOP_SENSOR_COUNT = 6  # of all sensors, and again of those whose standby this gateway is


class RadioMeter:
    """`use` has the figures as of the last `update_use`."""

    def __init__(self, bits_per_second: float, get_time_s: Callable[[], float]) -> None:
        self._bits_per_second, self._get_time_s = bits_per_second, get_time_s
        self._start_s = self._period_start_s = get_time_s()
        self._period_bytes: defaultdict[int, int] = defaultdict(int)
        self._window_bytes: defaultdict[int, int] = defaultdict(int)  # the sum of the buckets
        self._buckets: deque[tuple[float, defaultdict[int, int]]] = deque()  # (start_s, bytes by sensor)
        self.use = RadioUse()
        self.total_bytes = 0
        self.standby_sensors: set[int] = set()

    def add_bytes(self, sensor_index: int, size_bytes: int, listening_bytes: int = 0) -> None:
        """`listening_bytes` count toward the sensor's hourly budget, but do not occupy the channel."""
        now_s = self._get_time_s()
        if not self._buckets or now_s >= self._buckets[-1][0] + BUCKET_DURATION_S:
            self._expire_buckets(now_s)
            self._buckets.append((now_s, defaultdict(int)))
        for sizes in (self._window_bytes, self._buckets[-1][1]):
            sizes[sensor_index] += size_bytes + listening_bytes
        self._period_bytes[sensor_index] += size_bytes
        self.total_bytes += size_bytes

    def get_hourly_bytes(self, sensor_index: int) -> int:
        self._expire_buckets(self._get_time_s())
        return self._window_bytes.get(sensor_index, 0)

    def update_use(self, round_period_s: float, channel_count: int) -> None:
        """An interval much shorter than `round_period_s`, as after a command, is joined to the next."""
        now_s = self._get_time_s()
        if (duration_s := now_s - self._period_start_s) >= 0.9 * round_period_s:
            sizes = self._period_bytes.values()
            occupancy = 8 * sum(sizes) / self._bits_per_second / (channel_count * duration_s)
            self.use = RadioUse(
                len(sizes), sum(sizes), max(sizes, default=0), min(occupancy, MAX_CHANNEL_OCCUPANCY)
            )
            self._period_bytes.clear()
            self._period_start_s = now_s
        self._expire_buckets(now_s)
        window = self._window_bytes
        top_bytes = {
            index: window[index]
            for group in (window, window.keys() & self.standby_sensors)
            for index in heapq.nlargest(TOP_SENSOR_COUNT, group, key=window.__getitem__)
        }
        self.use = replace(
            self.use,
            hourly_bytes=sum(window.values()),
            hourly_max_sensor_bytes=max(top_bytes.values(), default=0),
            hourly_top_bytes=top_bytes,
            hourly_sensor_count=len(window.keys() - self.standby_sensors),
            is_hour_complete=now_s - self._start_s >= WINDOW_S,
        )

    def _expire_buckets(self, now_s: float) -> None:
        while self._buckets and self._buckets[0][0] <= now_s - WINDOW_S:
            for sensor_index, size_bytes in self._buckets.popleft()[1].items():
                self._window_bytes[sensor_index] -= size_bytes
                if not self._window_bytes[sensor_index]:
                    del self._window_bytes[sensor_index]
