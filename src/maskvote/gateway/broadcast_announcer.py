"""Decides which sensors get a release in broadcast windows, and which download it (broadcast.md)."""

import hmac
import math
from collections import Counter
from functools import partial

from maskvote.gateway.broadcast_object import EncodedRelease, encode_release_object
from maskvote.gateway.broadcast_windows import MAX_RELATIVE_DRIFT, Audience, BroadcastWindows
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.gateway.wakes import WakePlan, WakePlanner
from maskvote.protocol.broadcasts import (
    TICKS_PER_SECOND,
    WINDOW_COUNT,
    Announcement,
    compute_beacon_timeout_s,
    encode_announcement,
)
from maskvote.protocol.fragment_checks import KEY_SIZE_BYTES, FragmentChecks, compute_checks
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.releases import CertifiedRelease
from maskvote.protocol.sensor_messages import MAX_SLEEP_S, FetchRequest, Section
from maskvote.training.plan_broadcast import (
    ROLLOUT_WINDOW_COUNT,
    has_window_room,
    is_broadcast_needed,
    select_window_interval_s,
)
from maskvote.training.plan_radio import (
    MIN_BROADCAST_SENSOR_COUNT,
    Airtimes,
    Spacings,
    compute_spacings,
    estimate_airtimes,
)

# A window's airtime is that of about this many downloads.
MIN_WAITING_SENSOR_COUNT = 3
RELEASE_DELAY_S = 30.0  # for computing a release and sending it to the gateways; at most a period
WAKE_DURATION_PERIODS, MAX_WAKE_DURATION_S = 0.1, 10.0  # the rest of a wake, after its announcement
LATE_WINDOW_COUNT = 3  # once the release's deadline has certainly passed
# A poll is delayed only within this share of the poll interval, so that its own windows precede the deadline.
MAX_DELAYED_POLL_SHARE = 0.5


def _estimate_airtimes(intake: VoteIntake) -> Airtimes:
    settings = intake.parameters.settings
    return estimate_airtimes(intake.duty_cycle.radio, settings.vote_bit_count, settings.mask_bit_count)


def get_window_interval_s(intake: VoteIntake) -> int:
    return intake.broadcast_windows.config.broadcast_interval_s or select_window_interval_s(
        intake.duty_cycle.radio, _estimate_airtimes(intake).release_s, intake.parameters.round_period_s
    )


def estimate_release_delay_s(intake: VoteIntake) -> float | None:
    """Return the time until the next release reaches this gateway, or None if none is due."""
    is_paused = intake.schedule is not None and intake.schedule.is_paused
    period_s = intake.parameters.round_period_s
    if intake.certified.version.is_training and not is_paused:
        end_s = max(intake.get_remaining_s(), 0.0) + intake.count_later_rounds() * period_s
        return end_s + min(RELEASE_DELAY_S, period_s)
    return min(RELEASE_DELAY_S, period_s) if intake.is_release_pending else None


class BroadcastAnnouncer:
    def __init__(self, intake: VoteIntake, planner: WakePlanner) -> None:
        self._intake, self._planner = intake, planner
        self._parameters: ClusterParameters | None = None
        self._sensor_counts: Counter[int] = Counter()  # by primary gateway; empty without an address
        self._interval_s, self._spacings = 1, Spacings(0.0, 0.0, 0.0, 0.0)
        self._has_window_room = True
        # Of the last sensors that lacked the release, by whether they had a base.
        self._request_times_s: dict[bool, dict[int, float]] = {False: {}, True: {}}
        self._release: CertifiedRelease | None = None
        self._encoded: dict[int, EncodedRelease] = {}  # `_release`, by base

    @property
    def _windows(self) -> BroadcastWindows:
        return self._intake.broadcast_windows

    def plan_wake(
        self, sensor_index: int, request: FetchRequest, is_abstaining: bool, lacks_release: bool
    ) -> tuple[WakePlan, dict[Section, bytes]]:
        """Also announce the windows of a release that the reply omits, or that precedes the next fetch."""
        plan_wake = partial(self._planner.plan_wake, sensor_index, is_abstaining)
        if not self._is_enabled(sensor_index):
            return plan_wake(lacks_release), {}
        wake_s = min(MAX_WAKE_DURATION_S, WAKE_DURATION_PERIODS * self._intake.parameters.round_period_s)
        base = self._select_base_release(sensor_index, request, lacks_release)
        audience = Audience(int(self._windows.get_time_s()), request.held_release, base_release=base)
        if lacks_release and request.prefers_broadcast and self._has_demand(sensor_index, bool(base)):
            plan, count = plan_wake(False), self._count_timely_windows(wake_s, bool(base))
            if sections := self._announce_windows(audience, plan, wake_s, count, sensor_index):
                return plan, sections
        plan = plan_wake(lacks_release)
        if lacks_release and not plan.includes_release:  # The download is deferred.
            return plan, self._announce_windows(audience, plan, wake_s)
        delay_s = estimate_release_delay_s(self._intake) if request.prefers_broadcast else None
        if delay_s is None:
            return plan, {}
        plan = self._delay_poll(sensor_index, plan, delay_s)
        return plan, self._announce_windows(audience, plan, delay_s)

    def _select_base_release(self, sensor_index: int, request: FetchRequest, lacks_release: bool) -> int:
        """Return the held release if the sensor's windows are to be coded against it, and else 0.

        Only the predecessor of the awaited release qualifies, so that a gateway has at most two audiences.
        """
        bases, number = self._intake.release_bases, request.held_release
        predecessor = bases.previous_number if lacks_release else bases.deployed_number
        is_usable = request.supports_release_base and number == predecessor and bases.get_levels(number)
        if not is_usable or not self._has_spare_airtime(sensor_index):
            return 0
        if lacks_release and self._encode_object(number).data == self._encode_object(0).data:
            return 0
        return number

    def _delay_poll(self, sensor_index: int, plan: WakePlan, release_delay_s: float) -> WakePlan:
        """Move a poll from the rollout's first ROLLOUT_WINDOW_COUNT intervals to the next as many.

        The sensor would otherwise have too few windows before it, and need a second announcement.
        """
        intake = self._intake
        shift_s = ROLLOUT_WINDOW_COUNT * self._interval_s
        end_s = release_delay_s - min(RELEASE_DELAY_S, intake.parameters.round_period_s)
        if not plan.is_poll or not end_s <= plan.sleep_s < release_delay_s + shift_s:
            return plan
        cohort_plan = intake.districts.sensor_districts[sensor_index].invitations.cohort.plan
        max_sleep_s = min(cohort_plan.max_sleep_s, intake.certified.version.max_sleep_s or MAX_SLEEP_S)
        is_timely = 2 * shift_s <= MAX_DELAYED_POLL_SHARE * min(cohort_plan.poll_interval_s, max_sleep_s)
        if is_timely and plan.sleep_s + shift_s <= max_sleep_s and self._has_spare_airtime(sensor_index):
            return plan._replace(sleep_s=plan.sleep_s + shift_s)
        return plan

    def _has_spare_airtime(self, sensor_index: int) -> bool:
        """Whether a rollout's polls leave half of the airtime, for delayed polls and a second audience."""
        plan = self._intake.districts.sensor_districts[sensor_index].invitations.cohort.plan
        return 2 * self._sensor_counts.total() * self._spacings.broadcast_s <= plan.poll_interval_s

    def _announce_windows(
        self,
        audience: Audience,
        plan: WakePlan,
        delay_s: float,
        count: int = WINDOW_COUNT,
        checking_sensor: int | None = None,
    ) -> dict[Section, bytes]:
        """Announce up to `count` windows between `delay_s` from now and the next fetch.

        With `checking_sensor`, they replace that sensor's download.
        """
        windows, interval_s = self._windows, self._interval_s
        base = audience.base_release
        now_s, first_s = windows.get_time_s(), windows.find_window_s(delay_s, interval_s, bool(base))
        lead_s = (
            now_s + min(plan.sleep_s, self._intake.certified.version.max_sleep_s or MAX_SLEEP_S) - first_s
        )
        if (count := min(count, math.ceil(lead_s / interval_s))) < 1:
            return {}
        windows.add_windows(first_s, interval_s, count, audience)
        self._intake.host.counters["broadcast_announcements"] += 1
        checks, listening_s = (
            (None, 0) if checking_sensor is None else self._build_checks(checking_sensor, base)
        )
        lead_ticks = round(lead_s * TICKS_PER_SECOND)
        announcement = Announcement(lead_ticks, interval_s, count, checks is not None, checks, listening_s)
        return {Section.BROADCAST: encode_announcement(announcement)}

    def _encode_object(self, base_release: int) -> EncodedRelease:
        intake = self._intake
        if self._release is not intake.release:
            self._release, self._encoded = intake.release, {}
        if base_release not in self._encoded:
            self._encoded[base_release] = encode_release_object(intake, self._interval_s, base_release)
        return self._encoded[base_release]

    def _build_checks(self, sensor_index: int, base_release: int) -> tuple[FragmentChecks, int]:
        """Also return the longest time from the sensor's start of a window to the last fragment's end."""
        intake, windows = self._intake, self._windows
        content, data, fragment_count, spacing_s = self._encode_object(base_release)
        pair_key = intake.get_pair_key(sensor_index)
        assert pair_key is not None
        # A repeated reply has the same key, and therefore the same ETag.
        key = hmac.digest(pair_key, b"maskvote checks 1" + content.object_id, "sha256")[:KEY_SIZE_BYTES]
        guards_s = 2 * windows.config.broadcast_guard_s + MAX_RELATIVE_DRIFT * MAX_SLEEP_S
        lead_s = guards_s + compute_beacon_timeout_s(intake.duty_cycle.radio.bits_per_second)
        return compute_checks(data, content.layout, key), math.ceil(lead_s + fragment_count * spacing_s)

    def _has_demand(self, sensor_index: int, has_base: bool) -> bool:
        """Record that the sensor lacks the release. Return whether enough did so within one interval."""
        times_s, now_s = self._request_times_s[has_base], self._windows.get_time_s()
        configured_count = self._windows.config.broadcast_min_sensor_count or MIN_BROADCAST_SENSOR_COUNT
        min_count = min(MIN_WAITING_SENSOR_COUNT, configured_count)
        times_s.pop(sensor_index, None)
        times_s[sensor_index] = now_s
        if len(times_s) > min_count:
            del times_s[next(iter(times_s))]
        return sum(time_s >= now_s - self._interval_s for time_s in times_s.values()) >= min_count

    def _count_timely_windows(self, delay_s: float, has_base: bool) -> int:
        """Return how many windows leave two intervals for a download before the release's deadline (P10).

        While the deadline may come at any time, as after a restart, only a deferred download gets windows.
        """
        windows, admission = self._windows, self._intake.admission
        if admission.latest_deadline_s + windows.offset_s < windows.get_time_s():
            return LATE_WINDOW_COUNT
        first_s = windows.find_window_s(delay_s, self._interval_s, has_base)
        remaining_s = max(0.0, admission.earliest_deadline_s + windows.offset_s - first_s)
        return min(WINDOW_COUNT, math.floor(remaining_s / self._interval_s) - 1)

    def _is_enabled(self, sensor_index: int) -> bool:
        intake = self._intake
        if intake.parameters is not self._parameters:  # Each assignment has its own object.
            self._apply_assignment()
        if not self._sensor_counts or self._windows.on_change is None:
            return False
        district = intake.districts.sensor_districts[sensor_index]
        count = self._sensor_counts[district.primary]
        if (min_count := self._windows.config.broadcast_min_sensor_count) is not None:
            return count >= min_count
        return is_broadcast_needed(
            self._sensor_counts.total(),
            count * self._spacings.download_s,
            self._interval_s,
            district.invitations.cohort.plan.poll_interval_s,
            self._has_window_room,
        )

    def _apply_assignment(self) -> None:
        intake, radio = self._intake, self._intake.duty_cycle.radio
        self._parameters, self._interval_s = intake.parameters, get_window_interval_s(intake)
        self._spacings = compute_spacings(radio, _estimate_airtimes(intake))
        self._has_window_room = has_window_room(radio, _estimate_airtimes(intake).release_s)
        self._sensor_counts.clear()
        self._encoded = {}
        for district in intake.districts if self._windows.get_address(radio) else ():
            self._sensor_counts[district.primary] += len(district.roster)
