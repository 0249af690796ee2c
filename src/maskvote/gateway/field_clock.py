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
        if (offset_s := self._find_confirmed_offset_s()) is not None and self.reading_count > 2:
            return min(max(int(offset_s + self._host.duration_clock.get_time_s()), 0), MAX_TIME_S)
        wall_s = 0 if self.has_majority else int(self._host.schedule_clock.get_time_s())
        return min(max(super().get_time_s(), wall_s), MAX_TIME_S)

    def is_confirmed(self) -> bool:
        return self._find_confirmed_offset_s() is not None

    def _find_confirmed_offset_s(self) -> float | None:
        """Return the median if another cloud clock agrees, or else a reading that this node's clock confirms.

        Two readings that disagree wait for the third.
        """
        offsets_s = sorted(self._offsets_s.values())
        if not offsets_s:
            return None
        median_s = offsets_s.pop(len(offsets_s) // 2)
        pairs = [(median_s, offset_s) for offset_s in offsets_s]
        if len(offsets_s) != 1:
            own_s = self._host.schedule_clock.get_time_s() - self._host.duration_clock.get_time_s()
            pairs += [(offset_s, own_s) for offset_s in (median_s, *offsets_s)]
        return next(
            (first for first, second in pairs if abs(first - second) <= MAX_AGREEING_DIFFERENCE_S), None
        )
