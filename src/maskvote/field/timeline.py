"""Converts the stamps of one journal to the cloud's time (journal/alarms-in-the-cloud.md).

Bounds use only anchors, the order of boots, and durations within one boot. A gateway that delays reports or
serves old tokens can only widen them. Estimates also use the gateways' times of receipt, and without those
the planned sleeps between boots.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from maskvote.protocol.reports import Stamp

MINUTE_S = 60
DRIFT_DIVISOR = 2000  # A sensor's counter may drift by 500 ppm.
MAX_BURST_INTERVAL_S = 600  # between the arrivals of reports that a gateway had queued
MAX_SLEEP_ERROR_S = 600
MIN_CHECKED_SLEEP_S, MAX_CHECKED_TOKEN_COUNT = 3600, 32  # two tokens a day, in an outage of 16 days

Anchor = tuple[Stamp, int]


class ScanTime(NamedTuple):
    """The planned times hold if all unplanned time without power has followed the scan, or preceded it."""

    earliest_s: int
    estimate_s: int
    latest_s: int
    first_planned_s: int
    last_planned_s: int


def _get_duration_s(start: Stamp, end: Stamp) -> int:
    return (end.minutes - start.minutes) * MINUTE_S


def _get_min_duration_s(start: Stamp, end: Stamp) -> int:
    """Return a lower bound of `end` less `start`. Unless they share a boot, `end` must be the later one."""
    if start.boot != end.boot:
        return 0
    duration_s = (end.minutes - start.minutes) * MINUTE_S
    return duration_s - abs(duration_s) // DRIFT_DIVISOR


class Timeline:
    """A stamp of `tokens` is no earlier than its time, and one of `arrivals` no later. Both are sorted.

    No stamp is later than `now_s`. `receipt_times_s` has the arrivals that a gateway says it has delayed.
    `capture_stamps` are those of the stamped batches.
    """

    def __init__(
        self,
        tokens: Sequence[Anchor],
        arrivals: Sequence[Anchor],
        now_s: int,
        receipt_times_s: Mapping[Stamp, int] = {},
        capture_stamps: Iterable[Stamp] = (),
    ) -> None:
        self._now_s, self._capture_stamps = now_s, sorted(capture_stamps)
        self._step_boots: dict[int, int | None] = {}  # by the index of the next arrival
        self._dates: dict[Stamp, tuple[int, int, int]] = {}
        self._token_stamps, self._earliest_s = [stamp for stamp, _ in tokens], [time for _, time in tokens]
        self._stamps, self._latest_s = [stamp for stamp, _ in arrivals], [time for _, time in arrivals]
        for index in range(1, len(tokens)):
            duration_s = _get_min_duration_s(*self._token_stamps[index - 1 : index + 1])
            self._earliest_s[index] = max(self._earliest_s[index], self._earliest_s[index - 1] + duration_s)
        self._estimates_s = [min(time_s, receipt_times_s.get(stamp, time_s)) for stamp, time_s in arrivals]
        for index in reversed(range(len(arrivals) - 1)):
            stamp, next_stamp = self._stamps[index : index + 2]
            latest_s = self._latest_s[index + 1] - _get_min_duration_s(stamp, next_stamp)
            self._estimates_s[index] = self._latest_s[index] = min(self._latest_s[index], latest_s)
            if stamp in receipt_times_s:
                self._estimates_s[index] = min(receipt_times_s[stamp], self._latest_s[index])
                continue
            planned_s = self._estimates_s[index + 1] - _get_duration_s(stamp, next_stamp)
            is_burst = arrivals[index + 1][1] - arrivals[index][1] <= MAX_BURST_INTERVAL_S
            is_late = planned_s + MAX_SLEEP_ERROR_S < self._latest_s[index]
            if is_burst or (is_late and self._are_sleeps_planned(next_stamp, arrivals[index + 1][1])):
                planned_s = max(planned_s, self._get_earliest_s(stamp))
                self._estimates_s[index] = min(planned_s, self._latest_s[index])
        if receipt_times_s:
            self._limit_receipt_times(receipt_times_s)

    def _limit_receipt_times(self, receipt_times_s: Mapping[Stamp, int]) -> None:
        """A lying gateway can backdate a report only as far as the other gateway's nearest reports allow."""
        stamps, estimates_s = self._stamps, self._estimates_s
        earlier = [(index, index - 1) for index in range(1, len(stamps))]
        later = [
            (other, index) for index, other in reversed(earlier) if stamps[index].boot == stamps[other].boot
        ]
        for index, other in later + earlier:
            if stamps[index] in receipt_times_s:
                min_s = estimates_s[other] + _get_min_duration_s(stamps[other], stamps[index]) - MINUTE_S
                estimates_s[index] = min(max(estimates_s[index], min_s), self._latest_s[index])

    def date_stamp(self, stamp: Stamp) -> tuple[int, int, int]:
        """Return the earliest, the estimated and the latest time of `stamp`."""
        if stamp not in self._dates:  # One batch or scan often starts where the previous one ends.
            index = bisect_left(self._stamps, stamp)
            latest_s = self._get_latest_s(stamp, index)
            earliest_s = min(self._get_earliest_s(stamp), latest_s)
            estimate_s = min(max(self._interpolate_time_s(stamp, index), earliest_s), latest_s)
            self._dates[stamp] = earliest_s, estimate_s, latest_s
        return self._dates[stamp]

    def date_scan(self, stamp: Stamp, clock_s: int = 0) -> ScanTime:
        """Also trust the planned sleeps, if they add up from the last token to the next arrival.

        If a later one has ended early, it suffices that they lead to `clock_s`, the sensor's own reading.
        """
        earliest_s, estimate_s, latest_s = self.date_stamp(stamp)
        token, arrival = bisect_right(self._token_stamps, stamp) - 1, bisect_left(self._stamps, stamp)
        if token < 0 or arrival == len(self._stamps):
            return ScanTime(earliest_s, estimate_s, latest_s, estimate_s, estimate_s)
        forward_s = self._earliest_s[token] + _get_duration_s(self._token_stamps[token], stamp)
        backward_s = self._latest_s[arrival] - _get_duration_s(stamp, self._stamps[arrival])
        is_shortened = max(earliest_s, backward_s + MAX_SLEEP_ERROR_S) <= forward_s <= latest_s
        if is_shortened and abs(forward_s - clock_s) < MAX_SLEEP_ERROR_S:
            estimate_s = backward_s = forward_s
        if (
            max(forward_s, backward_s, estimate_s) - min(forward_s, backward_s, estimate_s)
            < MAX_SLEEP_ERROR_S
        ):
            earliest_s = max(earliest_s, estimate_s - MAX_SLEEP_ERROR_S)
            latest_s = min(latest_s, estimate_s + MAX_SLEEP_ERROR_S)
        first_s = max(earliest_s, min(forward_s, estimate_s))
        return ScanTime(earliest_s, estimate_s, latest_s, first_s, min(latest_s, max(backward_s, estimate_s)))

    def _are_sleeps_planned(self, stamp: Stamp, arrival_s: int) -> bool:
        """Whether a recent sleep before `stamp` has lasted as planned, and no later one has ended early.

        Reports that arrive faster than those sleeps allow then come from a backlog, however slowly it moves.
        Two tokens show the first. A token and a later arrival prove the second, even if either is delayed.
        """
        stamps, times_s = self._token_stamps, self._earliest_s
        stop = bisect_right(stamps, stamp)
        for index in reversed(range(max(1, stop - MAX_CHECKED_TOKEN_COUNT), stop)):
            planned_s = _get_duration_s(stamps[index - 1], stamps[index])
            if (
                stamps[index - 1].boot != stamps[index].boot
                and planned_s > MIN_CHECKED_SLEEP_S
                and abs(times_s[index] - times_s[index - 1] - planned_s) <= MAX_SLEEP_ERROR_S
            ):
                return times_s[index] + _get_duration_s(stamps[index], stamp) <= arrival_s + MAX_SLEEP_ERROR_S
        return False

    def _get_earliest_s(self, stamp: Stamp) -> int:
        """Use the previous token, and the next one of the same boot. Stamps are rounded by a minute."""
        stamps, times_s = self._token_stamps, self._earliest_s
        stop = bisect_right(stamps, stamp)
        earliest_s = times_s[stop - 1] + _get_min_duration_s(stamps[stop - 1], stamp) if stop else 0
        if stop < len(stamps) and stamps[stop].boot == stamp.boot:
            earliest_s = max(earliest_s, times_s[stop] + _get_min_duration_s(stamps[stop], stamp))
        return max(earliest_s - MINUTE_S, 0)

    def _get_latest_s(self, stamp: Stamp, index: int) -> int:
        """Use the arrival at `index`, which is the next one, and the previous one of the same boot."""
        stamps, times_s, latest_s = self._stamps, self._latest_s, self._now_s
        if index < len(stamps):
            latest_s = min(latest_s, times_s[index] - _get_min_duration_s(stamp, stamps[index]) + MINUTE_S)
        if index and stamps[index - 1].boot == stamp.boot:
            duration_s = _get_min_duration_s(stamp, stamps[index - 1])
            latest_s = min(latest_s, times_s[index - 1] - duration_s + MINUTE_S)
        return max(latest_s, 0)

    def _interpolate_time_s(self, stamp: Stamp, index: int) -> int:
        """Sleeps that ended early shrink in proportion. Time without power is divided among the boots."""
        stamps, times_s = self._stamps, self._estimates_s
        if index == len(stamps):
            return self._now_s
        after = stamps[index]
        if index == 0 or after.boot == stamp.boot:
            return times_s[index] - _get_duration_s(stamp, after)
        before, actual_s = stamps[index - 1], max(0, times_s[index] - times_s[index - 1])
        duration_s, planned_s = _get_duration_s(before, stamp), _get_duration_s(before, after)
        if planned_s > actual_s and before.boot != stamp.boot:
            if index not in self._step_boots:
                self._step_boots[index] = self._find_step_boot(before, after, actual_s)
            if (step_boot := self._step_boots[index]) is not None:
                return times_s[index - 1] + duration_s - (planned_s - actual_s) * (stamp.boot >= step_boot)
            return times_s[index - 1] + duration_s * actual_s // planned_s
        unplanned_s = (actual_s - planned_s) * (stamp.boot - before.boot) // (after.boot - before.boot)
        return times_s[index - 1] + duration_s + unplanned_s

    def _find_step_boot(self, before: Stamp, after: Stamp, actual_s: int) -> int | None:
        """Return the first known boot after a forward clock step, if the counter fits only one such interval.

        A sensor with stamped clips counts such a step as a late start. It then lies in one interval between
        their stamps, which is far longer than its boots usually take. Early starts lengthen all intervals.
        """
        stamps, excess_s = self._capture_stamps, _get_duration_s(before, after) - actual_s
        captures = stamps[bisect_right(stamps, before) : bisect_left(stamps, after)]
        if not captures or excess_s <= MAX_SLEEP_ERROR_S:
            return None
        boot_s = actual_s // (after.boot - before.boot)
        boots = [
            end.boot
            for start, end in pairwise([before, *captures, after])
            if start.boot != end.boot
            and _get_duration_s(start, end) >= max(excess_s, boot_s * (end.boot - start.boot) + excess_s // 2)
        ]
        return boots[0] if len(boots) == 1 else None
