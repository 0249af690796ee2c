"""Spreads a release's downloads, so that they exceed neither a channel's limit nor the duty cycle."""

import math
from collections.abc import Iterable

from maskvote.gateway.districts import ServedDistrict
from maskvote.gateway.duty_cycle import DutyCycleLimiter, Priority
from maskvote.gateway.vote_queue import VoteQueue
from maskvote.training.cohort import CohortPlan
from maskvote.training.plan_radio import (
    ADMISSION_OCCUPANCY,
    Airtimes,
    RadioSettings,
    Spacings,
    compute_spacings,
)

# Downloads may run this many ahead of an even pace. A period's whole allowance at once would congest the
# channel.
MAX_BURST_DOWNLOAD_COUNT = 5
# One sensor adds at most this many wakes of each kind to the load of a period.
MAX_SENSOR_WAKE_COUNT = 2
OVERLOAD_PERIODS = 2  # A longer queue means more requests than one rollout has slots, as after a failover.
DEADLINE_MARGIN_PERIODS = 0.5  # for the retries of a download
MAX_DOWNLOAD_DURATION_S = 120.0  # for which an admitted download has priority


class RolloutSlots:
    """Gives each sensor its own delay after the end of a schedule, at which it fetches the release.

    The districts of one primary gateway follow each other, so their standby computes the same slots.
    """

    def __init__(
        self,
        districts: Iterable[ServedDistrict],
        spacing_s: float,
        min_duration_s: float,
        poll_interval_s: float,
    ) -> None:
        """`spacing_s` is that of the downloads. With broadcast, the poll interval may have no room for it."""
        sensor_counts: dict[int, int] = {}
        self._first_ranks, self._sensor_counts, self.poll_interval_s = {}, sensor_counts, poll_interval_s
        for district in districts:
            self._first_ranks[district.index] = sensor_counts.get(district.primary, 0)
            sensor_counts[district.primary] = self._first_ranks[district.index] + len(district.roster)
        self._durations_s = {
            primary: max(min(count * spacing_s, poll_interval_s), min_duration_s)
            for primary, count in sensor_counts.items()
        }
        self.duration_s = max(self._durations_s.values())

    def get_delay_s(self, district: ServedDistrict, position: int) -> float:
        return self.get_phase(district, position) * self._durations_s[district.primary]

    def get_phase(self, district: ServedDistrict, position: int) -> float:
        """Return the share of its primary's sensors that precede this one."""
        return (self._first_ranks[district.index] + position) / self._sensor_counts[district.primary]


class AdmissionControl:
    """Defers the downloads that a period or the duty cycle has no airtime for, as after a failover.

    A deferred sensor gets one slot, from which on it is admitted whatever the channel's load. The *late
    queue* has the slots after all sensors' own ones, up to the release's deadline. Only once that is full
    does a sensor join the *immediate queue*, which adds its load to theirs.
    """

    def __init__(self, duty_cycle: DutyCycleLimiter) -> None:
        self._duty_cycle, self._spacings = duty_cycle, Spacings(0.0, 0.0, 0.0, 0.0)
        self.votes = VoteQueue(duty_cycle)
        self._download_s = self._download_bytes = self._seconds_per_byte = self._max_sensor_s = 0.0
        self._period_end_s = self._queue_end_s = self._late_start_s = self._late_end_s = -math.inf
        self._release_s = self._polled_s = self.deadline_s = -math.inf
        # The release was deployed between these times, so its true deadline is between the next two.
        self._earliest_release_s = self._latest_release_s = -math.inf
        self.earliest_deadline_s = self.latest_deadline_s = -math.inf
        self._period_s = self._busy_s = 0.0  # The second is this period's.
        self._sensor_busy_s: dict[int, float] = {}
        self._has_admitted = False
        self._release_number: int | None = None
        self._admission_times_s: dict[int, float] = {}  # by sensor, for that release

    def set_radio(self, radio: RadioSettings, airtimes: Airtimes) -> None:
        """Durations are those for which all of the gateway's channels are occupied."""
        self._download_s = airtimes.release_s / radio.channel_count
        self._download_bytes = airtimes.release_s * radio.bits_per_second / 8
        self._spacings = compute_spacings(radio, airtimes)
        self._seconds_per_byte = 8 / radio.bits_per_second / radio.channel_count
        self._max_sensor_s = MAX_SENSOR_WAKE_COUNT * airtimes.sum_wakes() / radio.channel_count

    def add_bytes(self, sensor_index: int, size_bytes: int) -> None:
        """A sensor counts only up to an honest share, since it can claim losses that never happened."""
        sensor_s = self._sensor_busy_s.get(sensor_index, 0.0)
        added_s = min(size_bytes * self._seconds_per_byte, self._max_sensor_s - sensor_s)
        self._sensor_busy_s[sensor_index] = sensor_s + added_s
        self._busy_s += added_s

    def observe_period(self, now_s: float, period_end_s: float, period_s: float) -> None:
        """Call at each request."""
        self._period_s = period_s
        if now_s >= self._period_end_s:
            self._period_end_s, self._has_admitted = period_end_s, False
            self._busy_s, self._sensor_busy_s = 0.0, {}

    def observe_release(self, release_number: int, now_s: float, last_leader_s: float) -> None:
        """Call at each update, with 0 before the first release. After a boot, its deadline may be past.

        The gateway last had a leader at `last_leader_s`, and may have missed the release since.
        """
        if release_number != self._release_number:
            self._release_s = -math.inf if self._release_number is None else now_s
            self._earliest_release_s, self._latest_release_s = min(self._release_s, last_leader_s), now_s
            self._release_number, self._admission_times_s = release_number, {}
            self._queue_end_s = self._late_start_s = self._late_end_s = -math.inf

    def observe_plan(self, plan: CohortPlan) -> None:
        """Call at each request."""
        self._polled_s = self._release_s + plan.poll_interval_s
        self.deadline_s = self._release_s + plan.max_sleep_s
        self.earliest_deadline_s = self._earliest_release_s + plan.max_sleep_s
        self.latest_deadline_s = self._latest_release_s + plan.max_sleep_s

    def admit_download(self, sensor_index: int, now_s: float) -> bool:
        """An admitted sensor stays so, since it asks again if its first blocks are lost."""
        download_s, spacing_s = self._download_s, self._spacings.download_s
        burst_s = MAX_BURST_DOWNLOAD_COUNT * download_s - ADMISSION_OCCUPANCY * (self._period_end_s - now_s)
        has_room = self._busy_s + download_s <= ADMISSION_OCCUPANCY * self._period_s + min(0.0, burst_s)
        has_slot = self._admission_times_s.get(sensor_index, math.inf) <= now_s + spacing_s
        is_last_chance = now_s <= self.deadline_s < self._find_immediate_slot_s(now_s)
        is_urgent = is_last_chance and not self._is_overloaded(now_s)
        priority = Priority.ADMITTED if has_slot else Priority.RELEASE
        has_airtime = self._duty_cycle.has_airtime(self._download_bytes, priority)
        is_admitted = (has_airtime and (has_room or has_slot or is_urgent)) or not self._has_admitted
        if is_admitted:
            self._has_admitted, self._admission_times_s[sensor_index] = True, now_s
        elif has_slot:
            del self._admission_times_s[sensor_index]
        return is_admitted

    def is_downloading(self, sensor_index: int, now_s: float) -> bool:
        times_s = self._admission_times_s.get(sensor_index, math.inf), self.votes.get_slot_s(sensor_index)
        return any(abs(now_s - time_s) <= MAX_DOWNLOAD_DURATION_S for time_s in times_s)

    def queue_download(self, sensor_index: int, now_s: float, slots_end_s: float, duration_s: float) -> float:
        """Return the time at which a sensor that was not admitted is to ask again.

        The late queue starts after the rollout's slots, at `slots_end_s`, if the deadline then still leaves
        `duration_s`, the time for all sensors. Otherwise it starts once every sensor has polled.
        """
        if sensor_index not in self._admission_times_s:
            has_time = slots_end_s + duration_s <= self.deadline_s
            start_s = slots_end_s if has_time else self._polled_s + OVERLOAD_PERIODS * self._period_s
            start_s = max(start_s, now_s, self._queue_end_s, self._late_end_s)
            slot_s = start_s + self._spacings.download_s + self._spacings.poll_s
            if slot_s <= self.deadline_s - DEADLINE_MARGIN_PERIODS * self._period_s:
                if start_s > self._late_end_s:
                    self._late_start_s = start_s
                self._late_end_s = slot_s
            else:
                slot_s = self._queue_end_s = self._find_immediate_slot_s(now_s)
            self._admission_times_s[sensor_index] = slot_s
        return self._admission_times_s[sensor_index]

    def _find_immediate_slot_s(self, now_s: float) -> float:
        """The queue keeps up with the slots. In an overload it leaves room for the polls that it refuses."""
        spacing_s = self._spacings.download_s + self._spacings.poll_s * self._is_overloaded(now_s)
        start_s = max(self._queue_end_s, now_s)
        return (max(start_s, self._late_end_s) if start_s >= self._late_start_s else start_s) + spacing_s

    def _is_overloaded(self, now_s: float) -> bool:
        return self._queue_end_s > now_s + OVERLOAD_PERIODS * self._period_s
