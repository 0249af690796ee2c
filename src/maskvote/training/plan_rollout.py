"""Fits the poll interval to a fleet's gateways, and estimates its polls and rollouts (cohorts.md)."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.training.cohort import MAX_SLEEP_FACTOR, Indexes
from maskvote.training.plan_broadcast import (
    ROLLOUT_WINDOW_COUNT,
    estimate_window_s,
    has_window_room,
    is_broadcast_needed,
    select_window_interval_s,
)
from maskvote.training.plan_radio import (
    FIRST_CONTACT_OCCUPANCY,
    MAX_POLL_INTERVAL_S,
    MIN_BROADCAST_SENSOR_COUNT,
    MIN_FIRST_CONTACT_OCCUPANCY,
    STARTUP_OCCUPANCY,
    Airtimes,
    RadioSettings,
    compute_spacings,
    estimate_downlink_airtimes,
)
from maskvote.training.plan_round_broadcast import has_broadcast_room
from maskvote.training.plan_signal import plan_signal

# Unless the gateways need more, a sensor polls once in the shorter of these times.
POLL_INTERVAL_PERIODS, POLL_INTERVAL_S = 44, 6 * 3600.0
# Polls that would take more than this share of the sustained duty cycle come up to this many periods apart.
# The period of such a fleet is as short as its channels allow, and must not multiply its idle airtime.
LIGHT_POLL_DUTY_SHARE, MAX_POLL_INTERVAL_PERIODS = 0.05, 110
# Broadcast rounds shorten a larger fleet's period by about this factor, which must not multiply its polls.
MAX_UNSHORTENED_SENSOR_COUNT, BROADCAST_PERIOD_FACTOR = 1000, 3
# Shares of the sustained duty cycle: of the polls at the default interval, and the least that they leave.
POLL_DUTY_SHARE, MIN_SPARE_DUTY_SHARE = 0.2, 0.1
MAX_POLL_BUDGET_SHARE = 0.25  # of a sensor's budget, at a configured interval
LISTENING_BITS = 140  # per exchange
MIN_ROLLOUT_PERIODS = 0.7
# The last sensors to poll need this many window intervals: for windows, and then for a deferred download.
LAST_POLL_WINDOW_COUNT = ROLLOUT_WINDOW_COUNT + 3


class RolloutEstimate(NamedTuple):
    """Of a release at the end of a schedule, and of the idle polls, without failures.

    Occupancies and duty cycles are those of the busiest gateway. `idle_radio_share` and `standby_session_s`
    are means per sensor.
    """

    poll_interval_s: float
    duration_s: float
    occupancy: float
    duty_cycle: float
    idle_occupancy: float
    idle_duty_cycle: float
    idle_radio_share: float
    standby_session_s: float


def format_duration(duration_s: float) -> str:
    if duration_s < 120:
        return f"{duration_s:.0f} s"
    return f"{duration_s / 60:.0f} min" if duration_s < 3600 else f"{duration_s / 3600:.1f} h"


class RolloutPlanner:
    """`district_gateways` has each district's primary, and its standby if it has one.

    `min_rollout_s` is the time in which any release reaches all sensors of the slowest gateway, also after
    one gateway's failure.
    """

    def __init__(
        self,
        district_sizes: Indexes,
        district_gateways: Sequence[Sequence[int]],
        radio: RadioSettings,
        airtimes: Airtimes,
    ) -> None:
        self._radio, self._airtimes = radio, airtimes
        self._downlink = estimate_downlink_airtimes(radio, airtimes)
        self._spacings = spacings = compute_spacings(radio, airtimes)
        self._own_counts, self._adopted_counts, self._polling_counts = _count_sensors_by_gateway(
            district_sizes, district_gateways
        )
        served_counts = self._own_counts + self._adopted_counts
        self._has_windows = bool(radio.broadcast_address) and has_window_room(radio, airtimes.release_s)
        can_broadcast = self._has_windows & (served_counts >= MIN_BROADCAST_SENSOR_COUNT)
        # An adopted sensor needs a session. By unicast, its slot is another sensor's, so one is deferred.
        self._rollouts_s = self._adopted_counts * spacings.session_s + np.where(
            can_broadcast,
            served_counts * spacings.broadcast_s,
            served_counts * spacings.download_s + self._adopted_counts * spacings.poll_s,
        )
        self.min_rollout_s = float(self._rollouts_s.max())
        self._poll_downlink_s = float(self._polling_counts.max()) * self._downlink.poll_s

    @property
    def spare_duty_cycle(self) -> float:
        """The part of the busiest gateway's sustained duty cycle that polls leave, at any period."""
        sustained = self._radio.sustained_duty_cycle
        interval_s = max(1.0, self.compute_poll_interval_s(0.0))
        return max(sustained - self._poll_downlink_s / interval_s, MIN_SPARE_DUTY_SHARE * sustained)

    def compute_poll_interval_s(self, round_period_s: float) -> float:
        """A configured interval is extended if the fleet has outgrown it."""
        saturated_s = self._poll_downlink_s / self._radio.sustained_duty_cycle
        light_s = min(saturated_s / LIGHT_POLL_DUTY_SHARE, MAX_POLL_INTERVAL_PERIODS * round_period_s)
        period_count = POLL_INTERVAL_PERIODS
        if self._own_counts.sum() > MAX_UNSHORTENED_SENSOR_COUNT and has_broadcast_room(
            self._radio, self._airtimes.version_s, round_period_s
        ):
            period_count *= BROADCAST_PERIOD_FACTOR
        preferred_s = min(max(period_count * round_period_s, light_s), POLL_INTERVAL_S)
        interval_s = self._radio.poll_interval_s or max(preferred_s, saturated_s / POLL_DUTY_SHARE)
        interval_s = min(interval_s, self._compute_max_interval_s(round_period_s))
        return min(max(interval_s, self.min_rollout_s), MAX_POLL_INTERVAL_S)

    def _compute_max_interval_s(self, round_period_s: float) -> float:
        """Without the wake-up signal, a rollback's windows follow each poll, and must end in 12 h."""
        if not self._has_windows or plan_signal(self._radio) is not None:
            return MAX_POLL_INTERVAL_S
        window_interval_s = select_window_interval_s(self._radio, self._airtimes.release_s, round_period_s)
        limit_s = MAX_SLEEP_FACTOR * MAX_POLL_INTERVAL_S - LAST_POLL_WINDOW_COUNT * window_interval_s
        return min(limit_s, MAX_POLL_INTERVAL_S)

    def compute_first_contact_s(self) -> float:
        """Polls matter only at a gateway with so many sensors that their interval is the longest."""
        radio, airtimes = self._radio, self._airtimes
        poll_shares = self._polling_counts * airtimes.poll_s / radio.channel_count / MAX_POLL_INTERVAL_S
        shares = np.clip(
            STARTUP_OCCUPANCY - poll_shares, MIN_FIRST_CONTACT_OCCUPANCY, FIRST_CONTACT_OCCUPANCY
        )
        return max(
            max(1, count)
            * radio.compute_spacing_s(airtimes.first_contact_s, self._downlink.first_contact_s, share)
            for count, share in set(zip(self._own_counts.tolist(), shares.tolist(), strict=True))
        )

    def mark_broadcasting(self, round_period_s: float) -> NDArray[np.bool_]:
        """Return bool[G]: the gateways that broadcast a release to their own sensors, by default settings."""
        window_interval_s = select_window_interval_s(self._radio, self._airtimes.release_s, round_period_s)
        intervals_s = window_interval_s, self.compute_poll_interval_s(round_period_s)
        counts = zip(self._polling_counts.tolist(), self._own_counts.tolist(), strict=True)
        flags = [
            is_broadcast_needed(served, own * self._spacings.download_s, *intervals_s, self._has_windows)
            for served, own in counts
        ]
        return np.logical_and(flags, bool(self._radio.broadcast_address))

    def estimate_cost(self, round_period_s: float) -> RolloutEstimate:
        interval_s, channel_count = self.compute_poll_interval_s(round_period_s), self._radio.channel_count
        slots_s = np.maximum(
            self._own_counts * self._spacings.download_s,
            min(MIN_ROLLOUT_PERIODS * round_period_s, interval_s),
        )
        window_interval_s = select_window_interval_s(self._radio, self._airtimes.release_s, round_period_s)
        windows_s = ROLLOUT_WINDOW_COUNT * window_interval_s
        is_broadcasting = self.mark_broadcasting(round_period_s)

        def compute_rollout_share(times: Airtimes) -> float:
            polls = self._own_counts * times.poll_s / np.minimum(slots_s, interval_s)
            windows = self._radio.broadcast_copy_count * self._downlink.release_s / window_interval_s
            downloads = self._own_counts * times.release_s / slots_s
            return float(np.where(is_broadcasting, polls + windows, downloads).max())

        return RolloutEstimate(
            interval_s,
            float(np.where(is_broadcasting, np.minimum(windows_s, slots_s), slots_s).max()),
            compute_rollout_share(self._airtimes) / channel_count,
            compute_rollout_share(self._downlink),
            float(self._polling_counts.max()) * self._airtimes.poll_s / channel_count / interval_s,
            self._poll_downlink_s / interval_s,
            self._estimate_polls_s() / interval_s,
            (self._count_gateways_per_sensor() - 1)
            * (self._airtimes.first_contact_s - self._airtimes.poll_s),
        )

    def validate_rollout(self) -> None:
        """Raise InputError unless a release reaches every sensor within the longest poll interval (P10)."""
        if self.min_rollout_s <= (max_interval_s := self._compute_max_interval_s(0.0)):
            return
        gateway, radio = int(self._rollouts_s.argmax()), self._radio
        adopted_count = int(self._adopted_counts[gateway])
        count = int(self._own_counts[gateway]) + adopted_count
        remedies, method = [] if radio.broadcast_address else ["set --broadcast-address"], ""
        if radio.broadcast_address and not self._has_windows:
            method = (
                f" by unicast, since the duty cycle cannot save the airtime of a broadcast window, "
                f"{radio.broadcast_copy_count * estimate_window_s(radio, self._airtimes.release_s):.3g} s"
            )
            remedies += ["set --common-channel"] * (radio.broadcast_copy_count > 1)
            remedies.append("use a narrower network")
        remedies.append(
            f"raise --gateway-duty-cycle from {radio.gateway_duty_cycle:g} if the band allows it"
            if radio.gateway_duty_cycle < 1
            else "use more radio channels"
        )
        max_count = int(count * max_interval_s / self.min_rollout_s)
        failover = f" ({adopted_count:,} of them after a failover)" if adopted_count else ""
        raise InputError(
            f"a release would take {format_duration(self.min_rollout_s)} to reach the {count:,} sensors of "
            f"gateway {gateway}{failover}{method}, and may take {format_duration(max_interval_s)}; "
            f"{', '.join(remedies)}, or let that gateway serve at most {max_count:,} sensors"
        )

    def validate_poll_interval(self) -> None:
        """As `validate_rollout`, and raise InputError if the configured interval is too short."""
        self.validate_rollout()
        affordable_s = (
            3600 * self._estimate_polls_s() / (MAX_POLL_BUDGET_SHARE * self._radio.seconds_per_hour)
        )
        for min_interval_s, reason in sorted(
            [(self.min_rollout_s, "a release to reach every sensor"), (affordable_s, "a sensor's budget")],
            reverse=True,
        ):
            if (self._radio.poll_interval_s or math.inf) < min_interval_s:
                raise InputError(
                    f"--poll-interval-s {self._radio.poll_interval_s:g} is too short for {reason}; use at "
                    f"least {math.ceil(min_interval_s)}, or 0 to fit the fleet"
                )

    def _count_gateways_per_sensor(self) -> float:
        return max(1.0, float(self._polling_counts.sum() / max(1, self._own_counts.sum())))

    def _estimate_polls_s(self) -> float:
        """Return a sensor's airtime per poll interval, in which it asks each of its gateways once."""
        poll_s = self._airtimes.poll_s + LISTENING_BITS / self._radio.bits_per_second
        return self._count_gateways_per_sensor() * poll_s


def _count_sensors_by_gateway(
    district_sizes: Indexes, district_gateways: Sequence[Sequence[int]]
) -> NDArray[np.int64]:
    """Return int64[3, G]: a gateway's own sensors, the most that one failure adds, and all that poll it."""
    pair_sizes: Counter[tuple[int, ...]] = Counter()
    for size, gateways in zip(district_sizes.tolist(), district_gateways, strict=True):
        pair_sizes[tuple(gateways)] += size
    counts = np.zeros((3, 1 + max(map(max, pair_sizes), default=0)), np.int64)
    for (primary, *standbys), size in pair_sizes.items():
        counts[0, primary] += size
        counts[2, primary] += size
        for standby in standbys:
            counts[1, standby] = max(counts[1, standby], size)
            counts[2, standby] += size
    return counts
