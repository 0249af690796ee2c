"""How long and how frequent the wake-up signal is, and how long a round waits for it (wake-signal.md)."""

import math
from functools import lru_cache
from typing import NamedTuple

from maskvote.training.plan_radio import (
    CHALLENGE_BYTES,
    CREDIT_LIFETIME_S,
    FIRST_CONTACT_OCCUPANCY,
    MAX_POLL_INTERVAL_S,
    POLL_BYTES,
    POLL_REPLY_BYTES,
    ROLLOUT_OCCUPANCY,
    SESSION_BYTES,
    RadioSettings,
)

# A calibrated sensor needs one group of samples for 22 h. A signal also has room for this many frames.
SIGNAL_DURATION_S, MIN_SIGNAL_FRAME_COUNT, SIGNAL_FRAME_BYTES = 3.0, 36, 60
SIGNALS_PER_CHECK_INTERVAL = 64  # bounds the duration for a short interval
NOMINAL_BODY_BYTES = 5500  # The header's copies and a release's fragments, with all their headers.
# A nominal occasion takes this share of the gateway's airtime. One with many pages may take the second.
OCCASION_SHARE, MAX_OCCASION_SHARE = 0.5, 0.7
PREFERRED_INTERVAL_S = 120  # Sensors miss closer occasions together, because their outages last minutes.
MIN_CHECK_LENGTH = 8
# A round waits for this many occasions after a check, since a sensor that misses one takes the next.
AWAITED_OCCASION_COUNT = 7
NEWS_DELAY_S = 10.0  # from a command to the gateways, at most an occasion interval
# Sensors that poll miss a short wait, which raises the attackers' share of the votes by this fraction.
MAX_POLLER_SHARE = 0.02
# Restarted sensors listen first if their gateway needs this long for all. The margin is left for votes.
MIN_ACCESS_S, ACCESS_MARGIN = 1800, 2.5


class SignalPlan(NamedTuple):
    """`max_airtime_s` bounds one copy of an occasion's frames."""

    interval_s: int
    check_length: int
    signal_s: float
    max_airtime_s: float

    @property
    def check_interval_s(self) -> int:
        return self.interval_s * self.check_length


@lru_cache(maxsize=16)
def plan_signal(radio: RadioSettings | None) -> SignalPlan | None:
    """Return None if the signal is off, or the link cannot repeat it MIN_CHECK_LENGTH times per check."""
    if radio is None or not radio.check_interval_s:
        return None
    byte_s = 8 / radio.bits_per_second
    signal_s = max(
        min(SIGNAL_DURATION_S, radio.check_interval_s / SIGNALS_PER_CHECK_INTERVAL),
        MIN_SIGNAL_FRAME_COUNT * max(SIGNAL_FRAME_BYTES * byte_s, 1 / 128),
    )
    airtime_s = signal_s + NOMINAL_BODY_BYTES * byte_s
    share = min(radio.sustained_duty_cycle / radio.broadcast_copy_count, ROLLOUT_OCCUPANCY)
    preferred_s = min(PREFERRED_INTERVAL_S, radio.check_interval_s // MIN_CHECK_LENGTH)
    interval_s = math.ceil(max(preferred_s, airtime_s / OCCASION_SHARE / share))
    max_airtime_s = MAX_OCCASION_SHARE * share * min(interval_s, CREDIT_LIFETIME_S)
    check_length = int(radio.check_interval_s // interval_s)
    if check_length < MIN_CHECK_LENGTH or airtime_s > max_airtime_s:
        return None
    return SignalPlan(interval_s, check_length, signal_s, max_airtime_s)


def compute_access_s(radio: RadioSettings, sensor_count: int) -> int:
    """Return the time over which so many restarted sensors must spread their fetches, or 0 if it is short."""
    airtime_s, downlink_s = (
        8 * size_bytes / radio.bits_per_second
        for size_bytes in (SESSION_BYTES + POLL_BYTES, CHALLENGE_BYTES + POLL_REPLY_BYTES)
    )
    access_s = sensor_count * radio.compute_spacing_s(airtime_s, downlink_s, FIRST_CONTACT_OCCUPANCY)
    return round(min(ACCESS_MARGIN * access_s, MAX_POLL_INTERVAL_S)) if access_s >= MIN_ACCESS_S else 0


def compute_wake_wait_s(
    radio: RadioSettings | None, now_s: float, max_sleep_s: float, listener_count: int, poller_count: int
) -> float:
    """Return the time from the cloud's `now_s` until the sensors know of new invitations.

    The counts are of the sensors in contact that listen for the signal, and that do not.
    """
    plan = plan_signal(radio)
    if plan is None or poller_count >= MAX_POLLER_SHARE * (listener_count + poller_count):
        return max_sleep_s
    delay_s = min(NEWS_DELAY_S, plan.interval_s)
    check_s = delay_s + -(now_s + delay_s) % plan.check_interval_s
    return min(max_sleep_s, check_s + AWAITED_OCCASION_COUNT * plan.interval_s)
