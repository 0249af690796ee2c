"""The log's parts for labels and the alarm policy.

Witnesses store only an entry's header, so these rows cost the gateways nothing, and get the log's
replication, repair and backup. Each entry names every part, so a table has few chunks (journal/field.md).
"""

from dataclasses import dataclass
from itertools import count, takewhile

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.part_chunks import JoinedChunks
from maskvote.field.night_calendar import DEFAULT_TIME_ZONE, NightCalendar, load_calendar, parse_time_zone
from maskvote.field.nights import DEFAULT_RULE, AlarmRule
from maskvote.field.operating_point import DEFAULT_FALSE_ALARMS_PER_1000
from maskvote.protocol.field_messages import LABEL_ROW, Rows

POLICY_PART = "alarm_policy"
SMALL_SAMPLE_NOTE = "sensors have reported too few nights to derive the threshold from the setting"
# New rows absorb the chunks before them, except a sealed one or one that is this much larger.
CHUNK_GROWTH_FACTOR = 8
SEALED_CHUNK_SIZE_BYTES = 8 * 2**20


class TrustedScores(msgspec.Struct, frozen=True):
    """The score bins of the trusted clips under one release, one byte each.

    Invariant: they are computed once per release, so no later change of the trusted clips moves its rule.
    """

    release_number: int
    leak_bins: bytes
    no_leak_bins: bytes


class AlarmPolicy(msgspec.Struct, frozen=True):
    """The operator's settings, and the rule that the cloud has derived from it for `release_number`.

    `offsets` shift the rule, in bins by district index. The stored policy of an earlier format has neither.
    `rollout_age` is (the first release without a rule, seconds since its deployment), for a node that learns
    of it late.
    """

    false_alarms_per_1000: float = DEFAULT_FALSE_ALARMS_PER_1000
    rule: AlarmRule = DEFAULT_RULE
    estimated_per_1000: float | None = None
    note: str = SMALL_SAMPLE_NOTE
    offsets: dict[int, int] = {}
    release_number: int | None = None
    time_zone: str = DEFAULT_TIME_ZONE
    rollout_age: tuple[int, float] | None = None
    trusted_scores: TrustedScores | None = None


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

        def join_chunks() -> tuple[JoinedChunks, Rows]:
            previous = state.get_outdated_value(self.name)
            joined = JoinedChunks(list(map(state.log.get_part, parts)), previous and previous[0])
            return joined, joined.data.view(self.row_type)

        return state.compute_cached(self.name, parts, join_chunks)[1]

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


LABELS = ChunkedTable("labels1", LABEL_ROW)


def get_alarm_policy(state: ClusterState) -> AlarmPolicy:
    return state.read_part(POLICY_PART, AlarmPolicy) if state.log.has_part(POLICY_PART) else AlarmPolicy()


def get_calendar(state: ClusterState) -> NightCalendar:
    return load_calendar(get_alarm_policy(state).time_zone)


def get_alarm_districts(state: ClusterState) -> NDArray[np.int64]:
    """Return each sensor's district, or -1 from the commit of its revocation on, even if rounds wait."""

    def select_districts() -> NDArray[np.int64]:
        return np.where(
            state.next_fleet.get_revoked()[: state.fleet.sensor_count], -1, state.sensor_districts
        )

    return state.compute_cached("alarm_districts", ["fleet", "next_fleet"], select_districts)


def configure_alarms(
    state: ClusterState, false_alarms_per_1000: float | None, time_zone: str | None
) -> dict[str, object]:
    """Return the changed parts. The rule follows with the next derivation."""
    policy = get_alarm_policy(state)
    if false_alarms_per_1000 not in (None, policy.false_alarms_per_1000):
        policy = replace(policy, false_alarms_per_1000=false_alarms_per_1000, estimated_per_1000=None)
    if time_zone is not None:
        policy = replace(policy, time_zone=parse_time_zone(time_zone))
    return {} if policy == get_alarm_policy(state) else {POLICY_PART: policy}
