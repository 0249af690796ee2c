"""Labels and alarms: none that was acknowledged is lost, and each sensor ends in agreement with the log."""

from typing import Any

import numpy as np

from maskvote.cloud.field.tables import ALARMS
from maskvote.cloud.state import commands
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, AlarmState, LabelValue
from maskvote.protocol.log_messages import Entry
from maskvote.protocol.releases import Release
from maskvote.sensor.agent import SensorAgent
from maskvote.simulation.deterministic.checker import require
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.machine import START_TIME_S, Machine
from maskvote.simulation.deterministic.operator_client import OperatorClient

# Each label covers more than the largest clock step, by which a sensor may rightly shift it.
LABEL_TIMES_S = int(START_TIME_S) + 10 * NIGHT_LENGTH_S * np.arange(-4, 0)
LABEL_MARGIN_S = 3 * NIGHT_LENGTH_S
NIGHT_TIMES_S = int(START_TIME_S) + NIGHT_LENGTH_S * np.arange(-3, 1)
MAX_IMPORT_COUNT, MAX_NIGHT_CHANGE_COUNT = 2, 4


class FieldActivity:
    """It uses the first two sensors, which no command revokes or moves."""

    def __init__(self, cluster: SimulatedCluster, operator: OperatorClient) -> None:
        self._cluster, self._log, self._random, self._operator = (
            cluster,
            cluster.log,
            cluster.random,
            operator,
        )
        self._sensors = cluster.sensors[:2]
        self._leaking_sensors: set[str] = set()
        cluster.event_sinks.append(self._check_event)

    def schedule_actions(self, duration_s: float) -> None:
        random = self._random
        imports = [self._import_labels] * random.randint(0, MAX_IMPORT_COUNT)
        for action in imports + [self._toggle_leak] * random.randint(0, MAX_NIGHT_CHANGE_COUNT):
            self._cluster.scheduler.call_later(random.uniform(0, duration_s), action)

    def _import_labels(self) -> None:
        first_s, last_s = sorted(self._random.choices(LABEL_TIMES_S.tolist(), k=2))
        ranges = commands.LabelRanges(
            [first_s - LABEL_MARGIN_S], [last_s + LABEL_MARGIN_S], [self._random.choice(list(LabelValue))]
        )
        self._operator.submit_command(
            commands.ImportLabels([self._random.choice(self._sensors).name], ranges)
        )

    def _toggle_leak(self) -> None:
        sensor = self._random.choice(self._sensors)
        self._leaking_sensors ^= {sensor.name}
        self._score_nights(sensor)

    def _score_nights(self, sensor: Machine[SensorAgent]) -> None:
        """Unlike a real sensor it also scores before its first release, so that every schedule has alarms."""
        if (agent := sensor.node) is not None and sensor.is_running:
            release = agent.release or Release(0, agent.version.publication)
            score = release.publication.threshold + (3 if sensor.name in self._leaking_sensors else -3)
            zeros = np.zeros(len(NIGHT_TIMES_S), np.uint8)
            agent.field.record_scores(
                release, NIGHT_TIMES_S, np.full(len(zeros), score, np.float32), zeros > 0, zeros
            )

    def _list_alarms(self, entry: Entry, sensor_index: int) -> list[tuple[int, int]]:
        """Return the sensor's (sequence, state) pairs as of `entry`, oldest first."""
        chunks = [
            self._log.parts[value]
            for name, value in sorted(entry.part_hashes.items())
            if name.startswith(ALARMS.name)
        ]
        rows = np.frombuffer(b"".join(chunks), ALARMS.row_type)
        return list(rows[rows["sensor"] == sensor_index][["sequence", "state"]].tolist())

    def _check_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        """A sensor that lost its disk may reuse a sequence number, and then sends its state again."""
        if kind == "alarm_acknowledged" and name not in self._cluster.checker.restore_counts:
            alarm, sensor_index = (fields["sequence"], fields["state"]), self._cluster.sensor_indexes[name]
            require(
                any(alarm in self._list_alarms(entry, sensor_index) for entry in self._log.entries.values()),
                lambda: f"alarms: {alarm} of {name} was acknowledged before the log had it",
            )

    def find_blocker(self) -> str | None:
        sent = {pending.request.command_id: pending.request.command for pending in self._operator.history}
        audit_trail = [
            self._log.records[index].command for index in self._log.list_chain(self._log.last.index)
        ]
        applied = [sent.get(record.command_id) for record in audit_trail if record is not None]
        for index, sensor in enumerate(self._sensors):
            assert sensor.node is not None
            expected = np.zeros(len(LABEL_TIMES_S), np.uint8)
            for command in applied:
                if isinstance(command, commands.ImportLabels) and command.sensors == [sensor.name]:
                    first, stop = np.searchsorted(
                        LABEL_TIMES_S, [*command.ranges.starts_s, *command.ranges.ends_s]
                    )
                    expected[first:stop] = command.ranges.values[0]
            if ((actual := sensor.node.field.get_label_values(LABEL_TIMES_S)) != expected).any():
                return f"{sensor.name} has the labels {actual}, expected {expected}"
            self._score_nights(sensor)
            has_lost_state = self._log.restore_hashes or sensor.name in self._cluster.checker.restore_counts
            if has_lost_state and sensor.node.release is None:  # It sends no regular status yet.
                continue
            logged = [(0, AlarmState.CLEAR), *self._list_alarms(self._log.last, index)][-1]
            if logged[1] != (state := sensor.node.field.alarm_state):
                return f"{sensor.name} has the alarm state {state.name}, but the log has {logged}"
        return None
