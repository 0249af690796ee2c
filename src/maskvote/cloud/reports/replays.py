"""Tracks the gateways that replay reports which this node has lost (journal/bugs/backup-during-replay.md).

A replay covers what the gateway held when this node asked with a missing, adopted or outdated cursor. Later
reports do not extend it. Its end is part of the cursor, so it survives a restart of either node.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

from maskvote.protocol.report_backhaul import QueueCursor
from maskvote.runtime.host import Clock

# A gateway is awaited for this long without an upload, which includes the time to connect again.
UPLOAD_TIMEOUT_S = 15.0
MAX_REPLAY_S = 3600.0  # A lying gateway could otherwise prevent all backups.


@dataclass
class _Replay:
    """`cursor` is that of the session's last stored upload."""

    deadline_s: float
    activity_s: float
    cursor: QueueCursor | None = None
    is_unanswered: bool = False  # No upload has followed the latest request.


class ReplayTracker:
    """`cursors` are the stored ones, and `is_queued(gateway)` says that its upload waits in this node."""

    def __init__(
        self, clock: Clock, cursors: Mapping[int, QueueCursor], is_queued: Callable[[int], bool]
    ) -> None:
        self._clock, self._cursors, self._is_queued = clock, cursors, is_queued
        now_s = clock.get_time_s()
        self._replays = {
            gateway: _Replay(now_s + MAX_REPLAY_S, now_s)
            for gateway, cursor in cursors.items()
            if cursor.is_replaying
        }

    def handle_request(self, gateway: int, is_retry: bool) -> None:
        """Only the gateway's first upload shows whether this node's disk is old.

        Invariant: reconnects without an upload renew the timeout once. A retry always follows an upload.
        """
        now_s = self._clock.get_time_s()
        replay = self._replays.setdefault(gateway, _Replay(now_s + MAX_REPLAY_S, now_s))
        if is_retry or not replay.is_unanswered:
            replay.activity_s = now_s
        replay.cursor, replay.is_unanswered = None, True

    def handle_upload(self, gateway: int, cursor: QueueCursor) -> None:
        replay = self._replays[gateway]
        replay.activity_s, replay.cursor = self._clock.get_time_s(), cursor
        replay.is_unanswered = False

    def reset_gateway(self, gateway: int) -> None:
        """This node has lost reports, so a new replay gets its whole time."""
        self._replays.pop(gateway, None)

    def list_awaited_gateways(self) -> list[int]:
        now_s = self._clock.get_time_s()
        return [
            gateway
            for gateway, replay in sorted(self._replays.items())
            if (replay.cursor is None or replay.cursor.is_replaying)
            and now_s < replay.deadline_s
            and (now_s < replay.activity_s + UPLOAD_TIMEOUT_S or self._is_queued(gateway))
        ]

    def list_replaying_gateways(self) -> list[int]:
        """Return the awaited gateways that have said so."""
        return [gateway for gateway in self.list_awaited_gateways() if self._replays[gateway].cursor]

    def has_announced_replay(self) -> bool:
        """Return whether an awaited gateway has said that it replays, in this session or an earlier one."""
        cursors = (
            self._replays[key].cursor or self._cursors.get(key) for key in self.list_awaited_gateways()
        )
        return any(cursor and cursor.is_replaying for cursor in cursors)

    def list_unanswered_gateways(self) -> list[int]:
        """Return the awaited gateways that have no stored upload in their session."""
        return [gateway for gateway in self.list_awaited_gateways() if not self._replays[gateway].cursor]

    def select_unfinished_gateways(self, gateways: Iterable[int]) -> list[int]:
        """Return those whose replay is not known to have ended, whether or not it is awaited."""
        latest = {gateway: replay.cursor for gateway, replay in self._replays.items() if replay.cursor}
        cursors = {gateway: latest.get(gateway) or self._cursors.get(gateway) for gateway in gateways}
        return [
            key for key, cursor in cursors.items() if not cursor or cursor.is_adopted or cursor.is_replaying
        ]
