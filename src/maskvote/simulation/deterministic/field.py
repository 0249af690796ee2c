"""Labels and alarms: a continuing leak raises its alarm, and each sensor ends with the log's labels."""

import numpy as np

from maskvote.cloud.state import commands
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, LabelValue
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.machine import START_TIME_S
from maskvote.simulation.deterministic.operator_client import OperatorClient
from maskvote.simulation.deterministic.report_checks import ReportChecker, has_batch

LABEL_TIMES_S = int(START_TIME_S) + 10 * NIGHT_LENGTH_S * np.arange(-7, -3)
LABEL_MARGIN_S = 600
MAX_IMPORT_COUNT, MAX_LEAK_CHANGE_COUNT, NIGHTS_PER_CHANGE = 2, 4, 4
# A schedule lasts seconds, so its nights are imported. The last one precedes even a wrong clock's time.
FIRST_NIGHT_S = int(START_TIME_S) - (NIGHTS_PER_CHANGE * (MAX_LEAK_CHANGE_COUNT + 1) + 2) * NIGHT_LENGTH_S
QUIET_BIN, LEAK_BIN = 104, 152


class FieldActivity:
    """It uses the first two sensors, which no command revokes or moves."""

    def __init__(self, cluster: SimulatedCluster, operator: OperatorClient) -> None:
        self._cluster, self._random, self._operator = cluster, cluster.random, operator
        self._sensors, self._report_checker = cluster.sensors[:2], ReportChecker(cluster)
        labelled = [_create_batch(BatchSource.IMPORT, time_s, QUIET_BIN) for time_s in LABEL_TIMES_S.tolist()]
        self._batches = [list(labelled) for _ in self._sensors]  # of the clips on each recorder
        self._is_healed = False
        cluster.event_sinks.append(lambda name, kind, _: self._handle_event(name, kind))

    def schedule_actions(self, duration_s: float) -> None:
        random = self._random
        imports = [self._import_labels] * random.randint(0, MAX_IMPORT_COUNT)
        for action in imports + [self._toggle_leak] * random.randint(0, MAX_LEAK_CHANGE_COUNT):
            self._cluster.scheduler.call_later(random.uniform(0, duration_s), action)

    def start_leaks(self) -> None:
        for index in range(len(self._sensors)):
            self._record_nights(index, True)

    def find_blocker(self) -> str | None:
        """Its first call continues each sensor's latest nights."""
        for index in range(len(self._sensors)):
            if not self._is_healed:
                self._record_nights(index, self._is_leaking(index))
            self._add_missing_batches(index)
        self._is_healed = True
        checks = (self._find_wrong_alarm, self._find_wrong_labels)
        blockers = (check(index) for check in checks for index in range(len(self._sensors)))
        return self._report_checker.find_blocker() or next(filter(None, blockers), None)

    def _handle_event(self, name: str, kind: str) -> None:
        for index, sensor in enumerate(self._sensors) if kind == "booted" else ():
            if sensor.name == name:
                self._add_missing_batches(index)

    def _import_labels(self) -> None:
        first_s, last_s = sorted(self._random.choices(LABEL_TIMES_S.tolist(), k=2))
        ranges = commands.LabelRanges(
            [first_s - LABEL_MARGIN_S], [last_s + LABEL_MARGIN_S], [self._random.choice(list(LabelValue))]
        )
        self._operator.submit_command(
            commands.ImportLabels([self._random.choice(self._sensors).name], ranges)
        )

    def _is_leaking(self, index: int) -> bool:
        return self._batches[index][-1].score_bin == LEAK_BIN

    def _toggle_leak(self) -> None:
        index = self._random.randrange(len(self._sensors))
        self._record_nights(index, not self._is_leaking(index))
        self._add_missing_batches(index)

    def _record_nights(self, index: int, is_leak: bool) -> None:
        batches = self._batches[index]
        for _ in range(NIGHTS_PER_CHANGE):
            time_s = FIRST_NIGHT_S + (len(batches) - len(LABEL_TIMES_S)) * NIGHT_LENGTH_S
            batches.append(
                _create_batch(BatchSource.IMPORT_WITH_ALARMS, time_s, LEAK_BIN if is_leak else QUIET_BIN)
            )

    def _add_missing_batches(self, index: int) -> None:
        """As a real sensor does, one with an old or empty disk finds its clips again."""
        sensor = self._sensors[index]
        if (agent := sensor.node) is not None and sensor.is_running:
            for batch in self._batches[index][agent.journal.next_number :]:
                agent.journal.add_batch(batch, 0 if agent.release is None else agent.release.number)

    def _find_wrong_alarm(self, index: int) -> str | None:
        expected = "LEAK" if self._is_leaking(index) else "CLEAR"
        for cloud in self._cluster.clouds:
            assert cloud.node is not None
            events = cloud.node.field.monitor.read_events(index)
            states = ["CLEAR", *(event.state.name for event in events if not event.is_silence)]
            if states[-1] != expected:
                return (
                    f"P12: {cloud.name} has the alarm states {states} of sensor {index}, expected {expected}"
                )
        return None

    def _find_wrong_labels(self, index: int) -> str | None:
        sensor, log, expected = (
            self._sensors[index],
            self._cluster.log,
            np.zeros(len(LABEL_TIMES_S), np.uint8),
        )
        sent = {pending.request.command_id: pending.request.command for pending in self._operator.history}
        audit_trail = [log.records[entry].command for entry in log.list_chain(log.last.index)]
        for command in (sent.get(record.command_id) for record in audit_trail if record is not None):
            if isinstance(command, commands.ImportLabels) and command.sensors == [sensor.name]:
                first, stop = np.searchsorted(
                    LABEL_TIMES_S, [*command.ranges.starts_s, *command.ranges.ends_s]
                )
                expected[first:stop] = command.ranges.values[0]
        assert sensor.node is not None
        actual = [int(sensor.node.journal.get_label(number)) for number in range(len(expected))]
        for number in range(len(expected)):  # ReportChecker decides whether a batch may be missing.
            if not has_batch(self._cluster.clouds[0], (index, sensor.node.journal.journal_id.hex(), number)):
                expected[number] = actual[number]
        return (
            None
            if actual == expected.tolist()
            else f"{sensor.name} has the labels {actual}, expected {expected}"
        )


def _create_batch(source: BatchSource, time_s: int, score_bin: int) -> Batch:
    return Batch(
        source, UNKNOWN_STAMP, UNKNOWN_STAMP, 1, time_s, time_s, score_bin, int(score_bin == LEAK_BIN)
    )
