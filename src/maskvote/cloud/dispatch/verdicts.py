"""Follows the nights of closed alarms. Every node shows its verdicts at once, and the leader commits them."""

from contextlib import suppress
from itertools import islice

import numpy as np

from maskvote.cloud.dispatch.actions import Action, ActionTable, Status, get_actions
from maskvote.cloud.dispatch.alarm_keys import NUMBER_MASK, SENSOR_SHIFT, SILENCE_BIT
from maskvote.cloud.dispatch.closures import find_verdict
from maskvote.cloud.dispatch.records import AlarmRecords
from maskvote.cloud.field.calibration import NoChangeError
from maskvote.cloud.field.derivation import SensorDeriver
from maskvote.cloud.field.summaries import OUTDATED
from maskvote.cloud.field.tables import get_calendar
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.errors import InputError
from maskvote.runtime.host import Host, Timer

SWEEP_INTERVAL_S, STEP_DELAY_S = 2.0, 0.005
CHECKS_PER_STEP, VERDICTS_PER_ENTRY = 2, 64  # A check takes up to 5 ms.


class VerdictWatcher:
    def __init__(
        self,
        host: Host,
        state: ClusterState,
        proposer: Proposer,
        reports: ReportService,
        deriver: SensorDeriver,
        records: AlarmRecords,
    ) -> None:
        self._host, self._state, self._proposer = host, state, proposer
        self._reports, self._deriver, self._records = reports, deriver, records
        self._committed, self._shown = ActionTable(), ActionTable()
        self._pending: dict[int, tuple[int, Action]] = {}  # by alarm: the row of its closure, and the verdict
        self._checked_inputs: set[bytes] = set()
        self._checked_rule: object = None
        self._queue: dict[int, None] = {}  # an ordered set of alarms
        self._timer: Timer | None = None
        self._is_proposing, self._change_count = False, 0

    @property
    def change_count(self) -> int:
        """It rises with each change of `get_shown_actions`."""
        self.handle_log_change()
        return self._change_count

    @property
    def is_idle(self) -> bool:
        return not self._queue

    def get_shown_actions(self) -> ActionTable:
        """Return the committed actions, followed by the pending verdicts."""
        self.handle_log_change()
        return self._shown

    def has_pending_verdict(self, key: int) -> bool:
        self.handle_log_change()
        return key in self._pending

    def handle_log_change(self) -> None:
        table = get_actions(self._state)
        if table is not self._committed and (len(table.rows) or len(self._committed.rows)):
            self._committed = table
            indexes = table.find_latest_indexes(np.array(list(self._pending), np.int64)).tolist()
            pairs = zip(self._pending.items(), indexes, strict=True)
            self._set_pending({key: pair for (key, pair), index in pairs if pair[0] == index})
            self._schedule_step(0)

    def _set_pending(self, pending: dict[int, tuple[int, Action]]) -> None:
        self._pending, verdicts = pending, [verdict for _, verdict in pending.values()]
        self._shown = self._committed.append_actions(verdicts) if verdicts else self._committed
        self._change_count += 1

    def _schedule_step(self, delay_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._host.background.call_later(delay_s, self._run_step)

    def _run_step(self) -> None:
        self.handle_log_change()
        if self._reports.can_derive_alarms:
            self._queue = self._queue or self._list_changed_alarms()
            for key in list(islice(self._queue, CHECKS_PER_STEP)):
                del self._queue[key]
                with self._host.row_errors.isolate_sensor("verdict", key >> SENSOR_SHIFT):
                    self._check_alarm(key)
            can_commit = self._state.log.is_leader and self._reports.is_current and not self._is_proposing
            if self._pending and can_commit:
                self._is_proposing = True
                self._proposer.submit_change(self._build_change, self._end_proposal)
        self._schedule_step(STEP_DELAY_S if self._queue else SWEEP_INTERVAL_S)

    def _list_changed_alarms(self) -> dict[int, None]:
        """Return the closed alarms that can still get a verdict, and whose inputs are new, latest first."""
        rows, indexes = self._committed.latest_rows, self._committed.latest_indexes
        policy = self._deriver.get_policy()
        sensors, latest_events = rows["key"] >> SENSOR_SHIFT, self._deriver.history.get_latest_events()
        events = latest_events.take(sensors, mode="clip")
        is_open = (events["number"] == rows["key"] & NUMBER_MASK) & (events["state"] > 0)
        is_closed = (rows["status"] == Status.CLOSED) & (rows["key"] & SILENCE_BIT == 0)
        selected = np.flatnonzero(
            is_closed & (is_open | rows["awaits_verdict"]) & (sensors < len(latest_events))
        )
        selected = selected[np.argsort(-indexes[selected])]
        columns = indexes[selected], self._deriver.get_update_counts()[sensors[selected]]
        inputs = np.column_stack(columns).view(f"V{8 * len(columns)}").ravel().tolist()
        checked, self._checked_inputs = self._checked_inputs, set(inputs)
        previous_rule, self._checked_rule = self._checked_rule, (policy.rule, policy.offsets)
        checked = checked if previous_rule == self._checked_rule else set()
        pairs = zip(rows["key"][selected].tolist(), inputs, strict=True)
        return {key: None for key, value in pairs if value not in checked}

    def _check_alarm(self, key: int) -> None:
        index = int(self._committed.find_latest_indexes(np.array([key]))[0])
        if index < 0 or self._committed.rows["status"][index] != Status.CLOSED:
            return
        # The events must include the nights. The sensor's update will queue the alarm again.
        if self._deriver.summaries.get_rows()["due_s"][key >> SENSOR_SHIFT] == OUTDATED:
            return
        facts = self._records.read_facts(key)
        closure, now_s = self._committed.read_action(index), self._reports.clock.get_time_s()
        verdict = find_verdict(closure, facts, get_calendar(self._state), now_s) if facts.events else None
        held = self._pending[key][1] if key in self._pending else None
        # A verdict from incomplete inputs is withdrawn, since no leader would commit it.
        if (verdict and verdict.kind) != (held and held.kind):
            others = {other: pair for other, pair in self._pending.items() if other != key}
            self._set_pending(others if verdict is None else others | {key: (index, verdict)})

    def _build_change(self, _: ClusterState) -> Change:
        self.handle_log_change()
        if not self._pending:
            raise NoChangeError
        verdicts = [verdict for _, verdict in islice(self._pending.values(), VERDICTS_PER_ENTRY)]
        for batch in (verdicts, verdicts[:1]):
            with suppress(InputError):  # A limit on the labels must block neither this verdict nor others.
                return Change(self._records.build_parts(batch))
        return Change(self._committed.build_parts(verdicts[:1]))

    def _end_proposal(self, _: int | Exception) -> None:
        self._is_proposing = False
