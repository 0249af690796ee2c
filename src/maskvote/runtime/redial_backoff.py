"""How long a node waits before it dials a peer again."""

import enum
import random

MIN_REDIAL_DELAY_S, MAX_REDIAL_DELAY_S = 0.05, 0.8
# A refused handshake costs a gateway up to 3 kB of its metered line. With this factor, the delay is about a
# fifth of the time for which the peer has refused it.
REFUSAL_BACKOFF_FACTOR, MAX_REFUSAL_DELAY_S = 1.25, 300.0
MIN_OVERLOAD_DELAY_S, MAX_OVERLOAD_DELAY_S = 2.0, 16.0


class DialResult(enum.Enum):
    SESSION_LASTED = enum.auto()
    UNREACHABLE = enum.auto()
    REFUSED = enum.auto()
    OVERLOADED = enum.auto()


class RedialBackoff:
    """Each delay is random, so that nodes which lost their sessions together do not dial together."""

    def __init__(self) -> None:
        self._reset_delays()

    def _reset_delays(self) -> None:
        self._delay_s = self._refusal_delay_s = MIN_REDIAL_DELAY_S
        self._overload_delay_s = MIN_OVERLOAD_DELAY_S

    @property
    def is_failure_persistent(self) -> bool:
        return self._delay_s == MAX_REDIAL_DELAY_S

    def draw_delay_s(self, result: DialResult) -> float:
        if result is DialResult.SESSION_LASTED:
            self._reset_delays()
        max_delay_s, self._delay_s = self._delay_s, min(2 * self._delay_s, MAX_REDIAL_DELAY_S)
        if result is DialResult.REFUSED:
            self._refusal_delay_s = min(REFUSAL_BACKOFF_FACTOR * self._refusal_delay_s, MAX_REFUSAL_DELAY_S)
            max_delay_s = max(max_delay_s, self._refusal_delay_s)
        elif result is DialResult.OVERLOADED:
            max_delay_s = self._overload_delay_s
            self._overload_delay_s = min(2 * max_delay_s, MAX_OVERLOAD_DELAY_S)
        return max_delay_s * random.uniform(0.5, 1)
