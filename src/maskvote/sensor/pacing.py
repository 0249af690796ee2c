"""Spreads a scarce airtime budget evenly over the rounds (journal/radio-baselines.md).

With the budget's hard limit alone, all sensors vote in every round until they run out together, and the next
rounds have almost no votes.
"""

import math

from maskvote.sensor.ledger import CHARGE_LIFETIME_S, SLOT_LENGTH_S

PACING_WINDOW_S = CHARGE_LIFETIME_S + SLOT_LENGTH_S
SUSTAINED_SHARE = 0.8  # of the budget; the rest is for bursts and reservations
MIN_BURST_SHARE, BURST_SHARE_SPREAD = 0.1, 0.1

_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


class Pacer:
    """A leaky bucket that drains SUSTAINED_SHARE of `capacity_bytes` in `window_s`."""

    def __init__(self, capacity_bytes: int, window_s: float, sensor_index: int) -> None:
        self._sustained_bytes, self.window_s = SUSTAINED_SHARE * max(1, capacity_bytes), window_s
        # Sensors with equal traffic get different burst sizes, so that they skip different rounds.
        self._burst_share = MIN_BURST_SHARE + BURST_SHARE_SPREAD * (sensor_index * _GOLDEN_RATIO % 1)
        self.empty_time_s = -math.inf

    def add_bytes(self, size_bytes: int, now_s: float) -> None:
        """A negative `size_bytes` returns the unused part of a reservation."""
        self.empty_time_s = max(self.empty_time_s, now_s) + size_bytes * self.window_s / self._sustained_bytes

    def restore_level(self, empty_time_s: float, used_share: float, now_s: float) -> None:
        """The clock of the stored `empty_time_s` may have stopped, so the ledger's `used_share` limits it."""
        self.empty_time_s = min(empty_time_s, now_s + used_share / SUSTAINED_SHARE * self.window_s)

    def delay_wake(self, wake_s: float, period_s: float) -> float:
        """Return `wake_s` plus the whole periods that the bucket needs to drain to its burst size."""
        burst_s = self._burst_share / SUSTAINED_SHARE * self.window_s
        return wake_s + period_s * math.ceil(max(0.0, self.empty_time_s - burst_s - wake_s) / period_s)
