"""How long and how frequent a gateway's broadcast windows are (docs/reference/broadcast.md)."""

import math

from maskvote.training.plan_radio import MIN_BROADCAST_SENSOR_COUNT, ROLLOUT_OCCUPANCY, RadioSettings

WINDOW_SHARE = 0.25  # of the time for which a gateway may transmit
FRAGMENT_REDUNDANCY = 1.5  # A window has this many times the fragments that a sensor needs.
BEACONS_DURATION_S = 1.5  # with the default guard, an hour after the announcement
MAX_INTERVAL_S = 1200  # A window of its share still fits the duty cycle's credit.
# If 40% of the sensors miss each window, 99% have the release after this many intervals.
ROLLOUT_WINDOW_COUNT = 6
# Sensors miss the wakes of downloads as they miss windows, so downloads that take longer end later.
MAX_UNICAST_INTERVAL_COUNT = 1
MAX_UNICAST_POLL_SHARE = 1 / 3  # of a poll interval, so that two districts' downloads fit after a failover


def is_broadcast_needed(
    served_count: int, downloads_s: float, window_interval_s: float, poll_interval_s: float
) -> bool:
    """Few sensors download sooner than windows would reach them, and each saves a beacon and a poll.

    `served_count` sensors have this gateway as primary or standby. Those of one primary need `downloads_s`.
    """
    max_duration_s = min(
        MAX_UNICAST_INTERVAL_COUNT * window_interval_s, MAX_UNICAST_POLL_SHARE * poll_interval_s
    )
    return served_count >= MIN_BROADCAST_SENSOR_COUNT and downloads_s > max_duration_s


def select_window_interval_s(radio: RadioSettings, release_s: float, round_period_s: float) -> int:
    """`release_s` is the airtime of one download."""
    window_s = FRAGMENT_REDUNDANCY * release_s + BEACONS_DURATION_S
    return math.ceil(min(max(round_period_s, window_s / compute_window_share(radio)), MAX_INTERVAL_S))


def compute_window_share(radio: RadioSettings) -> float:
    """Return the share of the time that windows may take. Each is transmitted on all channels."""
    return WINDOW_SHARE * min(ROLLOUT_OCCUPANCY, radio.sustained_duty_cycle / radio.channel_count)
