"""A dispatcher's random commands. Each one in the log has one action, and no other command has any (P8)."""

import math

from maskvote.cloud.dispatch.actions import Action, ActionKind, get_actions
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, SILENCE_BIT, format_group_id, format_key
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.node import CloudNode
from maskvote.cloud.state import commands
from maskvote.field.labels import resolve_labels
from maskvote.simulation.deterministic.checker import require
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.field import LABEL_MARGIN_S, LABEL_TIMES_S
from maskvote.simulation.deterministic.operator_client import OperatorClient

COMMAND_COUNT, ABANDONED_SHARE, REPEATED_SHARE = 12, 0.25, 0.25
COMMAND_WEIGHTS = (1, 1, 2, 2)  # acknowledge, assign, close, reopen
OUTCOMES: tuple[commands.Outcome, ...] = ("leak", "no_leak", "unknown")
ACTION_KINDS = {
    commands.AcknowledgeAlarms: ActionKind.ACKNOWLEDGED,
    commands.AssignAlarms: ActionKind.ASSIGNED,
    commands.CloseAlarms: ActionKind.CLOSED,
    commands.ReopenAlarms: ActionKind.REOPENED,
}


class DispatchActivity:
    """A command's `comment` is unique, and so identifies its action."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster, self._random, self.operator = cluster, cluster.random, OperatorClient(cluster)

    def schedule_actions(self, duration_s: float) -> None:
        for _ in range(COMMAND_COUNT):
            self._cluster.scheduler.call_later(self._random.uniform(0, duration_s), self._submit_command)

    def find_blocker(self) -> str | None:
        log = self._cluster.log
        sent = {pending.request.command_id: pending.request.command for pending in self.operator.history}
        records = ((entry, log.records[entry].command) for entry in log.list_chain(log.last.index))
        applied = sorted((entry, record.command_id) for entry, record in records if record is not None)
        expected = [
            (entry, ACTION_KINDS[type(command)], command.comment)
            for entry, command_id in applied
            if isinstance(command := sent.get(command_id), commands.DispatchCommand)
        ]
        for cloud in self._cluster.clouds:
            assert cloud.node is not None
            table = get_actions(cloud.node.state)
            actions = list(map(table.read_action, range(len(table.rows))))
            actual = [
                (a.entry, a.kind, a.details.comment) for a in actions if a.kind in ACTION_KINDS.values()
            ]
            if actual != expected:
                return f"P8: {cloud.name} has the actions {actual}, expected {expected}"
            _check_closure_labels(cloud.node, actions)
        return None

    def _submit_command(self) -> None:
        random, operator = self._random, self.operator
        if operator.history and random.random() < REPEATED_SHARE:
            operator.repeat_command(random.choice(operator.history))
        elif alarm_ids := self._list_alarm_ids():
            ids, comment, outcome = (
                [random.choice(alarm_ids)],
                str(len(operator.history)),
                random.choice(OUTCOMES),
            )
            repaired = random.choice((None, "now")) if outcome == "leak" else None
            closure = commands.CloseAlarms(alarm_ids=ids, comment=comment, outcome=outcome, repaired=repaired)
            candidates: list[commands.Command] = [
                commands.AcknowledgeAlarms(alarm_ids=ids, comment=comment),
                commands.AssignAlarms(alarm_ids=ids, comment=comment, assignee="crew"),
                closure,
                commands.ReopenAlarms(alarm_ids=ids, comment=comment),
            ]
            max_attempt_count = 1 if random.random() < ABANDONED_SHARE else math.inf
            (command,) = random.choices(candidates, COMMAND_WEIGHTS)
            operator.submit_command(command, max_attempt_count=max_attempt_count)

    def _list_alarm_ids(self) -> list[str]:
        """Return the alarms and groups that a random cloud node shows. No sensor has a neighbor."""
        cloud = self._random.choice(self._cluster.clouds)
        if (node := cloud.node) is None or not cloud.is_running or not node.reports.is_synchronized:
            return []
        spans = node.dispatch.take_snapshot().spans
        return [
            format_id(node.state.sensor_names, key, restore_index)
            for key, restore_index in zip(spans.keys.tolist(), spans.restore_indexes.tolist(), strict=True)
            for format_id in (format_key, format_group_id)
            if not key & SILENCE_BIT
        ]


def _check_closure_labels(node: CloudNode, actions: list[Action]) -> None:
    """After the imported ranges, exactly those sensors have labels whose closures were not all undone."""
    closures = {action.key: action.details.closures for action in actions}
    expected = {
        action.key >> SENSOR_SHIFT
        for action in actions
        if action.details.labels and action.details.closures[-1] in closures[action.key]
    }
    labels = resolve_labels(LABELS.read_rows(node.state))
    actual = set(labels["sensor"][labels["end_s"] > LABEL_TIMES_S[-1] + LABEL_MARGIN_S].tolist())
    require(actual == expected, lambda: f"the sensors {actual} have a closure's labels, expected {expected}")
