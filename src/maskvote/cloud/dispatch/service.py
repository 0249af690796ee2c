"""Joins the parts of this package, and prepares the dispatchers' commands."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import UNSET

from maskvote.cloud.commands.fleet import find_sensors
from maskvote.cloud.dispatch.actions import ActionKind, get_actions
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, format_key, parse_id
from maskvote.cloud.dispatch.closures import parse_repair_time
from maskvote.cloud.dispatch.facts import AlarmFacts
from maskvote.cloud.dispatch.records import AlarmRecords
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.dispatch.targets import NamedAlarm, find_targets
from maskvote.cloud.dispatch.transitions import (
    CommandContext,
    ExpectedRevision,
    build_action,
    describe_action,
)
from maskvote.cloud.dispatch.verdicts import VerdictWatcher
from maskvote.cloud.field.service import FieldCoordinator
from maskvote.cloud.field.snapshot import FieldSnapshot
from maskvote.cloud.field.tables import get_calendar
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.rounds.proposer import NotLeaderError, Proposer
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import CloseAlarms, DispatchCommand
from maskvote.cloud.state.sites import get_sites
from maskvote.errors import InputError
from maskvote.field.night_calendar import NightCalendar
from maskvote.protocol.field_messages import MAX_TIME_S
from maskvote.runtime.host import Host


class CommandPlan(NamedTuple):
    """`find_keys` returns the alarms that the command changes, and may run in a thread."""

    context: CommandContext
    find_keys: Callable[[], list[int]]


class DispatchService:
    def __init__(
        self,
        host: Host,
        state: ClusterState,
        proposer: Proposer,
        reports: ReportService,
        field: FieldCoordinator,
    ) -> None:
        self._state, self._reports, self._field = state, reports, field
        self.records = AlarmRecords(state, reports, field.deriver)
        self.verdicts = VerdictWatcher(host, state, proposer, reports, field.deriver, self.records)
        self._event_change_count = 0
        field.deriver.history.table.add_listener(self._count_event_change)

    def get_stream_version(self) -> object:
        """Return a value that changes with any input of EventStream."""
        state, names = self._state, ("fleet", "next_fleet", "sensor_names", "topology")
        fleet = state.get_part_hashes(names), get_sites(state), state.log.incarnation_counter
        return self._event_change_count, self.verdicts.change_count, fleet

    def _count_event_change(self, _: int) -> None:
        self._event_change_count += 1

    def take_snapshot(self, field: FieldSnapshot | None = None) -> DispatchSnapshot:
        field = field or self._field.take_snapshot()
        actions, incarnation = self.verdicts.get_shown_actions(), self._state.log.incarnation_counter
        return DispatchSnapshot(field, get_sites(self._state), actions, incarnation)

    def plan_command(self, command: DispatchCommand, operator_name: str) -> CommandPlan:
        if not self._reports.is_current:
            raise NotLeaderError("this cloud node is still copying the other nodes' alarms")
        calendar, now_s = get_calendar(self._state), self._reports.clock.get_time_s()
        repair_range_s = None
        if isinstance(command, CloseAlarms) and command.repaired is not None:
            if command.outcome != "leak":
                raise InputError(f"repaired is given, but outcome is {command.outcome}; expected leak")
            repair_range_s = parse_repair_time(command.repaired, calendar, now_s)
        ids, snapshot, seen, expected = self.parse_ids(command.alarm_ids), self.take_snapshot(), None, []
        if command.expected_revisions is not UNSET:
            seen = self.parse_ids(list(command.expected_revisions))
            expected = [
                ExpectedRevision(id_.text, id_.key, command.expected_revisions[id_.text]) for id_ in seen
            ]
            self._require_revisions(
                expected, calendar
            )  # A colleague's action may also have changed the groups.
        repair_s = repair_range_s[0] if repair_range_s else MAX_TIME_S
        return CommandPlan(
            CommandContext(command, operator_name, calendar, now_s, repair_range_s, tuple(expected)),
            lambda: find_targets(snapshot, command, ids, repair_s, seen),
        )

    def parse_ids(self, texts: list[str]) -> list[NamedAlarm]:
        parsed_ids = list(map(parse_id, texts))
        sensors = find_sensors(self._state, [id_.sensor_id for id_ in parsed_ids])
        return list(map(NamedAlarm, texts, sensors.tolist(), parsed_ids))

    def _require_revisions(self, expected: Sequence[ExpectedRevision], calendar: NightCalendar) -> None:
        table = self.verdicts.get_shown_actions()
        indexes = table.find_latest_indexes(np.array([item.key for item in expected], np.int64))
        for item, index, revision in zip(
            expected, indexes.tolist(), table.list_revisions(indexes), strict=True
        ):
            if revision != item.revision:
                change = (
                    "a restore has undone its actions"
                    if index < 0
                    else describe_action(table.read_action(index), calendar)
                )
                raise InputError(
                    f"alarm {item.alarm_id!r} has changed since it was shown: {change}. "
                    "This command has changed nothing"
                )

    def list_changed_alarms(self, entry_index: int) -> list[str]:
        """Return the IDs of the alarms that the command in this entry has changed."""
        rows, names = get_actions(self._state).rows, self._state.sensor_names
        keys = rows["key"][
            (rows["entry"] == entry_index) & (rows["kind"] < ActionKind.REPAIR_FAILED)
        ].tolist()
        events = (self.records.read_facts(key, has_nights=False).events for key in keys)
        return [
            format_key(names, key, held[0].restore_index if held else 0)
            for key, held in zip(keys, events, strict=True)
        ]

    def read_facts(self, context: CommandContext, key: int) -> AlarmFacts:
        """It takes up to 5 ms for a closure."""
        return self.records.read_facts(key, has_nights=isinstance(context.command, CloseAlarms))

    def build_parts(self, context: CommandContext, facts: dict[int, AlarmFacts]) -> dict[str, object]:
        """Return the parts of the log's next entry. `facts` is by alarm."""
        if any(map(self.verdicts.has_pending_verdict, facts)):
            raise NotLeaderError("the leader is committing a verdict on this alarm's closure")
        # Invariant: no entry lies between this check and the command's own.
        self._require_revisions(context.expected_revisions, context.calendar)
        actions = []
        for previous in get_actions(self._state).read_latest_actions(list(facts)):
            alarm = facts[previous.key]
            try:
                actions.append(build_action(context, previous, alarm, self._state.log.next_index))
            except InputError as error:
                alarm_id = format_key(self._state.sensor_names, previous.key, alarm.events[0].restore_index)
                raise InputError(f"alarm {alarm_id!r} {error}") from error
        if isinstance(context.command, CloseAlarms):
            # Times have whole seconds, and a closure must follow an update of its site in the same second.
            sensors = np.array(list(facts), np.int64) >> SENSOR_SHIFT
            delays_s = get_sites(self._state).find_changed_sensors(sensors, context.now_s).tolist()
            pairs = zip(actions, delays_s, strict=True)
            actions = [action._replace(time_s=action.time_s + delay_s) for action, delay_s in pairs]
        return self.records.build_parts(actions)
