"""The Unix time of labels and alarms, which no single node's wrong clock can shift."""

from maskvote.runtime.median_clock import MedianClock

MAX_AGREEING_DIFFERENCE_S = 60


class CloudClock(MedianClock):
    """Its peers are the cloud nodes."""

    def is_confirmed(self) -> bool:
        """Return whether there are three cloud nodes' clocks, or two clocks that agree."""
        offsets_s = list(self._offsets_s.values())
        if len(offsets_s) == 1:
            offsets_s.append(self._host.schedule_clock.get_time_s() - self._host.duration_clock.get_time_s())
        if len(offsets_s) == 2:
            return abs(offsets_s[0] - offsets_s[1]) <= MAX_AGREEING_DIFFERENCE_S
        return bool(offsets_s)
