"""How long and how frequent a gateway's broadcast windows are (docs/reference/broadcast.md)."""

import math

from maskvote.training.plan_radio import (
    MAX_POLL_INTERVAL_S,
    MIN_BROADCAST_SENSOR_COUNT,
    ROLLOUT_OCCUPANCY,
    RadioSettings,
)

WINDOW_SHARE = 0.25  # of the time for which a gateway may transmit
FRAGMENT_REDUNDANCY = 1.5  # A window has this many times the fragments that a sensor needs.
GUARDS_DURATION_S = 1.33  # of the beacons, with the default guard, an hour after the announcement
LAST_BEACONS_BYTES = 6 * 72  # with their headers; they follow the guards
MAX_BEACON_STRIDE = 4  # A sensor waits for the time of at least 6 beacons.
MAX_INTERVAL_S = 1200  # A window of its share still fits the duty cycle's credit.
# If 40% of the sensors miss each window, 99% have the release after this many intervals.
ROLLOUT_WINDOW_COUNT = 6
# Sensors miss the wakes of downloads as they miss windows, so downloads that take longer end later.
MAX_UNICAST_INTERVAL_COUNT = 1
MAX_UNICAST_POLL_SHARE = 1 / 3  # of a poll interval, so that two districts' downloads fit after a failover


def is_broadcast_needed(
    served_count: int, downloads_s: float, window_interval_s: float, poll_interval_s: float, has_room: bool
) -> bool:
    """Few sensors download sooner than windows would reach them, and each saves a beacon and a poll.

    `served_count` sensors have this gateway as primary or standby. Those of one primary need `downloads_s`.
    Windows without room (`has_window_room`) are only a last resort, for a fleet that no plan accepts.
    """
    max_duration_s = min(
        MAX_UNICAST_INTERVAL_COUNT * window_interval_s, MAX_UNICAST_POLL_SHARE * poll_interval_s
    )
    max_duration_s = max_duration_s if has_room else MAX_POLL_INTERVAL_S
    return served_count >= MIN_BROADCAST_SENSOR_COUNT and downloads_s > max_duration_s


def select_window_interval_s(radio: RadioSettings, release_s: float, round_period_s: float) -> int:
    """`release_s` is the airtime of one download."""
    return math.ceil(min(max(round_period_s, _compute_min_interval_s(radio, release_s)), MAX_INTERVAL_S))


def has_window_room(radio: RadioSettings, release_s: float) -> bool:
    """Whether a gateway can save the airtime of a whole window (journal/bugs/windows-exceed-credit.md).

    Otherwise each window ends before its last fragments, and the sensors listen in vain.
    """
    return _compute_min_interval_s(radio, release_s) <= MAX_INTERVAL_S


def estimate_window_s(radio: RadioSettings, release_s: float) -> float:
    """Return the duration of a window's beacons and fragments."""
    return (
        FRAGMENT_REDUNDANCY * release_s + GUARDS_DURATION_S + 8 * LAST_BEACONS_BYTES / radio.bits_per_second
    )


def select_beacon_stride(radio: RadioSettings, guards_s: float, fragments_s: float) -> int:
    """Return n to send every n-th beacon, so that they leave the fragments their part of the saved airtime.

    The guards grow with the age of the announcement, to four times GUARDS_DURATION_S.
    """
    room_s = max(GUARDS_DURATION_S, compute_window_share(radio) * MAX_INTERVAL_S - fragments_s)
    return min(math.ceil(guards_s / room_s), MAX_BEACON_STRIDE)


def _compute_min_interval_s(radio: RadioSettings, release_s: float) -> float:
    return estimate_window_s(radio, release_s) / compute_window_share(radio)


def compute_window_share(radio: RadioSettings) -> float:
    """Return the share of the time that windows may take."""
    return WINDOW_SHARE * min(ROLLOUT_OCCUPANCY, radio.sustained_duty_cycle / radio.broadcast_copy_count)
