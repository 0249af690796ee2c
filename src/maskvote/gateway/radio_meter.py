"""Counts the radio traffic of authenticated sensors for the operator's view and for admission control."""

from collections import defaultdict

from maskvote.protocol.backhaul_messages import MAX_CHANNEL_OCCUPANCY, RadioUse


class RadioMeter:
    def __init__(self, bits_per_second: float) -> None:
        self._bits_per_second = bits_per_second
        self._sensor_bytes: defaultdict[int, int] = defaultdict(int)
        self.last_round = RadioUse()
        self.total_bytes = 0

    def add_bytes(self, sensor_index: int, size_bytes: int) -> None:
        self._sensor_bytes[sensor_index] += size_bytes
        self.total_bytes += size_bytes

    def close_round(self, duration_s: float) -> None:
        sizes = self._sensor_bytes.values()
        occupancy = min(8 * sum(sizes) / self._bits_per_second / duration_s, MAX_CHANNEL_OCCUPANCY)
        self.last_round = RadioUse(len(sizes), sum(sizes), max(sizes, default=0), occupancy)
        self._sensor_bytes.clear()
