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
        """Return False while the time rests on one cloud node's clock, against the gateway's own."""
        own_offset_s = self._host.schedule_clock.get_time_s() - self._host.duration_clock.get_time_s()
        return len(self._offsets_s) > 1 or any(
            abs(offset_s - own_offset_s) <= MAX_AGREEING_DIFFERENCE_S for offset_s in self._offsets_s.values()
        )

    def get_time_s(self) -> int:
        """Return the median of the cloud nodes' clocks. The gateway's own breaks a tie."""
        times_s = [offset_s + self._host.duration_clock.get_time_s() for offset_s in self._offsets_s.values()]
        if len(times_s) % 2 == 0:
            times_s.append(self._host.schedule_clock.get_time_s())
        return min(max(int(median(times_s)), 0), MAX_TIME_S)
