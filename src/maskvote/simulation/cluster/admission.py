"""A gateway's admission control and duty cycle for requests that the simulator delivers out of order."""

import math
from contextlib import suppress

from maskvote.gateway.duty_cycle import DutyCycleLimiter
from maskvote.gateway.rollout import AdmissionControl
from maskvote.protocol.sensor_messages import is_leading_datagram
from maskvote.runtime.sockets import ReplyRoute, send_reply
from maskvote.simulation.cluster.shared_state import get_shared_state
from maskvote.simulation.radio.relay import NO_REPLY_HEADER

MAX_REORDERING_S = 86400.0  # the longest round period


def attach_duty_cycle(limiter: DutyCycleLimiter, gateway_index: int) -> None:
    """Run `limiter` on the radio's time. It starts full, as if installed long ago, unless restarted."""
    shared = get_shared_state()
    latest_times_s = shared.gateway_latest_times_s

    def get_time_s() -> float:
        time_s = shared.gateway_times_s[gateway_index]
        latest_times_s[gateway_index] = max(latest_times_s[gateway_index], time_s)
        return time_s

    def notify_relay(data: bytes, route: ReplyRoute) -> None:
        if not is_leading_datagram(data):
            with suppress(OSError):
                send_reply(NO_REPLY_HEADER + data[2:4], route)

    start_s = max(latest_s, shared.time_s[0]) if (latest_s := latest_times_s[gateway_index]) else -math.inf
    limiter.set_clock(get_time_s, start_s, MAX_REORDERING_S)
    limiter.on_suppressed_reply = notify_relay


class OutOfOrderAdmission(AdmissionControl):
    """Compares the channel's load with the allowance at the latest request's time.

    A resumed sensor's request arrives after later ones, whose bytes are already part of that load.
    """

    _latest_s = -math.inf

    def observe_period(self, now_s: float, period_end_s: float, period_s: float) -> None:
        self._latest_s = max(self._latest_s, now_s)
        super().observe_period(now_s, period_end_s, period_s)

    def admit_download(self, sensor_index: int, now_s: float) -> bool:
        return super().admit_download(sensor_index, max(self._latest_s, now_s))
