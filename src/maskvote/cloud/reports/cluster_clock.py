"""The Unix time of a cloud node, which no single wrong clock can shift.

A cloud node uses the time on which two cloud clocks agree within a minute. Without those, the last agreed
time and the median of up to 15 gateways each count as one more clock. While no two agree, it issues no token,
and dates arrivals with the last agreed time, or else the median of all clocks. Such an arrival is
unconfirmed. So is one that only earlier readings support: a suspended machine resumes with all of them late.
"""

import math
from itertools import combinations, islice
from statistics import median_high

from maskvote.protocol.keys import parse_node_name
from maskvote.protocol.report_backhaul import MAX_CLOCK_DIFFERENCE_S, ClockReply, ClockRequest, limit_time_s
from maskvote.runtime.host import Host

READING_INTERVAL_S = 10.0
MAX_ROUND_TRIP_S = MAX_CLOCK_DIFFERENCE_S / 2  # A later reply would look like a wrong clock.
MAX_ASKED_GATEWAY_COUNT = 15


class ClusterClock:
    """Each clock is kept as its offset from this node's duration clock.

    Two cloud clocks that agree give the time. Without them, the last such time and the median of some
    gateways' clocks each count as one more clock.
    """

    def __init__(self, host: Host) -> None:
        self._host = host
        self._cloud_offsets_s: dict[str, float | None] = {}  # by connected peer; None without a reading
        self._gateways: dict[str, None] = {}  # an ordered set
        self._gateway_offsets_s: dict[str, float] = {}
        self._request_times_s: dict[str, float] = {}  # by peer, of its reading, on the duration clock
        self._own_offset_s = self._get_own_offset_s()
        self._agreed_offset_s: float | None = None
        self._next_request_s = 0.0
        self._last_request_s = -math.inf  # on the duration clock

    @property
    def is_confirmed(self) -> bool:
        return self._find_confirmed_offset_s() is not None

    def get_time_s(self) -> int:
        """Unless `is_confirmed`, this continues the last agreed time, or else is the median of all clocks."""
        if (offset_s := self._find_confirmed_offset_s()) is None and (
            offset_s := self._agreed_offset_s
        ) is None:
            offset_s = median_high([*self._list_cloud_offsets_s(), *self._gateway_offsets_s.values()])
        return limit_time_s(offset_s + self._host.duration_clock.get_time_s())

    def get_precise_time_s(self) -> float:
        """Return this node's wall clock if it agrees with `get_time_s`, or else that."""
        own_s, time_s = self._host.schedule_clock.get_time_s(), self.get_time_s()
        return own_s if abs(own_s - time_s) <= MAX_CLOCK_DIFFERENCE_S else time_s

    def is_confirmed_since(self, start_s: float, reading_s: int | None = None) -> bool:
        """Whether the time is confirmed, and another machine's clock has agreed with it since `start_s`.

        `start_s` is on the duration clock. `reading_s` is a gateway's wall clock that arrived at that time.
        """
        if (offset_s := self._find_confirmed_offset_s()) is None:
            return False
        if reading_s is not None and abs(reading_s - start_s - offset_s) <= MAX_CLOCK_DIFFERENCE_S:
            return True
        offsets_s, gateway_offsets_s = (
            [
                value
                for peer, value in table.items()
                if value is not None and self._request_times_s[peer] >= start_s
            ]
            for table in (self._cloud_offsets_s, self._gateway_offsets_s)
        )
        offsets_s += [median_high(gateway_offsets_s)] if gateway_offsets_s else []
        return any(abs(other_s - offset_s) <= MAX_CLOCK_DIFFERENCE_S for other_s in offsets_s)

    def request_readings_since(self, start_s: float) -> None:
        """Read the other clocks, unless that has been requested since `start_s` on the duration clock."""
        if self._last_request_s < start_s:
            self._request_readings()

    def handle_connect(self, peer: str) -> None:
        if parse_node_name(peer)[0] == "cloud":
            self._cloud_offsets_s[peer] = None
        else:
            self._gateways[peer] = None
        if peer in self._cloud_offsets_s or len(self._gateways) <= MAX_ASKED_GATEWAY_COUNT:
            self._host.send(peer, ClockRequest(self._host.duration_clock.get_time_s()))

    def handle_disconnect(self, peer: str) -> None:
        if peer in self._cloud_offsets_s:
            del self._cloud_offsets_s[peer]
            self._next_request_s = 0.0
        self._gateways.pop(peer, None)
        self._gateway_offsets_s.pop(peer, None)

    def handle_reply(self, peer: str, reply: ClockReply) -> None:
        now_s = self._host.duration_clock.get_time_s()
        if not 0 <= now_s - reply.sent_s <= MAX_ROUND_TRIP_S:
            self._next_request_s = 0.0
        elif peer in self._cloud_offsets_s:
            self._cloud_offsets_s[peer], self._request_times_s[peer] = reply.time_s - now_s, reply.sent_s
        elif peer in islice(self._gateways, MAX_ASKED_GATEWAY_COUNT):
            self._gateway_offsets_s[peer], self._request_times_s[peer] = reply.time_s - now_s, reply.sent_s

    def request_due_readings(self) -> None:
        if self._host.clock.get_time_s() >= self._next_request_s:
            self._request_readings()

    def _request_readings(self) -> None:
        self._next_request_s = self._host.clock.get_time_s() + READING_INTERVAL_S
        peers = list(self._cloud_offsets_s)
        if _find_agreement(self._list_cloud_offsets_s()) is None:
            peers += islice(self._gateways, MAX_ASKED_GATEWAY_COUNT)
        self._last_request_s = self._host.duration_clock.get_time_s()
        self._host.broadcast(peers, ClockRequest(self._last_request_s))

    def check_own_clock(self) -> None:
        """After a step of this node's wall clock, read the others again: they may have stepped too."""
        previous_s, self._own_offset_s = self._own_offset_s, self._get_own_offset_s()
        if abs(self._own_offset_s - previous_s) > MAX_CLOCK_DIFFERENCE_S:
            self._cloud_offsets_s, self._gateway_offsets_s = dict.fromkeys(self._cloud_offsets_s), {}
            self._request_readings()

    def _get_own_offset_s(self) -> float:
        return self._host.schedule_clock.get_time_s() - self._host.duration_clock.get_time_s()

    def _list_cloud_offsets_s(self) -> list[float]:
        readings_s = (offset_s for offset_s in self._cloud_offsets_s.values() if offset_s is not None)
        return [self._get_own_offset_s(), *readings_s]

    def _find_confirmed_offset_s(self) -> float | None:
        offsets_s = self._list_cloud_offsets_s()
        if (agreed_s := _find_agreement(offsets_s)) is not None:
            self._agreed_offset_s = agreed_s
            return agreed_s
        if self._agreed_offset_s is not None:
            offsets_s.append(self._agreed_offset_s)
        if self._gateway_offsets_s:
            offsets_s.append(median_high(self._gateway_offsets_s.values()))
        return _find_agreement(offsets_s)


def _find_agreement(offsets_s: list[float]) -> float | None:
    """Return the first of `offsets_s` with which a later one agrees."""
    pairs = combinations(offsets_s, 2)
    return next((first for first, second in pairs if abs(first - second) <= MAX_CLOCK_DIFFERENCE_S), None)
