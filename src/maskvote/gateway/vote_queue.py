"""Defers the voters whose download the duty cycle has no airtime for (journal/duty-cycle.md).

A voter without a reply would retry, fail over and open new sessions, whose challenges take the airtime that
its download lacks.
"""

import math

from maskvote.gateway.duty_cycle import DutyCycleLimiter, Priority
from maskvote.training.plan_radio import POLL_REPLY_BYTES, VOTE_REPLY_BYTES, estimate_transfer_s

MAX_LATENESS_S = 60.0  # for which a slot lasts, since a sensor asks again if its first blocks are lost


class VoteQueue:
    """Gives each deferred sensor one slot, at the rate at which the gateway earns airtime."""

    def __init__(self, duty_cycle: DutyCycleLimiter) -> None:
        self._duty_cycle = duty_cycle
        self._slots_s: dict[int, float] = {}  # by sensor
        self._end_s = -math.inf

    def get_slot_s(self, sensor_index: int) -> float:
        """Return the time at which the sensor's latest download was or will be admitted, or infinity."""
        return self._slots_s.get(sensor_index, math.inf)

    def admit_sensor(self, sensor_index: int, now_s: float) -> None:
        """Give its replies the priority of a download that has begun."""
        self._slots_s[sensor_index] = now_s

    def defer_download(self, sensor_index: int, size_bytes: int, now_s: float, max_delay_s: float) -> float:
        """Return 0 if a reply with `size_bytes` of sections may be sent, or else the sensor's sleep.

        A sensor that gets no slot within `max_delay_s` sleeps for that long.
        """
        radio = self._duty_cycle.radio
        transfer_s = estimate_transfer_s(radio.bits_per_second, radio.max_datagram_bytes, size_bytes)
        cost_bytes = transfer_s * radio.bits_per_second / 8 + POLL_REPLY_BYTES
        spacing_s = 8 * (cost_bytes + VOTE_REPLY_BYTES) / radio.bits_per_second / radio.sustained_duty_cycle
        slot_s = self.get_slot_s(sensor_index)
        has_slot = now_s - MAX_LATENESS_S <= slot_s <= now_s + spacing_s
        if self._duty_cycle.has_airtime(cost_bytes, Priority.ADMITTED if has_slot else Priority.DOWNLOAD):
            self._slots_s[sensor_index] = slot_s if has_slot else now_s
            return 0.0
        if not now_s + spacing_s < slot_s < math.inf:
            slot_s = max(self._end_s, now_s) + spacing_s
            if slot_s - now_s <= max_delay_s:
                self._slots_s[sensor_index] = self._end_s = slot_s
        return min(slot_s - now_s, max_delay_s)
