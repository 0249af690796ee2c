"""Keeps a gateway's transmissions within its duty cycle in every hour (P13, journal/duty-cycle.md).

A gateway earns 90% of its share, and saves up to 6 minutes of it. Each transmission needs this share of the
savings to remain:

- 0: receipt of a report, which carries the alarms; four challenges per session for a sensor with an urgent
  one.
- 2%: broadcast.
- 6%: a download that has begun, or has a slot.
- 12%: short reply to a poll or vote.
- 13%; 14%: per sensor and session, four challenges for datagrams under its key; four for any datagram.
- 16%; 22%: start of a release's download; of any other. Otherwise the reply gives the sensor a later slot.
- 60%: further challenges, unprotected errors, replays, replies to a sensor above its budget.
"""

import math
from bisect import bisect_right
from collections.abc import Callable
from enum import Enum
from operator import itemgetter
from typing import Any

from msgspec.structs import replace

from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES
from maskvote.training.plan_radio import CREDIT_LIFETIME_S, DUTY_CYCLE_WINDOW_S, RadioSettings

MAX_DEMAND_S = 0.6 * CREDIT_LIFETIME_S
BUCKET_DURATION_S = 60.0  # of the reported duty cycle

_Interval = tuple[float, float]
_get_end_s = itemgetter(1)


class Priority(Enum):
    """The value is the share of the credit that a transmission must leave to those above it."""

    REPORT = 0.0
    BROADCAST = 0.02
    ADMITTED = 0.06  # a download that has begun or has a slot, or else the deferrals would starve it
    REPLY = 0.12  # a short one, to a poll or a vote
    AUTHENTIC_CHALLENGE = 0.13  # above a flood, which takes every sensor's first challenges
    CHALLENGE = 0.14
    RELEASE = 0.16
    DOWNLOAD = 0.22
    UNTRUSTED = 0.6  # what anyone can trigger without limit


class DutyCycleLimiter:
    """A token bucket whose tokens are intervals of time. A transmission spends the oldest unspent ones of the
    last CREDIT_LIFETIME_S, at RadioSettings.sustained_duty_cycle.

    No interval is spent twice, and none precedes this object's creation. So the limit holds across restarts
    without any stored state, and also if `get_time_s` goes back. Nothing may be sent before `set_radio`.
    """

    def __init__(self, get_time_s: Callable[[], float]) -> None:
        self.set_clock(get_time_s, get_time_s())
        self.radio = RadioSettings()
        self._configured: RadioSettings | None = None
        self._ceiling = 1.0
        self._airtime_s_per_byte, self._credit_s_per_byte = 0.0, math.inf
        self._airtimes_s: dict[int, float] = {}  # by bucket
        # The simulator's relay would otherwise wait for a suppressed reply in wall-clock time.
        self.on_suppressed_reply: Callable[[bytes, Any], None] = lambda data, address: None

    def set_clock(
        self, get_time_s: Callable[[], float], start_s: float, max_reordering_s: float = 0.0
    ) -> None:
        """Earn credit from `start_s` on, and keep expired credit for a clock that can go back so far."""
        self._get_time_s, self._start_s, self._max_reordering_s = get_time_s, start_s, max_reordering_s
        self._unspent: list[_Interval] = [(start_s, math.inf)]

    @property
    def configured_duty_cycle(self) -> float:
        return 1.0 if self._configured is None else self._configured.gateway_duty_cycle

    def set_ceiling(self, duty_cycle: float) -> None:
        """Use at most `duty_cycle`, whatever `set_radio` allows."""
        is_changed, self._ceiling = duty_cycle != self._ceiling, duty_cycle
        if is_changed and self._configured is not None:
            self.set_radio(self._configured)

    def set_radio(self, radio: RadioSettings) -> None:
        self._configured = radio
        if self._ceiling < radio.gateway_duty_cycle:
            radio = replace(radio, gateway_duty_cycle=self._ceiling)
        self.radio, self._airtime_s_per_byte = radio, 8 / radio.bits_per_second
        self._credit_s_per_byte = self._airtime_s_per_byte / radio.sustained_duty_cycle

    def has_airtime(self, size_bytes: float, priority: Priority) -> bool:
        """A transfer above MAX_DEMAND_S of credit needs only that much to start, or it never could."""
        size_bytes = min(size_bytes, MAX_DEMAND_S / (self._credit_s_per_byte or 1))
        return not self._credit_s_per_byte or bool(
            self._find_credit(self._get_time_s(), size_bytes, priority)
        )

    def reserve_airtime(self, size_bytes: int, priority: Priority) -> bool:
        """Return whether a UDP payload of `size_bytes` may be sent now, and if so, charge it."""
        now_s = self._get_time_s()
        if self._credit_s_per_byte:
            if (credit := self._find_credit(now_s, size_bytes, priority)) is None:
                return False
            spent, remainders = credit
            self._unspent[spent] = remainders
            expiry_s = now_s - CREDIT_LIFETIME_S - self._max_reordering_s
            del self._unspent[: bisect_right(self._unspent, expiry_s, key=_get_end_s)]
        if (bucket := int(now_s // BUCKET_DURATION_S)) not in self._airtimes_s:
            self._airtimes_s = self._select_last_hour(now_s) | {bucket: 0.0}
        self._airtimes_s[bucket] += (size_bytes + DATAGRAM_OVERHEAD_BYTES) * self._airtime_s_per_byte
        return True

    def measure_duty_cycle(self) -> float:
        """Return the share of the last hour in which this process has transmitted."""
        return min(1.0, sum(self._select_last_hour(self._get_time_s()).values()) / DUTY_CYCLE_WINDOW_S)

    def _select_last_hour(self, now_s: float) -> dict[int, float]:
        first_bucket = (now_s - DUTY_CYCLE_WINDOW_S) / BUCKET_DURATION_S
        return {bucket: airtime_s for bucket, airtime_s in self._airtimes_s.items() if bucket >= first_bucket}

    def _find_credit(
        self, now_s: float, size_bytes: float, priority: Priority
    ) -> tuple[slice, list[_Interval]] | None:
        """Return the unspent intervals that pay for the transmission, and what remains of them."""
        cost_s = (size_bytes + DATAGRAM_OVERHEAD_BYTES) * self._credit_s_per_byte
        oldest_s = now_s - CREDIT_LIFETIME_S
        newest_s = now_s - priority.value * min(CREDIT_LIFETIME_S, max(0.0, now_s - self._start_s))
        first_index = bisect_right(self._unspent, oldest_s, key=_get_end_s)
        for index in range(first_index, len(self._unspent)):
            start_s, end_s = self._unspent[index]
            if (spent_until_s := max(start_s, oldest_s) + cost_s) > newest_s:
                break
            if spent_until_s <= end_s:
                remainders = (self._unspent[first_index][0], oldest_s), (spent_until_s, end_s)
                return slice(first_index, index + 1), [item for item in remainders if item[0] < item[1]]
            cost_s = spent_until_s - end_s
        return None
