"""Decides whose reports stay with their sensor while the cloud is busy (journal/report-shares.md).

A refused report gets no receipt, so the sensor sends its batches again later.
"""

from maskvote.protocol.report_backhaul import compute_report_weight
from maskvote.runtime.host import Clock

# A sensor's share, in the unit of `compute_report_weight`: 227 reports of one batch a day, and 56 at once
WEIGHT_PER_SECOND, BURST_WEIGHT = 2048 / 86400, 512
MAX_BACKLOG_S = 5.0  # An upload backlog of this duration to every connected cloud node is congestion.


class ReportShares:
    """The uploaders keep `backlog_starts_s` and `paused_sensors`, by connected cloud node."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.backlog_starts_s: dict[str, float | None] = {}
        self.paused_sensors: dict[str, set[int]] = {}
        self._repaid_times_s: dict[int, float] = {}  # by sensor: when its whole burst is available again

    def charge_report(self, sensor: int, batch_count: int) -> None:
        """The debt is limited, so that a sensor which has used idle capacity soon has its share again."""
        now_s, duration_s = self._clock.get_time_s(), compute_report_weight(batch_count) / WEIGHT_PER_SECOND
        start_s = min(
            max(now_s, self._repaid_times_s.get(sensor, now_s)), now_s + BURST_WEIGHT / WEIGHT_PER_SECOND
        )
        self._repaid_times_s[sensor] = start_s + duration_s

    def get_recent_weight(self, sensor: int) -> float:
        """Return the weight of the sensor's reports that its share has yet to cover."""
        now_s = self._clock.get_time_s()
        return max(0.0, self._repaid_times_s.get(sensor, now_s) - now_s) * WEIGHT_PER_SECOND

    def is_exceeded(self, sensor: int) -> bool:
        return self.get_recent_weight(sensor) > BURST_WEIGHT

    def is_refused(self, sensor: int) -> bool:
        """Only a sensor beyond its share is refused, so a cloud node can pause no other."""
        if not self.is_exceeded(sensor):
            return False
        latest_start_s, starts_s = self._clock.get_time_s() - MAX_BACKLOG_S, self.backlog_starts_s.values()
        is_congested = bool(starts_s) and all(
            start_s is not None and start_s <= latest_start_s for start_s in starts_s
        )
        return is_congested or any(sensor in sensors for sensors in self.paused_sensors.values())
