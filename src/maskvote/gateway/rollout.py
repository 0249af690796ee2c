"""Spreads a release's downloads over time, so that they never overload the gateway's channels."""

import math
from collections.abc import Iterable

from maskvote.gateway.districts import ServedDistrict
from maskvote.training.plan_radio import ADMISSION_OCCUPANCY, ROLLOUT_OCCUPANCY

# Downloads may run this many ahead of an even pace. A period's whole allowance at once would congest the
# channel.
MAX_BURST_DOWNLOAD_COUNT = 5


class RolloutSlots:
    """Gives each sensor its own delay after the end of a schedule, at which it fetches the release.

    The districts of one primary gateway follow each other, so their standby computes the same slots.
    """

    def __init__(self, districts: Iterable[ServedDistrict], download_s: float, min_duration_s: float) -> None:
        """`download_s` is the time for which one download occupies all of the gateway's channels."""
        sensor_counts: dict[int, int] = {}
        self._first_ranks = {}
        for district in districts:
            self._first_ranks[district.index] = sensor_counts.get(district.primary, 0)
            sensor_counts[district.primary] = self._first_ranks[district.index] + len(district.roster)
        self._spacings_s = {
            primary: max(download_s / ROLLOUT_OCCUPANCY, min_duration_s / max(1, count))
            for primary, count in sensor_counts.items()
        }
        self.duration_s = max(count * self._spacings_s[primary] for primary, count in sensor_counts.items())

    def get_delay_s(self, district: ServedDistrict, position: int) -> float:
        return (self._first_ranks[district.index] + position) * self._spacings_s[district.primary]


class AdmissionControl:
    """Defers the downloads that a period has no airtime for, as after a failover or an outage."""

    def __init__(self) -> None:
        self._period_end_s = self._queue_end_s = -math.inf
        self._start_busy_s = 0.0
        self._has_admitted = False

    def observe_channel(self, now_s: float, period_end_s: float, busy_s: float) -> None:
        """Call at each request. `busy_s` is the total time for which all channels have been occupied."""
        if now_s >= self._period_end_s:
            self._period_end_s, self._start_busy_s, self._has_admitted = period_end_s, busy_s, False

    def admit_download(self, now_s: float, busy_s: float, download_s: float, period_s: float) -> bool:
        burst_s = MAX_BURST_DOWNLOAD_COUNT * download_s - ADMISSION_OCCUPANCY * (self._period_end_s - now_s)
        allowance_s = ADMISSION_OCCUPANCY * period_s + min(0.0, burst_s)
        is_admitted = busy_s - self._start_busy_s + download_s <= allowance_s or not self._has_admitted
        self._has_admitted = True
        return is_admitted

    def queue_download(self, earliest_s: float, download_s: float) -> float:
        """Return the time at which a sensor that was not admitted is to ask again."""
        self._queue_end_s = max(self._queue_end_s, self._period_end_s, earliest_s)
        self._queue_end_s += download_s / ROLLOUT_OCCUPANCY
        return self._queue_end_s
