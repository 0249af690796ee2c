"""Detects a link that drops large datagrams, like the black hole detection of RFC 8899, 4.3."""

import math

import msgspec

from maskvote.protocol.sensor_messages import MIN_DATAGRAM_BYTES
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import DATAGRAM_LIMIT_TABLE, SensorStore

# Timeouts within sessions that halve the limit; half as many do so again. A dead gateway opens no session.
MAX_TIMEOUT_COUNT = 8
MAX_LOSSY_TIMEOUT_COUNT = 24  # once a retry has succeeded, which shows random loss
LIMIT_LIFETIME_S = 7 * 86400


class _Path(msgspec.Struct, array_like=True, gc=False):
    """`timeout_counts` are those of fetches and of votes, each since its last success."""

    timeout_counts: list[int]
    limit_bytes: int = 0
    expiry_s: float = -math.inf
    max_timeout_count: int = MAX_TIMEOUT_COUNT


class DatagramLimits:
    __slots__ = ("_clock", "_max_bytes", "_paths", "_store")

    def __init__(self, store: SensorStore, clock: PersistentClock, max_datagram_bytes: int) -> None:
        self._store, self._clock, self._max_bytes = store, clock, max_datagram_bytes
        self._paths = store.load_row(DATAGRAM_LIMIT_TABLE, dict[int, _Path]) or {}

    def get_limit_bytes(self, gateway_index: int) -> int:
        path = self._paths.get(gateway_index)
        if path is None or self._clock.get_time_s() >= path.expiry_s:
            return self._max_bytes
        return min(path.limit_bytes, self._max_bytes)

    def record_success(self, gateway_index: int, is_vote: bool) -> None:
        """Call this after a whole fetch or vote, or one of its large datagrams."""
        if (path := self._paths.get(gateway_index)) and path.timeout_counts[is_vote]:
            path.timeout_counts[is_vote], path.max_timeout_count = 0, MAX_LOSSY_TIMEOUT_COUNT
            self.save_rows()

    def record_timeout(self, gateway_index: int, is_vote: bool, has_reply: bool) -> bool:
        """Return whether the limit was lowered. `has_reply`: the gateway has answered in this operation."""
        path = self._paths.setdefault(gateway_index, _Path([0, 0]))
        limit_bytes = self.get_limit_bytes(gateway_index)
        path.timeout_counts[is_vote] += 1 + (limit_bytes < self._max_bytes)
        is_lowered = (
            (has_reply or is_vote)
            and path.timeout_counts[is_vote] >= path.max_timeout_count
            and limit_bytes > MIN_DATAGRAM_BYTES
        )
        if is_lowered:
            limit_bytes = max(MIN_DATAGRAM_BYTES, limit_bytes // 2)
            expiry_s = self._clock.get_time_s() + LIMIT_LIFETIME_S
            self._paths[gateway_index] = _Path([0, 0], limit_bytes, expiry_s, path.max_timeout_count)
            self._store.record_event(
                "datagram_limit_lowered", gateway_index=gateway_index, max_datagram_bytes=limit_bytes
            )
        self.save_rows()
        return is_lowered

    def save_rows(self) -> None:
        self._store.save_row(DATAGRAM_LIMIT_TABLE, self._paths or None)
