"""Decides, from stored evidence, whether this node's copy of the replicated tables is complete and current.

The evidence is a pass: the node asks a peer for a marker, the peer announces its digests and then sends the
marker, and the node pulls every bucket that differs. The absence of peers is never evidence
(journal/catching-up.md). The alarms need only the part of a pass that covers the alarm tables.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Protocol

import msgspec

from maskvote.cloud.reports.anti_entropy import AntiEntropy
from maskvote.cloud.reports.pending_copy import PendingCopy
from maskvote.cloud.reports.pending_reports import get_pending_reports
from maskvote.cloud.reports.record_store import RecordTable
from maskvote.cloud.reports.records import decode_admitted_reports
from maskvote.cloud.reports.replays import ReplayTracker
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name
from maskvote.protocol.report_backhaul import (
    AbsenceNotice,
    CatchUpMessage,
    CopyState,
    CopyStatus,
    PassMarker,
    PassRequest,
    PendingReportPage,
    PendingReportReceipt,
    QueueCursor,
)
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

COPY_TABLE = "report_copy"
# After this long without a tick, or without a live peer, the peers may have gone on without this node.
MAX_ABSENCE_S = 5.0
# An outdated node derives no alarms until it has heard no current peer for this long.
CURRENT_PEER_TIMEOUT_S = 5.0
# The third node may have the only current copy, and is awaited for this long. Only the disconnection of a
# current one starts the time again, so that a node which ends during each start blocks no other.
RECONNECT_TIMEOUT_S = 15.0
# A current node takes over from an outdated leader after this long, times one more than its own index.
TAKEOVER_DELAY_S, TAKEOVER_INTERVAL_S = 1.0, 10.0


class CursorStore(Protocol):
    records: RecordTable  # It has the reports before the cursors.
    replays: ReplayTracker

    def export_cursors(self) -> dict[int, QueueCursor]: ...

    def adopt_cursors(self, cursors: Mapping[int, QueueCursor]) -> None: ...


class _StoredCopy(msgspec.Struct, frozen=True):
    """The `incarnation_counter` of the log for which the copy was completed; None since an empty disk."""

    complete_incarnation: int | None


@dataclass
class _Session:
    status: CopyStatus | None = None  # the peer's latest
    sent_status: CopyStatus | None = None
    is_absence_sent: bool = False
    request: PassRequest | None = None  # the peer's, until the tables are loaded and `pending_copy` is done
    pending_copy: PendingCopy | None = None
    unsent_marker: PassMarker | None = None  # the answer to it, until the digests are announced
    pass_number: int = 0  # of this node's latest request
    is_full_pass: bool = False  # At that request, the log had caught up and all tables were loaded.
    barrier_number: int = 0  # 0 unless that request needs the peer's pending reports
    unsent_count: int = 0  # of the peer's sensors with such reports
    request_id: bytes = b""  # It is unique, since an answer may have been queued in an earlier session.
    marker: PassMarker | None = None  # the answer to it
    is_pass_complete: bool = False


class CatchUp:
    """Call `update_state` after each event that may complete a pass, and `handle_tick` every second."""

    def __init__(
        self, host: Host, state: ClusterState, node_index: int, exchanges: AntiEntropy, cursors: CursorStore
    ) -> None:
        self._host, self._state, self._log, self._node_index = host, state, state.log, node_index
        self._exchanges, self._cursors, self._records = exchanges, cursors, cursors.records
        migrate_table(host.store, COPY_TABLE)
        rows, damaged_keys = scan_intact_rows(host.store, COPY_TABLE)
        if rows:
            self._copy = msgspec.msgpack.decode(rows[0][1], type=_StoredCopy)
        else:  # A log without this row is from release 0.4.0 or earlier.
            is_complete = self._log.is_started and not damaged_keys
            self._copy = _StoredCopy(self._log.incarnation_counter if is_complete else None)
            self.write_row()
        self._is_loaded = False  # all tables; the alarm tables are loaded before the first session
        self._sessions: dict[str, _Session] = {}
        # Invariant: a pass of `_min_pass_number` or later started after this node was last outdated.
        self._pass_number = self._min_pass_number = 1
        self._barrier_number = 0  # of the latest barrier
        self._evidence: dict[str, PassMarker] = {}  # of each peer's latest complete pass since then
        self._alarm_evidence: dict[str, PassMarker] = {}  # likewise, of passes over the alarm tables
        self._reconnect_deadlines_s: dict[str, float] = {}
        self._incarnation = self._log.incarnation_counter
        self._is_current = self._was_current = False  # the latter since this node's boot
        self._has_alarms = self._had_alarms = False  # likewise, for the alarm tables
        self._is_new, self._request_count, self._is_restoring = False, 0, False
        self._tick_s = self._live_peer_s = self._current_leader_s = host.clock.get_time_s()
        self._current_peer_s = self._takeover_s = self._resume_s = -math.inf
        self._boot_s, self._live_times_s = self._tick_s, dict[str, float]()  # by peer

    @property
    def is_complete(self) -> bool:
        """Whether the stored copy has been current at some time since the log's last restore."""
        return self._copy.complete_incarnation == self._log.incarnation_counter

    @property
    def is_current(self) -> bool:
        """Whether this node has caught up with its peers, and has been neither paused nor isolated since."""
        self._check_absence()
        return self._is_current

    @property
    def is_synchronized(self) -> bool:
        """Whether this node is current, or was so and hears no peer that could derive the alarms instead."""
        return self.is_current or (self._was_current and self._is_without_current_peer())

    @property
    def can_derive_alarms(self) -> bool:
        """Like `is_synchronized`, for the alarm tables alone, and also while the log lacks its witnesses.

        The records may then lack reports that a peer has, as they do in any backlog.
        """
        return (
            self.is_synchronized or self._has_alarms or (self._had_alarms and self._is_without_current_peer())
        )

    def get_status(self) -> CopyStatus:
        state = CopyState.COMPLETE if self.is_complete else CopyState.INCOMPLETE
        state = CopyState.CURRENT if self.is_current else state
        return CopyStatus(state, self._log.incarnation_counter, self._is_new and not self._was_current)

    def get_peer_states(self) -> dict[str, CopyState]:
        """Return the state of each connected peer. It is INCOMPLETE until the peer announces another."""
        return {peer: self._read_state(session.status) for peer, session in self._sessions.items()}

    def count_required_buckets(self) -> int:
        """Return the number of buckets that this node's passes still await, or a peer's unsent sensors."""
        return sum(
            self._exchanges.count_required_buckets(peer) + session.unsent_count
            for peer, session in self._sessions.items()
        )

    def mark_loaded(self) -> None:
        """The full passes start now, and so does the timeout for the connected peers' answers."""
        self._is_loaded = True
        for peer in self._sessions:
            self._reconnect_deadlines_s.pop(peer, None)

    def mark_complete(self) -> None:
        """Record that no other node has more of this incarnation's initial rows than this one."""
        if not self.is_complete:
            self._copy = _StoredCopy(self._log.incarnation_counter)
            self.write_row()
            self._host.clock.call_later(0, self.update_state)

    def mark_new(self) -> None:
        """Record that this node has accepted the bootstrap. Its peers may have to start without it."""
        self._is_new = True
        self.mark_complete()

    def write_row(self) -> None:
        self._host.store.put(COPY_TABLE, 0, msgspec.msgpack.encode(self._copy))

    def start_barrier(self) -> int:
        """Return a number for `is_barrier_passed`."""
        self._barrier_number = self._pass_number = self._pass_number + 1
        self.update_state()
        return self._pass_number

    def is_barrier_passed(self, number: int) -> bool:
        """Whether this node is current, awaits no replay, and has what its live peers had at that barrier."""
        sessions = {peer: session for peer, session in self._sessions.items() if self._log.is_peer_live(peer)}
        are_passes_complete = all(
            # A damaged row may have been deleted since the session's pass ended, and must be pulled again.
            item.is_pass_complete and item.barrier_number >= number and self._exchanges.is_pass_complete(peer)
            for peer, item in sessions.items()
        )
        is_passed = self.is_current and bool(sessions) and are_passes_complete
        return is_passed and not self._cursors.replays.list_awaited_gateways()

    def handle_connect(self, peer: str) -> None:
        self._sessions[peer] = _Session()
        self.update_state()

    def handle_disconnect(self, peer: str) -> None:
        if (session := self._sessions.pop(peer, None)) is not None:
            if self._read_state(session.status) is CopyState.CURRENT:
                self._reconnect_deadlines_s.pop(peer, None)
            self._await_peer(peer)

    def handle_message(self, peer: str, message: CatchUpMessage) -> None:
        session = self._sessions[peer]
        match message:
            case CopyStatus():
                session.status = message
                if message.is_new and self._log.commit_index == 0:
                    self.mark_complete()
            case AbsenceNotice():
                self._handle_absence_notice(peer)
            case PassRequest():
                session.request, session.pending_copy = message, None
            case PendingReportPage() if message.request_id == session.request_id:
                sensor_count, reports = (
                    self._state.next_fleet.sensor_count,
                    decode_admitted_reports(message.reports),
                )
                self._records.add_foreign_reports(
                    item for item in reports if item.forwarded.sensor < sensor_count
                )
                session.unsent_count = message.remaining_sensor_count
                self._host.send(peer, PendingReportReceipt(message.request_id))
            case PendingReportReceipt() if session.pending_copy is not None:
                session.pending_copy.handle_receipt(message.request_id)
            case PassMarker() if message.request_id == session.request_id:
                session.marker, session.unsent_count = message, 0
                self._exchanges.start_pass(peer)

    def handle_tick(self) -> None:
        self.update_state()
        self._tick_s = self._host.clock.get_time_s()
        self._replace_outdated_leader()

    def update_state(self) -> None:
        self._check_absence()
        was_restoring, self._is_restoring = self._is_restoring, get_pending_reports(self._state) is not None
        if was_restoring and not (self._is_restoring or self.is_complete):
            self._mark_outdated()  # Its passes may precede the backup's rows, which two peers have now.
        self._exchanges.sensor_count = self._state.next_fleet.sensor_count
        for peer, session in self._sessions.items():
            self._answer_request(peer, session)
            self._advance_pass(peer, session)
        if not self._has_alarms and self._has_alarm_evidence():
            self._has_alarms = self._had_alarms = True
        if not self._is_current and self._has_sufficient_evidence(self._evidence):
            if not self.is_complete:
                for marker in self._evidence.values():
                    self._cursors.adopt_cursors(marker.cursors)
            self.mark_complete()
            self._is_current = self._was_current = True
            self._host.record_event("reports_caught_up")
        status, now_s = self.get_status(), self._host.clock.get_time_s()
        for peer, session in self._sessions.items():
            if session.sent_status != status:
                session.sent_status = status
                self._host.send(peer, status)
            if self._log.is_peer_live(peer):
                self._live_peer_s = self._live_times_s[peer] = now_s
                session.is_absence_sent = False
                if self._read_state(session.status) is CopyState.CURRENT:
                    self._current_peer_s = now_s
            elif self._is_current and not session.is_absence_sent:
                session.is_absence_sent = now_s > self._live_times_s.get(peer, self._boot_s) + MAX_ABSENCE_S
                if session.is_absence_sent:
                    self._host.send(peer, AbsenceNotice())

    def _handle_absence_notice(self, peer: str) -> None:
        """If this node has missed the peer too, its clock has run: the peer cannot hear it, or be awaited."""
        self._check_absence()
        now_s = self._host.clock.get_time_s()
        if now_s < max(self._live_times_s.get(peer, self._boot_s), self._resume_s) + MAX_ABSENCE_S / 2:
            self._current_peer_s = self._resume_s = now_s
        elif now_s > self._resume_s + CURRENT_PEER_TIMEOUT_S:
            self._current_peer_s = -math.inf  # `update_state` sets it again for a live peer.
        self._mark_outdated()

    def _is_without_current_peer(self) -> bool:
        is_timed_out = self._host.clock.get_time_s() >= self._current_peer_s + CURRENT_PEER_TIMEOUT_S
        return self.is_complete and is_timed_out

    def _await_peer(self, peer: str) -> None:
        self._reconnect_deadlines_s.setdefault(peer, self._host.clock.get_time_s() + RECONNECT_TIMEOUT_S)

    def _read_state(self, status: CopyStatus | None) -> CopyState:
        is_comparable = status is not None and status.incarnation == self._log.incarnation_counter
        return status.state if status and is_comparable else CopyState.INCOMPLETE

    def _check_absence(self) -> None:
        """After a pause, other timers and messages may precede the tick, so each reader calls this."""
        now_s = self._host.clock.get_time_s()
        is_resumed = now_s > self._tick_s + MAX_ABSENCE_S
        is_isolated = now_s > self._live_peer_s + MAX_ABSENCE_S
        if is_resumed:
            self._tick_s = self._current_peer_s = self._resume_s = now_s  # The sessions must open again.
        if is_resumed or is_isolated or self._incarnation != self._log.incarnation_counter:
            self._incarnation, self._live_peer_s = self._log.incarnation_counter, now_s
            self._mark_outdated()

    def _mark_outdated(self) -> None:
        self._is_current, self._evidence, self._reconnect_deadlines_s = False, {}, {}
        self._has_alarms, self._alarm_evidence = False, {}
        self._pass_number = self._min_pass_number = self._pass_number + 1

    def _answer_request(self, peer: str, session: _Session) -> None:
        """The marker's status and cursors are no newer than the digests that precede it."""
        request = session.request
        if (
            request is not None
            and (self._is_loaded or not request.needs_all_tables)
            and (not request.needs_pending_reports or self._advance_copy(peer, session, request))
        ):
            cursors = self._cursors.export_cursors() if request.needs_cursors and self.is_complete else {}
            marker = PassMarker(request.request_id, self.get_status(), self._log.commit_index, cursors)
            session.request, session.unsent_marker = None, marker
            self._exchanges.announce_changes(peer)
        if session.unsent_marker is not None and self._exchanges.is_announced(peer):
            self._host.send(peer, session.unsent_marker)
            session.unsent_marker = None

    def _advance_copy(self, peer: str, session: _Session, request: PassRequest) -> bool:
        """Return whether the reports that were pending at the request are in the rows, or were sent."""
        if session.pending_copy is None:
            session.pending_copy = PendingCopy(self._host, peer, request.request_id, self._records.pending)
        return session.pending_copy.is_done

    def _advance_pass(self, peer: str, session: _Session) -> None:
        if (marker := session.marker) is not None and not session.is_pass_complete:
            # With an older log, this node would skip the rows of the sensors that it does not know.
            has_log = self._log.commit_index >= marker.commit_index
            session.is_pass_complete = has_log and self._exchanges.is_pass_complete(peer)
            if has_log and session.pass_number >= self._min_pass_number:
                if self._exchanges.has_alarm_rows(peer):
                    self._alarm_evidence[peer] = marker
                if session.is_pass_complete and session.is_full_pass:
                    self._evidence[peer] = marker
        has_better_copy = (
            not self._is_current
            and marker is not None
            and session.is_pass_complete
            and self._read_state(session.status) > self._read_state(marker.status)
        )
        # An outdated node does not wait for the peer's pending reports, and repeats a barrier's pass later.
        barrier_number = self._barrier_number if self._is_current else 0
        is_stale = session.pass_number < self._pass_number or session.barrier_number < barrier_number
        is_full_pass = self._log.is_caught_up and self._is_loaded
        is_stale |= session.is_full_pass != is_full_pass
        if (is_full_pass or self.is_complete) and (is_stale or has_better_copy):
            session.barrier_number, session.is_full_pass = barrier_number, is_full_pass
            session.pass_number, session.marker, session.is_pass_complete = self._pass_number, None, False
            self._request_count += 1
            session.request_id = self._log.boot_id + self._request_count.to_bytes(8)
            is_barrier = barrier_number > 0
            self._host.send(
                peer,
                PassRequest(session.request_id, not self.is_complete, is_barrier, is_barrier or is_full_pass),
            )
            if not self._is_current:
                self._await_peer(peer)
                self._host.record_event("reports_catching_up", peer=peer, is_complete=self.is_complete)

    def _has_alarm_evidence(self) -> bool:
        """Without the log's witnesses, only a peer with a complete copy can show that this disk is old."""
        is_log_confirmed = self._log.is_caught_up or (
            any(self._read_state(marker.status) for marker in self._alarm_evidence.values())
            and not self._log.list_forked_pairs()
        )
        return self.is_complete and is_log_confirmed and self._has_sufficient_evidence(self._alarm_evidence)

    def _has_sufficient_evidence(self, evidence: Mapping[str, PassMarker]) -> bool:
        states = [self._read_state(marker.status) for marker in evidence.values()]
        if not states or CopyState.CURRENT in states:
            return bool(states)
        has_complete_copy = self.is_complete or CopyState.COMPLETE in states
        if len(states) == CLOUD_NODE_COUNT - 1:  # No other copy exists, except in a backup.
            return has_complete_copy or not self._is_restoring
        now_s = self._host.clock.get_time_s()
        awaited = {peer for peer, deadline_s in self._reconnect_deadlines_s.items() if now_s < deadline_s}
        for peer, session in self._sessions.items():
            if session.marker is not None or self._read_state(session.status) is CopyState.CURRENT:
                awaited.add(peer)
        return has_complete_copy and awaited <= evidence.keys()

    def _replace_outdated_leader(self) -> None:
        """Only the leader handles dispatch commands and signs labels, and both need current tables."""
        leader, now_s = self._log.leader_index, self._host.clock.get_time_s()
        state = None if leader is None else self.get_peer_states().get(get_cloud_name(leader))
        if state in (None, CopyState.CURRENT) or not self.is_current:
            self._current_leader_s = now_s
        elif (
            now_s > self._current_leader_s + TAKEOVER_DELAY_S * (1 + self._node_index)
            and now_s > self._takeover_s + TAKEOVER_INTERVAL_S
        ):
            self._takeover_s = now_s
            self._log.request_leadership()
