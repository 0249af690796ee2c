"""The Unix time of labels and alarms, which no single node's wrong clock can shift."""

from maskvote.protocol.field_messages import MAX_TIME_S
from maskvote.runtime.median_clock import MedianClock

MAX_AGREEING_DIFFERENCE_S = 60


class CloudClock(MedianClock):
    """Its peers are the cloud nodes."""

    @property
    def has_majority(self) -> bool:
        """Whether one wrong clock, which may be this node's, is outvoted."""
        return self.reading_count > 1 or self.is_confirmed()

    def get_time_s(self) -> int:
        """Without a majority the later clock counts, since a backdated alarm or status misleads more."""
        wall_s = 0 if self.has_majority else int(self._host.schedule_clock.get_time_s())
        return min(max(super().get_time_s(), wall_s), MAX_TIME_S)

    def is_confirmed(self) -> bool:
        """Return whether another clock agrees with the median. This node's counts unless it breaks a tie."""
        offsets_s = sorted(self._offsets_s.values())
        if not offsets_s:
            return False
        median_s = offsets_s.pop(len(offsets_s) // 2)
        if len(offsets_s) != 1:
            offsets_s.append(self._host.schedule_clock.get_time_s() - self._host.duration_clock.get_time_s())
        return any(abs(offset_s - median_s) <= MAX_AGREEING_DIFFERENCE_S for offset_s in offsets_s)
