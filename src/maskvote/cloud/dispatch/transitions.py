"""The effect of a dispatcher's command on one alarm's record."""

from datetime import datetime
from typing import NamedTuple

from msgspec.structs import replace

from maskvote.cloud.dispatch.actions import Action, ActionKind, Closure, Status
from maskvote.cloud.dispatch.alarm_keys import SILENCE_BIT
from maskvote.cloud.dispatch.closures import plan_labels
from maskvote.cloud.dispatch.facts import AlarmFacts
from maskvote.cloud.state.commands import AssignAlarms, CloseAlarms, DispatchCommand, ReopenAlarms
from maskvote.errors import InputError
from maskvote.field.night_calendar import NightCalendar
from maskvote.time_format import format_time


class ExpectedRevision(NamedTuple):
    alarm_id: str
    key: int
    revision: int


class CommandContext(NamedTuple):
    command: DispatchCommand
    operator_name: str
    calendar: NightCalendar
    now_s: int
    repair_range_s: tuple[int, int] | None
    expected_revisions: tuple[ExpectedRevision, ...] = ()


def build_action(context: CommandContext, previous: Action, facts: AlarmFacts, entry: int) -> Action:
    """Raise InputError, whose message continues the alarm's ID, if the command does not apply to it."""
    command, held = context.command, previous.details
    details = replace(
        held,
        operator=context.operator_name,
        work_order=held.work_order if command.work_order is None else command.work_order,
        comment=held.comment if command.comment is None else command.comment,
    )
    step = max(previous.step, facts.events[-1].step)
    action = previous._replace(entry=entry, time_s=context.now_s, step=step, details=details)
    if isinstance(command, CloseAlarms):
        return _close_alarm(context, command, action, facts)
    if isinstance(command, ReopenAlarms):
        if not details.closures:
            raise InputError("is not closed")
        status = Status.ASSIGNED if details.assignee else Status.ACKNOWLEDGED
        return _undo_closure(action)._replace(kind=ActionKind.REOPENED, status=status)
    if previous.status is Status.CLOSED:
        raise InputError("is closed; `maskvote alarms reopen` undoes that")
    if isinstance(command, AssignAlarms):
        details = replace(details, assignee=command.assignee)
        return action._replace(kind=ActionKind.ASSIGNED, status=Status.ASSIGNED, details=details)
    status = Status.ASSIGNED if previous.status is Status.ASSIGNED else Status.ACKNOWLEDGED
    return action._replace(kind=ActionKind.ACKNOWLEDGED, status=status)


def describe_action(action: Action, calendar: NightCalendar) -> str:
    """Return what was done, by whom and when, in the cluster's time zone."""
    details, text = action.details, action.kind.name.lower().replace("_", " ")
    if action.kind is ActionKind.CLOSED:
        text += f" as {details.outcome}"
    elif action.kind is ActionKind.ASSIGNED:
        text += f" to {details.assignee!r}"
    if action.kind < ActionKind.REPAIR_FAILED:
        text += f" by {details.operator}"
    return f"{text} at {datetime.fromtimestamp(action.time_s, calendar.zone):%Y-%m-%d %H:%M %Z}"


def _undo_closure(action: Action) -> Action:
    *earlier, closure = action.details.closures
    details = replace(
        action.details,
        outcome=None,
        repair_range_s=None,
        labels=(),
        min_label_s=closure.min_label_s,
        closures=tuple(earlier),
    )
    return action._replace(is_urgent=closure.is_urgent, awaits_verdict=False, details=details)


def _close_alarm(context: CommandContext, command: CloseAlarms, action: Action, facts: AlarmFacts) -> Action:
    if action.key & SILENCE_BIT and command.outcome != "unknown":
        raise InputError(
            f"is a silence, which has no clips to label {command.outcome}; use the outcome unknown"
        )
    repair_range_s = context.repair_range_s
    if action.status is Status.CLOSED and action.details.closures:
        if command.outcome == "leak":  # A correction keeps what it omits, as it does with the texts.
            repair_range_s = repair_range_s or action.details.repair_range_s
        action = _undo_closure(action)
    min_label_s = action.details.min_label_s
    earliest_s = max(facts.start_s, min_label_s)
    if context.repair_range_s is not None and context.repair_range_s[1] <= earliest_s:
        advice = "; if its earlier visit was entered wrongly, `maskvote alarms reopen` undoes that closure"
        raise InputError(
            f"has lasted since {format_time(earliest_s)}, but repaired = {command.repaired!r} is not later"
            + advice * (min_label_s > facts.start_s)
        )
    closures = (*action.details.closures, Closure(action.entry, min_label_s, action.is_urgent))
    details = replace(
        action.details, outcome=command.outcome, repair_range_s=repair_range_s, closures=closures
    )
    return action._replace(
        kind=ActionKind.CLOSED,
        status=Status.CLOSED,
        is_urgent=False,
        # The nights after the repair belong to the next alarm if that began before it.
        awaits_verdict=repair_range_s is not None and repair_range_s[1] <= facts.next_start_s,
        details=replace(details, labels=plan_labels(details, facts, context.calendar, context.now_s)),
    )
