"""The Unix time of labels and alarms, which no single node's wrong clock can shift."""

from statistics import median

from maskvote.protocol.field_messages import MAX_TIME_S
from maskvote.runtime.host import Host

MAX_AGREEING_DIFFERENCE_S = 60


class CloudClock:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._offsets_s: dict[str, float] = {}  # by cloud node: its wall clock less this duration_clock

    def add_reading(self, cloud_name: str, time_s: float) -> None:
        self._offsets_s[cloud_name] = time_s - self._host.duration_clock.get_time_s()

    def is_confirmed(self) -> bool:
        """Return whether there are three cloud nodes' clocks, or two clocks that agree."""
        offsets_s = list(self._offsets_s.values())
        if len(offsets_s) == 1:
            offsets_s.append(self._host.schedule_clock.get_time_s() - self._host.duration_clock.get_time_s())
        if len(offsets_s) == 2:
            return abs(offsets_s[0] - offsets_s[1]) <= MAX_AGREEING_DIFFERENCE_S
        return bool(offsets_s)

    def get_time_s(self) -> int:
        """Return the median of the cloud nodes' clocks. The gateway's own breaks a tie."""
        times_s = [offset_s + self._host.duration_clock.get_time_s() for offset_s in self._offsets_s.values()]
        if len(times_s) % 2 == 0:
            times_s.append(self._host.schedule_clock.get_time_s())
        return min(max(int(median(times_s)), 0), MAX_TIME_S)
