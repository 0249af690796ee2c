"""The log's parts for labels, alarms and the alarm policy.

Witnesses store only an entry's header, so these rows cost the gateways nothing, and get the log's
replication, repair and backup. Each entry names every part, so a table has few chunks (journal/field.md).
"""

from dataclasses import dataclass
from itertools import count, takewhile

import msgspec
import numpy as np

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.field.nights import DEFAULT_RULE, DEFERRING_RULE
from maskvote.field.operating_point import DEFAULT_FALSE_ALARMS_PER_1000, can_resolve_rate
from maskvote.protocol.field_backhaul import ALARM_ROW
from maskvote.protocol.field_messages import LABEL_ROW, AlarmRule, Rows
from maskvote.release.computation import RELEASE_INTERVAL

POLICY_PART = "alarm_policy"
ROLLOUT_NOTE = "new alarms wait until most sensors have reported their scores with this release"
SMALL_SAMPLE_NOTE = "sensors have reported too few nights to derive the threshold from the setting"
# New rows absorb the chunks before them, except a sealed one or one that is this much larger.
CHUNK_GROWTH_FACTOR = 8
SEALED_CHUNK_SIZE_BYTES = 8 * 2**20


class AlarmPolicy(msgspec.Struct, frozen=True):
    """The operator's setting, and the rule that the cloud has derived from it for `release_number`.

    `offsets` shift the rule, in bins by district index. The stored policy of an earlier format has neither.
    The latest release that has deferred new alarms is `rollout_release_number`. It was committed at
    `rollout_start_s` on the median clock.
    """

    false_alarms_per_1000: float = DEFAULT_FALSE_ALARMS_PER_1000
    rule: AlarmRule = DEFAULT_RULE
    estimated_per_1000: float | None = None
    note: str = SMALL_SAMPLE_NOTE
    offsets: dict[int, int] = {}
    release_number: int | None = None
    rollout_release_number: int | None = None
    rollout_start_s: int = 0


@dataclass(frozen=True)
class ChunkedTable:
    """Rows in the parts NAME_0, NAME_1, ..., by entry and then by sensor. `name` ends in the format
    number."""

    name: str
    row_type: np.dtype[np.void]

    def list_parts(self, state: ClusterState) -> list[str]:
        return list(takewhile(state.log.has_part, (f"{self.name}_{index}" for index in count())))

    def read_rows(self, state: ClusterState) -> Rows:
        parts = self.list_parts(state)
        return state.compute_cached(
            self.name, parts, lambda: np.frombuffer(b"".join(map(state.log.get_part, parts)), self.row_type)
        )

    def append_rows(self, state: ClusterState, rows: Rows, kept: Rows | None = None) -> dict[str, object]:
        """Return the parts with which the next entry adds `rows`. `kept` replaces all earlier rows."""
        rows = rows.take(np.argsort(rows["sensor"], kind="stable"))  # Indexing copies field by field.
        rows["entry"] = state.log.next_index
        names, data = [name for name in self.list_parts(state) if state.log.get_part(name)], rows.tobytes()
        index = len(names)
        if kept is not None:
            index, data = 0, kept.tobytes() + data
        while index and len(chunk := state.log.get_part(names[index - 1])) < min(
            CHUNK_GROWTH_FACTOR * len(data), SEALED_CHUNK_SIZE_BYTES
        ):
            index, data = index - 1, chunk + data
        return {**dict.fromkeys(names[index:], b""), f"{self.name}_{index}": data}


LABELS, ALARMS = ChunkedTable("labels1", LABEL_ROW), ChunkedTable("alarms1", ALARM_ROW)


def get_alarm_policy(state: ClusterState) -> AlarmPolicy:
    return state.read_part(POLICY_PART, AlarmPolicy) if state.log.has_part(POLICY_PART) else AlarmPolicy()


def get_served_policy(state: ClusterState) -> AlarmPolicy:
    """With the rule of another release, a large fleet could raise thousands of false alarms at once."""
    policy, release = get_alarm_policy(state), state.release
    if release is None or release.number == policy.release_number:
        return policy
    # The interim releases of a long schedule may follow each other faster than the fleet reports.
    is_interim = release.publication.step in range(
        RELEASE_INTERVAL, state.parameters.settings.round_count, RELEASE_INTERVAL
    )
    if is_interim or not can_resolve_rate(state.fleet.sensor_count, policy.false_alarms_per_1000):
        return policy
    return AlarmPolicy(policy.false_alarms_per_1000, DEFERRING_RULE, note=ROLLOUT_NOTE)


def set_false_alarm_rate(state: ClusterState, false_alarms_per_1000: float | None) -> dict[str, object]:
    """Return the changed parts. The rule follows with the next derivation."""
    policy = get_alarm_policy(state)
    if false_alarms_per_1000 in (None, policy.false_alarms_per_1000):
        return {}
    return {
        POLICY_PART: msgspec.structs.replace(
            policy, false_alarms_per_1000=false_alarms_per_1000, estimated_per_1000=None
        )
    }


def get_latest_alarms(state: ClusterState) -> Rows:
    """Return each sensor's latest event, by sensor index; all zeros if it has none."""

    def select_rows() -> Rows:
        rows, sensor_count = ALARMS.read_rows(state), state.next_fleet.sensor_count
        positions, latest = np.full(sensor_count, -1), np.zeros(sensor_count, ALARM_ROW)
        np.maximum.at(positions, rows["sensor"], np.arange(len(rows)))
        latest[positions >= 0] = rows[positions[positions >= 0]]
        return latest

    return state.compute_cached("latest_alarms", ["next_fleet", *ALARMS.list_parts(state)], select_rows)
