"""The operator's ranked list of sensors and districts that the filter distrusts."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.history import (
    FIXED_PROBE_COUNT,
    REPUTATION_PROBE,
    SCORE_UNIT,
    History,
    decode_history,
)
from maskvote.aggregation.round_state import LearningState

MIN_SCORED_COUNT = 4
SENSOR_DISTRUST_LIMIT, DISTRICT_DISTRUST_LIMIT = 0.7, 0.5
# In standard deviations, on a fitted probe. Low reputation or drift without the first justifies no visit:
# honest sensors with hard clips have them too. The second lists a sensor that has only just begun to attack.
MIN_DEVIATION, SUFFICIENT_DEVIATION = 2.0, 8.0
SUSPECT_SHARE_LIMIT, MIN_SUSPECT_COUNT = 0.2, 3


class SensorSuspect(msgspec.Struct, frozen=True):
    """`distrust` is the share of weight that the filter removed from the sensor's recent votes, and
    `deviation` its largest averaged score, in standard deviations of the fleet."""

    sensor_index: int
    district: int
    distrust: float
    deviation: float
    scored_count: int
    evidence: str


class DistrictSuspect(msgspec.Struct, frozen=True):
    """`distrust` is the share of the district's recent reports that failed the audit or were removed."""

    district: int
    distrust: float
    suspect_count: int
    sensor_count: int
    evidence: str


class Suspects(msgspec.Struct, frozen=True):
    """Both lists are ordered from most to least suspected; `sensor_suspect_count` ignores `sensor_limit`."""

    sensors: list[SensorSuspect]
    districts: list[DistrictSuspect]
    sensor_suspect_count: int


def _summarize_history(history: History) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return (distrust, deviation) of each row; distrust is 0 until a row has enough scored votes."""
    distrust = history["distrust"] / 255 * (history["scored_count"] >= MIN_SCORED_COUNT)
    return distrust, SCORE_UNIT * np.abs(history["scores"][:, FIXED_PROBE_COUNT:].astype(np.float64)).max(
        axis=1
    )


def _list_districts(
    history: History, suspect_counts: NDArray[np.int64], sensor_counts: NDArray[np.int64]
) -> list[DistrictSuspect]:
    distrust, deviations = _summarize_history(history)
    shares = suspect_counts / np.maximum(sensor_counts, 1)
    has_deviating_reports = distrust >= DISTRICT_DISTRUST_LIMIT
    has_many_suspects = (shares >= SUSPECT_SHARE_LIMIT) & (suspect_counts >= MIN_SUSPECT_COUNT)
    listed = np.flatnonzero(has_deviating_reports | has_many_suspects)
    suspects = []
    for district in listed[np.argsort(-np.maximum(distrust, shares)[listed], kind="stable")].tolist():
        suspect_count, sensor_count = int(suspect_counts[district]), int(sensor_counts[district])
        evidence = f"{suspect_count} of {sensor_count} sensors are suspects"
        if has_deviating_reports[district]:
            evidence += (
                f"; {distrust[district]:.0%} of its gateway's recent reports failed the audit or were removed"
                f" (deviation from other districts: {deviations[district]:.1f} standard deviations)"
            )
        suspects.append(
            DistrictSuspect(
                district, round(float(distrust[district]), 3), suspect_count, sensor_count, evidence
            )
        )
    return suspects


def list_suspects(
    state: LearningState, sensor_districts: NDArray[np.int64], sensor_limit: int | None = None
) -> Suspects:
    """Rank the suspects; `sensor_districts` int[N] is -1 for a revoked sensor, which is not listed."""
    history = decode_history(state.sensor_history)[: len(sensor_districts)]
    sensor_districts = sensor_districts[: len(history)]
    distrust, deviations = _summarize_history(history)
    is_enrolled = sensor_districts >= 0
    is_outlier = (deviations >= SUFFICIENT_DEVIATION) & (history["scored_count"] >= MIN_SCORED_COUNT)
    is_distrusted = (distrust >= SENSOR_DISTRUST_LIMIT) & (deviations >= MIN_DEVIATION)
    listed = np.flatnonzero(is_enrolled & (is_outlier | is_distrusted))
    listed = listed[np.lexsort((-deviations[listed], -distrust[listed]))]
    sensors = [
        SensorSuspect(
            index,
            int(sensor_districts[index]),
            round(float(distrust[index]), 3),
            round(float(deviations[index]), 1),
            int(history["scored_count"][index]),
            f"the filter removed {distrust[index]:.0%} of the weight of its recent votes, which deviate from "
            f"the fleet by {deviations[index]:.1f} standard deviations; its reputation is "
            f"{SCORE_UNIT * history['scores'][index, REPUTATION_PROBE]:+.1f}",
        )
        for index in listed[:sensor_limit].tolist()
    ]
    district_history = decode_history(state.district_history)
    district_count = len(district_history)
    suspect_counts, sensor_counts = (
        np.bincount(sensor_districts[rows], minlength=district_count)[:district_count]
        for rows in (listed, is_enrolled)
    )
    return Suspects(sensors, _list_districts(district_history, suspect_counts, sensor_counts), len(listed))
