"""A Unix time from the clocks of a node's peers, which no minority of wrong ones can shift."""

from statistics import median

from maskvote.protocol.field_messages import MAX_TIME_S
from maskvote.runtime.host import Host


class MedianClock:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._offsets_s: dict[str, float] = {}  # by peer: its time less this duration_clock

    @property
    def reading_count(self) -> int:
        return len(self._offsets_s)

    def add_reading(self, peer: str, time_s: float) -> None:
        self._offsets_s[peer] = time_s - self._host.duration_clock.get_time_s()

    def remove_reading(self, peer: str) -> None:
        self._offsets_s.pop(peer, None)

    def get_time_s(self) -> int:
        """Return the median of the peers' times. This node's wall clock breaks a tie."""
        times_s = [offset_s + self._host.duration_clock.get_time_s() for offset_s in self._offsets_s.values()]
        if len(times_s) % 2 == 0:
            times_s.append(self._host.schedule_clock.get_time_s())
        return min(max(int(median(times_s)), 0), MAX_TIME_S)
