"""What the cloud remembers between rounds. Only its suspects can grow with the number of sensors."""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.model.network import Floats
from maskvote.training.cohort import Indexes

STATE_FORMAT = 1
MAX_RECENT_SENSOR_COUNT, MIN_SUSPECT_CAPACITY = 2048, 8192

# `distrust`, `deviation` and the shares are moving averages. `deviation` is the largest outlier score.
SENSOR_DTYPE = np.dtype(
    [
        ("index", "<u4"),
        ("vote_count", "u1"),
        ("reputation", "<f2"),
        ("distrust", "<f2"),
        ("deviation", "<f2"),
        ("last_trust", "<f2"),
    ]
)
DISTRICT_DTYPE = np.dtype(
    [
        ("shortfall", "<f2"),  # 1 - participation rate, where the fleet's rate is 1
        ("reputation", "<f2"),
        ("report_count", "<f2"),
        ("failed_share", "<f2"),  # of its reports
        ("vote_count", "<f2"),  # revealed votes, over which the remaining fields are averaged
        ("distrust", "<f2"),
        ("outlier_share", "<f2"),
        ("benefit", "<f2"),
        ("drift", "<f2"),
    ]
)
# Of a district's revealed votes in this schedule's labelled rounds, from its sensors with a labelled leak.
LEAK_VOTE_DTYPE = np.dtype([("vote_count", "<f2"), ("distrust", "<f2"), ("drift", "<f2")])
Records = NDArray[np.void]


class LabelledEvidence(msgspec.Struct, frozen=True, array_like=True):
    """The deviating sensors' records and all districts', as they were when the last review began.

    `age_rounds` counts the labelled rounds since then.
    """

    sensors: bytes = b""
    districts: bytes = b""
    age_rounds: int = 1


@dataclass(frozen=True)
class RuleState:
    """`drift` is float32[V]. `sensors` has SENSOR_DTYPE, latest voter first. `districts` has DISTRICT_DTYPE
    and `leak_votes` LEAK_VOTE_DTYPE, both with one row per district."""

    drift: Floats
    sensors: Records
    districts: Records
    leak_votes: Records
    labelled_evidence: LabelledEvidence

    def find_sensors(self, sensor_indexes: Indexes) -> Records:
        """Return a new record for each of the distinct `sensor_indexes`; an unknown one has no votes."""
        records = np.zeros(len(sensor_indexes), SENSOR_DTYPE)
        _, rows, stored_rows = np.intersect1d(sensor_indexes, self.sensors["index"], True, True)
        records[rows] = self.sensors[stored_rows]
        records["index"] = sensor_indexes
        return records


class _StoredState(msgspec.Struct, frozen=True, array_like=True):
    format: int = STATE_FORMAT
    drift: bytes = b""
    sensors: bytes = b""
    districts: bytes = b""
    leak_votes: bytes = b""
    labelled_evidence: LabelledEvidence = LabelledEvidence()


def decode_rule_state(data: bytes, vote_bit_count: int, district_count: int = 0) -> RuleState:
    """Districts that `data` lacks get a blank record."""
    stored = msgspec.msgpack.decode(data, type=_StoredState) if data else _StoredState()
    if stored.format != STATE_FORMAT:
        raise ValueError(f"the rule state has format {stored.format}, expected {STATE_FORMAT}")
    return RuleState(
        np.frombuffer(stored.drift or bytes(2 * vote_bit_count), "<f2").astype(np.float32),
        np.frombuffer(stored.sensors, SENSOR_DTYPE),
        decode_district_records(stored.districts, district_count),
        decode_district_records(stored.leak_votes, district_count, LEAK_VOTE_DTYPE),
        stored.labelled_evidence,
    )


def decode_district_records(
    data: bytes, district_count: int, dtype: np.dtype[np.void] = DISTRICT_DTYPE
) -> Records:
    return np.frombuffer(data.ljust(district_count * dtype.itemsize, b"\0"), dtype)


def encode_rule_state(state: RuleState) -> bytes:
    arrays = (state.drift.astype("<f2"), state.sensors, state.districts, state.leak_votes)
    drift, sensors, districts, leak_votes = (array.tobytes() for array in arrays)
    stored = _StoredState(STATE_FORMAT, drift, sensors, districts, leak_votes, state.labelled_evidence)
    return msgspec.msgpack.encode(stored)


def add_observations(
    records: Records, count_field: str, counts: NDArray[np.number], window: int, **sums: NDArray[np.number]
) -> None:
    """Update, in place, the moving averages that `sums` names, with the sums of `counts` [n] new values."""
    totals = records[count_field].astype(np.float32) + counts
    for name, values in sums.items():
        records[name] += (values - counts * records[name]) / np.maximum(totals, 1)
    records[count_field] = np.minimum(totals, window)


def merge_sensors(
    previous: Records, is_suspect: NDArray[np.bool_], latest: Records, attacker_count: int
) -> Records:
    """Put `latest` in front of `previous`, and drop the oldest records, those marked `is_suspect` last.

    There is room for at least `attacker_count` of those.
    """
    is_other = ~np.isin(previous["index"], latest["index"])
    records = np.concatenate([latest, previous[is_other]])
    start = max(MAX_RECENT_SENSOR_COUNT, len(latest))
    suspects = records[start:][is_suspect[is_other][start - len(latest) :]]
    return np.concatenate([records[:start], suspects[: max(MIN_SUSPECT_CAPACITY, attacker_count)]])
