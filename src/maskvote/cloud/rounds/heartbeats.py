"""Fast failure detection around a round's deadline, while the followers hold a handover.

A failover then costs little, and every millisecond of detection adds to the commit latency. Each heartbeat
says how soon the next one is due. The leader withdraws that promise before it aggregates, so the time that it
spends computing is no reason to replace it (journal/commit-path.md).
"""

from collections.abc import Callable
from functools import partial

from maskvote.protocol.backhaul_messages import Heartbeat
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name
from maskvote.runtime.host import Clock, Host, Timer

HEARTBEATS_PER_TIMEOUT = 4
MIN_TIMEOUT_SHARE = 0.1  # of election_timeout_s
# The timeout is at least this multiple of the longest recent interval, which decays by this factor per round.
INTERVAL_MARGIN, INTERVAL_DECAY = 1.5, 0.5
MIN_DELAY_SAMPLE_COUNT = 6
WRITE_DELAY_S = 0.001  # lets the event loop write the queued messages

_CLOUD_NAMES = tuple(map(get_cloud_name, range(CLOUD_NODE_COUNT)))


class HeartbeatSender:
    def __init__(self, host: Host, election_timeout_s: float) -> None:
        self._host, self._election_timeout_s = host, election_timeout_s
        self._timer: Timer | None = None
        self._sent_s: float | None = None
        self._max_interval_s = self._end_s = 0.0

    def start(self, remaining_s: float) -> None:
        """Send heartbeats for one election timeout on each side of a deadline that is `remaining_s` away."""
        self.stop()
        delay_s = max(WRITE_DELAY_S, remaining_s - self._election_timeout_s)
        self._timer = self._host.duration_clock.call_later(delay_s, self._send_heartbeat)

    def stop(self) -> bool:
        """Return whether a promise was withdrawn."""
        if self._timer is not None:
            self._timer.cancel()
        was_active, self._timer, self._sent_s = self._sent_s is not None, None, None
        if was_active:
            self._host.transport.send(_CLOUD_NAMES, Heartbeat(0.0))
        return was_active

    def _send_heartbeat(self) -> None:
        now_s, min_timeout_s = self._host.clock.get_time_s(), MIN_TIMEOUT_SHARE * self._election_timeout_s
        if self._sent_s is None:
            self._max_interval_s *= INTERVAL_DECAY
            self._end_s = now_s + 2 * self._election_timeout_s
        else:
            interval_s = min(now_s - self._sent_s, self._election_timeout_s / INTERVAL_MARGIN)
            self._max_interval_s = max(self._max_interval_s, interval_s)
        self._sent_s = now_s
        if now_s >= self._end_s:
            self.stop()
            return
        timeout_s = max(min_timeout_s, INTERVAL_MARGIN * self._max_interval_s)
        self._host.transport.send(_CLOUD_NAMES, Heartbeat(timeout_s, now_s))
        self._timer = self._host.clock.call_later(
            min_timeout_s / HEARTBEATS_PER_TIMEOUT, self._send_heartbeat
        )

    def send_if_due(self) -> None:
        """Call for each report, since a burst of them delays the timers."""
        interval_s = MIN_TIMEOUT_SHARE * self._election_timeout_s / HEARTBEATS_PER_TIMEOUT
        if (
            self._timer
            and self._sent_s is not None
            and self._host.clock.get_time_s() > self._sent_s + interval_s
        ):
            self._timer.cancel()
            self._send_heartbeat()


class HeartbeatMonitor:
    """Calls `on_timeout(peer)`. Time is counted in timers, so a follower that stalls suspects nobody.

    The network's jitter must not replace a leader, so a heartbeat may be as slow as its series' slowest.
    """

    def __init__(self, clock: Clock, on_timeout: Callable[[str], None]) -> None:
        self._clock, self._on_timeout = clock, on_timeout
        self._timers: dict[str, Timer] = {}
        self._delays_s: dict[str, list[float]] = {}  # by peer; they include the offset between the clocks

    def handle_heartbeat(self, peer: str, heartbeat: Heartbeat) -> None:
        if heartbeat.timeout_s == 0:
            self.forget_peer(peer)
            return
        if peer in self._timers:
            self._timers.pop(peer).cancel()
        delays_s = self._delays_s.setdefault(peer, [])
        delays_s.append(self._clock.get_time_s() - heartbeat.sent_s)
        if len(delays_s) >= MIN_DELAY_SAMPLE_COUNT:
            timeout_s = heartbeat.timeout_s + max(delays_s) - delays_s[-1]
            self._count_down(peer, timeout_s / HEARTBEATS_PER_TIMEOUT, HEARTBEATS_PER_TIMEOUT)

    def forget_peer(self, peer: str) -> None:
        """Also call this when a session starts, since a reboot changes the offset between the clocks."""
        if peer in self._timers:
            self._timers.pop(peer).cancel()
        self._delays_s.pop(peer, None)

    def _count_down(self, peer: str, interval_s: float, remaining_count: int) -> None:
        if remaining_count:
            next_step = partial(self._count_down, peer, interval_s, remaining_count - 1)
            self._timers[peer] = self._clock.call_later(interval_s, next_step)
        else:
            self._delays_s.pop(peer, None)
            self._on_timeout(peer)
