"""Starts a schedule without an operator: after an interval, for new labels, or on drift.

Every cloud node evaluates the triggers, and the leader commits a `retrain`. That entry resets all three, so
one cause starts one schedule, whoever leads.
"""

import math
from collections.abc import Callable
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from maskvote.cloud.commands.training import start_schedule
from maskvote.cloud.field.calibration import NoChangeError
from maskvote.cloud.field.queries import FleetFigures
from maskvote.cloud.field.service import FieldCoordinator
from maskvote.cloud.field.tables import get_calendar
from maskvote.cloud.reports.cluster_clock import ClusterClock
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.command_index import build_index_parts
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations
from maskvote.cloud.state.release_policy import get_release_policy
from maskvote.cloud.state.version_change import build_version_change
from maskvote.cloud.state.waits import WakeEvidence
from maskvote.field.night_calendar import DAY_S
from maskvote.protocol.entries import CommandRecord, decode_record
from maskvote.runtime.host import Host
from maskvote.time_format import format_time

SCHEDULE_START_PART = "schedule_start"
CLUSTER_OPERATOR = "(cluster)"  # No credential can have this name.
CHECK_INTERVAL_S, CHECK_INTERVAL_S_PER_SENSOR = 3.0, 1e-4
MAX_DRIFT_SENSOR_COUNT = 50_000  # A larger fleet is sampled, to keep a check short.
# Drift can outlast a schedule, as when the gate withholds its release. Its scores span two weeks.
DRIFT_BACKOFF_S = 14 * DAY_S

Cause = Literal["interval", "labels", "drift"]


class ScheduleStart(msgspec.Struct, frozen=True):
    """The latest `retrain`. `cause` is None if an operator gave it."""

    entry_index: int
    time_s: float
    cause: Cause | None = None


class Trigger(NamedTuple):
    cause: Cause
    is_due: bool
    description: str


def get_schedule_start(state: ClusterState) -> ScheduleStart:
    """Until a command has stored it, the first release, the first candidate or the genesis stands in."""

    def read_stored_start() -> ScheduleStart:
        """A command has only the leader's own clock, and its entry has the cluster's time."""
        start = state.read_part(SCHEDULE_START_PART, ScheduleStart)
        data = state.log.get_intact_record(start.entry_index) if start.cause is None else None
        return start if data is None else replace(start, time_s=decode_record(data).time_s)

    if state.log.has_part(SCHEDULE_START_PART):
        return state.compute_cached("schedule_start", [SCHEDULE_START_PART], read_stored_start)
    return state.compute_cached(
        "first_schedule_start", ["releases"], lambda: _read_start(state, _find_first_release_entry(state))
    )


def _find_first_release_entry(state: ClusterState) -> int:
    """A first release that is withheld, or awaits approval, has trained on the earlier labels too."""
    if state.releases.entry_indexes or not (state.releases.note or state.releases.unapproved):
        return min(state.releases.entry_indexes.values(), default=0)
    records = ((index, state.log.get_intact_record(index)) for index in state.log.list_indexes())
    return next((index for index, data in records if data is not None and decode_record(data).gate), 0)


def build_start_parts(state: ClusterState, command: commands.Command, now_s: float) -> dict[str, object]:
    """Without a stored `retrain`, as after an upgrade, a new trigger counts from the deployed release."""
    if isinstance(command, commands.Retrain):
        return {SCHEDULE_START_PART: ScheduleStart(state.log.next_index, now_s)}
    sets_trigger = isinstance(command, commands.Configure) and (
        command.retrain_interval_days or command.retrain_labelled_sensors
    )
    if not sets_trigger or state.release is None or state.log.has_part(SCHEDULE_START_PART):
        return {}
    return {
        SCHEDULE_START_PART: _read_start(state, state.releases.entry_indexes.get(state.release.number, 0))
    }


def _read_start(state: ClusterState, entry_index: int) -> ScheduleStart:
    data = state.log.get_intact_record(entry_index)
    return ScheduleStart(
        entry_index, state.version.deadline_s if data is None else decode_record(data).time_s
    )


def find_blocker(state: ClusterState) -> str:
    """Return what an unattended schedule must wait for, or nothing."""
    blockers = {
        "`maskvote resume`": state.control.is_paused,
        "`maskvote upgrade finalize`": state.awaits_upgrade,
        "the running schedule": state.version.is_training,
        "the staged release": state.releases.staged is not None,
        "the release that is being computed": bool(state.release_jobs),
    }
    return next((name for name, is_blocking in blockers.items() if is_blocking), "")


def build_retrain_change(
    state: ClusterState, trigger: Trigger, now_s: float, evidence: WakeEvidence
) -> Change:
    index, operations = state.log.next_index, state.read_part(OPERATIONS_PART, Operations)
    command_id = f"unattended:{index}"  # An operator's ID has no colon.
    start = Change({"learning": start_schedule(state, state.trusted)})
    parts = {
        **build_version_change(state, now_s, start, evidence=evidence).parts,
        SCHEDULE_START_PART: ScheduleStart(index, evidence.cluster_time_s or now_s, trigger.cause),
        **build_index_parts(
            state, replace(operations, revocation_index=operations.get_revocation_index()), command_id
        ),
    }
    return Change(
        parts, command=CommandRecord(command_id, CLUSTER_OPERATOR, "retrain", {"reason": trigger.description})
    )


class Retrainer:
    def __init__(
        self,
        host: Host,
        state: ClusterState,
        proposer: Proposer,
        clock: ClusterClock,
        field: FieldCoordinator,
        get_wake_evidence: Callable[[], WakeEvidence],
    ) -> None:
        self._host, self._state, self._proposer, self._clock, self._field = (
            host,
            state,
            proposer,
            clock,
            field,
        )
        self._get_wake_evidence = get_wake_evidence
        self._drift, self._is_proposing = "", False

    def describe_triggers(self) -> str:
        """Return what starts the next schedule, or nothing if only an operator does."""
        triggers = self._list_triggers()
        if (due := next((trigger for trigger in triggers if trigger.is_due), None)) is None:
            return "; ".join(trigger.description for trigger in triggers)
        blocker = find_blocker(self._state) or "two cloud clocks that agree" * (not self._clock.is_confirmed)
        return f"due, {due.description}" + f"; it waits for {blocker}" * bool(blocker)

    def run_check(self) -> None:
        """Start a schedule if one is due, now and from then on."""
        state, log = self._state, self._state.log
        interval_s = max(CHECK_INTERVAL_S, CHECK_INTERVAL_S_PER_SENSOR * state.fleet.sensor_count)
        self._host.background.call_later(interval_s, self.run_check)
        is_watching = get_release_policy(state).retrains_on_drift and self._field.monitor.is_ready
        self._drift = self._find_drift() if is_watching else ""
        can_commit = log.is_leader and not self._is_proposing and log.get_wait_reason() is None
        if can_commit and self._find_due_trigger() is not None:
            self._is_proposing = True
            self._proposer.submit_change(self._build_change, self._handle_outcome)

    def _find_due_trigger(self) -> Trigger | None:
        if find_blocker(self._state) or not self._clock.is_confirmed:
            return None
        return next((trigger for trigger in self._list_triggers() if trigger.is_due), None)

    def _build_change(self, state: ClusterState) -> Change:
        if (trigger := self._find_due_trigger()) is None:  # An entry has come first.
            raise NoChangeError
        return build_retrain_change(
            state, trigger, self._host.schedule_clock.get_time_s(), self._get_wake_evidence()
        )

    def _handle_outcome(self, _: int | Exception) -> None:
        self._is_proposing = False

    def _list_triggers(self) -> list[Trigger]:
        policy, start, triggers = get_release_policy(self._state), get_schedule_start(self._state), []
        age_s = abs(self._clock.get_time_s() - start.time_s)  # A wrong clock may have dated the start.
        if interval_s := policy.retrain_interval_days * DAY_S:
            due_time = format_time(start.time_s + interval_s)
            text = f"by the interval of {policy.retrain_interval_days:g} days at {due_time}"
            triggers.append(Trigger("interval", age_s >= interval_s, text))
        if limit := policy.retrain_labelled_sensors:
            count = int(np.count_nonzero(self._field.deriver.labels.get_latest_entries() > start.entry_index))
            triggers.append(
                Trigger("labels", count >= limit, f"for new labels at {limit:,} sensors ({count:,} so far)")
            )
        if policy.retrains_on_drift and start.cause == "drift" and age_s < DRIFT_BACKOFF_S:
            triggers.append(
                Trigger("drift", False, f"on drift from {format_time(start.time_s + DRIFT_BACKOFF_S)}")
            )
        elif policy.retrains_on_drift:
            triggers.append(Trigger("drift", bool(self._drift), f"on drift: {self._drift or 'none so far'}"))
        return triggers

    def _find_drift(self) -> str:
        """Return the drift alert that `evaluate` has for the whole fleet. A district's alone is no cause."""
        state, deriver = self._state, self._field.deriver
        active = np.flatnonzero(state.sensor_districts >= 0)
        sensors = active[:: max(1, math.ceil(len(active) / MAX_DRIFT_SENSOR_COUNT))]
        figures = FleetFigures(
            deriver.summaries.get_rows()[sensors],
            deriver.labels.get_latest_entries()[sensors],
            state.next_fleet.get_strata()[sensors],
            0 if state.release is None else state.release.number,
            get_calendar(state).get_day(self._clock.get_time_s()),
        )
        return figures.describe_drift(np.arange(len(sensors)))
