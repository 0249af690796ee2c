"""The evidence against sensors and districts, and the operator's ranked lists. It changes no weight.

All evidence comes from votes that the cloud scored itself.

A sensor's deviation is the mean of its votes' largest scores. It is listed if that exceeds 12, or 8 in a
listed district, with a margin for few votes. A vote that a hard shared clip explains does not count.
"""

from dataclasses import replace

import msgspec
import numpy as np
from msgspec.structs import replace as replace_fields
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probes import Assessment
from maskvote.aggregation.rule_state import (
    SENSOR_DTYPE,
    LabelledEvidence,
    Records,
    RuleState,
    add_observations,
    decode_district_records,
    merge_sensors,
)
from maskvote.model.network import Floats
from maskvote.training.cohort import LEAK_STRATUM, STRATUM_COUNT, Indexes

ROUND_WINDOW = 20  # of a sensor's votes and a gateway's reports
UNCOVERED_EVIDENCE = (
    "its sensors keep voting for a change that the trusted clips can neither confirm nor refute; "
    "add clips from this district with `maskvote trusted add`"
)
DISPUTED_LEAK_EVIDENCE = (
    "its sensors with a labelled leak kept voting for a change that the trusted clips do not confirm; "
    "a few unusual leaks can cause that even on a covered material; "
    "record those leaks, and add them with `maskvote trusted add`"
)


class SensorSuspect(msgspec.Struct, frozen=True):
    """`distrust` is the share of weight that the rule removed from the sensor's `scored_count` recent votes,
    and `deviation` their mean outlier score."""

    sensor_index: int
    district: int
    distrust: float
    deviation: float
    scored_count: int


class DistrictFinding(msgspec.Struct, frozen=True):
    """`distrust` is the share of the district's recent weight, or of its reports, that the rule removed."""

    district: int
    distrust: float
    evidence: str


class Suspects(msgspec.Struct, frozen=True):
    """Each list starts with its strongest case, and `sensor_suspect_count` ignores `sensor_limit`.

    The `uncovered_districts` are no suspects: the trusted clips do not confirm their votes.
    """

    sensors: list[SensorSuspect]
    districts: list[DistrictFinding]
    sensor_suspect_count: int
    uncovered_districts: list[DistrictFinding]


def _mark_deviating_sensors(config: RuleConfig, records: Records, limit: float) -> NDArray[np.bool_]:
    """The mean deviation must exceed `limit` by a margin that shrinks with the number of votes."""
    margins = (config.rejection_score - config.outlier_score) / np.maximum(records["vote_count"], 1)
    return np.asarray(records["deviation"] >= limit + margins)


def excuse_substitute_votes(
    config: RuleConfig, assessment: Assessment, votes: Floats, substitute_votes: Floats
) -> Assessment:
    """Return `assessment` without the deviation of those `votes` [n, V] that a shared clip explains.

    Sensors that lack a class add a shared clip. A hard one dominates their votes, which then agree.
    """
    rows, deviations = (
        np.flatnonzero(assessment.deviations > config.outlier_score),
        assessment.deviations.copy(),
    )
    shares = votes[rows] @ substitute_votes.T / (np.vecdot(substitute_votes, substitute_votes) + 1e-9)
    deviations[rows[(shares > config.substitute_vote_share).any(axis=1)]] = 0
    return replace(assessment, deviations=deviations)


def record_sensor_votes(
    config: RuleConfig, state: RuleState, sensor_indexes: Indexes, assessment: Assessment, sensor_count: int
) -> Records:
    """Return the sensor records after one assessed vote of each of `sensor_indexes`, which come first."""
    records = state.find_sensors(sensor_indexes)
    records["reputation"], records["last_trust"] = assessment.reputations, assessment.trust
    sums = {"distrust": 1 - assessment.trust, "deviation": assessment.deviations}
    add_observations(records, "vote_count", np.ones(len(records)), ROUND_WINDOW, **sums)
    is_outlier = _mark_deviating_sensors(config, state.sensors, config.outlier_score)
    return merge_sensors(state.sensors, is_outlier, records, round(config.max_attacker_share * sensor_count))


def record_district_votes(
    config: RuleConfig,
    records: Records,
    districts: Indexes,
    vote_counts: NDArray[np.uint8],
    assessment: Assessment,
) -> None:
    """Add the assessed votes of `districts` int64[n] to the district `records`, in place.

    A sensor's vote number vote_counts[i] weighs its inverse, so that one unusual sensor lists no district.
    """
    weights = 1 / vote_counts
    columns: dict[str, NDArray[np.number | np.bool_]] = {
        "distrust": 1 - assessment.trust,
        "outlier_share": assessment.deviations > config.outlier_score,
        "benefit": assessment.benefits,
        "drift": assessment.drifts,
    }
    sums = {name: np.bincount(districts, weights * values, len(records)) for name, values in columns.items()}
    counts = np.bincount(districts, weights, len(records))
    add_observations(records, "vote_count", counts, config.evidence_vote_count, **sums)


def record_leak_votes(
    config: RuleConfig, state: RuleState, step: int, cells: Indexes, assessment: Assessment
) -> Records:
    """Return `state.leak_votes` after the assessed votes of `cells` int64[n]. `step` 0 starts them again.

    Only these votes can teach an unknown leak. In the district records, they are outnumbered by the votes of
    sensors without a leak, and then replaced by those of the review rounds, which have no leak stratum.
    """
    records = state.leak_votes.copy() if step else np.zeros_like(state.leak_votes)
    districts, weights = cells // STRATUM_COUNT, (cells % STRATUM_COUNT == LEAK_STRATUM).astype(np.float32)
    counts, distrust, drift = (
        np.bincount(districts, weights * values, len(records))
        for values in (1, 1 - assessment.trust, assessment.drifts)
    )
    add_observations(
        records, "vote_count", counts, config.evidence_vote_count, distrust=distrust, drift=drift
    )
    return records


def retain_labelled_evidence(config: RuleConfig, state: RuleState, is_review: bool) -> LabelledEvidence:
    """Return `state.labelled_evidence` after one more round. It lasts until labelled rounds have replaced it.

    Review votes use the teacher's labels. They cannot clear a sensor whose own labels are false, yet they
    dilute the moving averages.
    """
    held = state.labelled_evidence
    if not is_review:
        is_replaced = held.age_rounds >= ROUND_WINDOW or not held.districts
        return LabelledEvidence() if is_replaced else replace_fields(held, age_rounds=held.age_rounds + 1)
    if not held.age_rounds:
        return held
    sensors = state.sensors[_mark_deviating_sensors(config, state.sensors, config.outlier_score)]
    return LabelledEvidence(sensors.tobytes(), state.districts.tobytes(), 0)


def record_reports(records: Records, districts: Indexes, is_refused: NDArray[np.bool_]) -> None:
    """Add one report of each of `districts` to the district `records`, in place."""
    counts, failures = (
        np.bincount(rows, minlength=len(records)) for rows in (districts, districts[is_refused])
    )
    add_observations(records, "report_count", counts, ROUND_WINDOW, failed_share=failures)


def _list_districts(
    config: RuleConfig, records: Records, sensor_counts: Indexes
) -> tuple[list[DistrictFinding], list[DistrictFinding]]:
    """Return (suspect districts, uncovered districts)."""
    suspects: list[DistrictFinding] = []
    uncovered: list[DistrictFinding] = []
    for district in np.flatnonzero(sensor_counts).tolist():
        record = dict(zip(records.dtype.names or (), records[district].item(), strict=True))
        failed_share, outlier_share = record["failed_share"], record["outlier_share"]
        if failed_share >= 0.5 and failed_share * record["report_count"] >= config.min_suspect_vote_count:
            evidence = f"{failed_share:.0%} of its gateway's recent reports failed the audit or were removed"
            suspects.append(DistrictFinding(district, round(failed_share, 3), evidence))
        elif outlier_share >= max(
            config.suspect_share, config.min_suspect_vote_count / max(1, record["vote_count"])
        ):
            evidence = f"{outlier_share:.0%} of its sensors' recent votes were outliers"
            suspects.append(DistrictFinding(district, round(record["distrust"], 3), evidence))
        elif record["vote_count"] < config.evidence_vote_count / 4:
            continue
        elif record["benefit"] <= -2 * config.harm_score:
            evidence = f"its recent votes harm the trusted clips (mean score {record['benefit']:.1f})"
            suspects.append(DistrictFinding(district, round(record["distrust"], 3), evidence))
        elif record["drift"] + max(0, -record["benefit"]) >= config.uncovered_score:
            uncovered.append(DistrictFinding(district, round(record["distrust"], 3), UNCOVERED_EVIDENCE))
    for findings in (suspects, uncovered):
        findings.sort(key=lambda finding: -finding.distrust)
    return suspects, uncovered


def _list_disputed_leaks(
    config: RuleConfig, records: Records, is_candidate: NDArray[np.bool_]
) -> list[DistrictFinding]:
    """Return the districts among `is_candidate` bool[D] whose leak votes drift, the strongest first."""
    is_disputed = is_candidate & (records["vote_count"] >= config.prior_vote_count)
    districts = np.flatnonzero(is_disputed & (records["drift"] >= config.uncovered_score))
    return [
        DistrictFinding(district, round(float(records["distrust"][district]), 3), DISPUTED_LEAK_EVIDENCE)
        for district in districts[np.argsort(-records["drift"][districts], kind="stable")].tolist()
    ]


def _select_sensors(
    config: RuleConfig,
    records: Records,
    sensor_districts: Indexes,
    districts: list[DistrictFinding],
    uncovered: list[DistrictFinding],
) -> Records:
    """Return the suspects among the sensor `records`, given the suspect and the uncovered districts."""
    records = records[_mark_deviating_sensors(config, records, config.outlier_score)]
    records = records[records["index"] < len(sensor_districts)]
    record_districts = sensor_districts[records["index"]]
    # An honest sensor with unusual clips can be an outlier. Outside a suspect district, it takes more.
    is_listed = np.isin(record_districts, [finding.district for finding in districts])
    is_listed |= _mark_deviating_sensors(config, records, config.rejection_score)
    # An uncovered district explains a deviation, unless every vote had the largest possible score.
    is_explained = np.isin(record_districts, [finding.district for finding in uncovered])
    is_explained &= records["deviation"] < 2 * config.rejection_score
    return records.compress(is_listed & ~is_explained & (record_districts >= 0))


def list_suspects(
    config: RuleConfig, state: RuleState, sensor_districts: Indexes, sensor_limit: int | None
) -> Suspects:
    sensor_counts = np.bincount(sensor_districts[sensor_districts >= 0], minlength=len(state.districts))
    districts, uncovered = _list_districts(config, state.districts, sensor_counts)
    records = _select_sensors(config, state.sensors, sensor_districts, districts, uncovered)
    held = state.labelled_evidence
    findings = _list_districts(
        config, decode_district_records(held.districts, len(sensor_counts)), sensor_counts
    )
    earlier = _select_sensors(config, np.frombuffer(held.sensors, SENSOR_DTYPE), sensor_districts, *findings)
    records = np.concatenate([records, earlier[~np.isin(earlier["index"], records["index"])]])
    listed = {finding.district for finding in (*districts, *uncovered)}
    districts += [
        replace_fields(finding, evidence=f"before the last review rounds, {finding.evidence}")
        for finding in findings[0]
        if finding.district not in listed
    ]
    districts.sort(key=lambda finding: -finding.distrust)
    records = records[np.lexsort((records["index"], -records["deviation"], -records["distrust"]))]
    sensors = [
        SensorSuspect(index, int(sensor_districts[index]), round(distrust, 3), round(deviation, 1), count)
        for index, distrust, deviation, count in records[:sensor_limit][
            ["index", "distrust", "deviation", "vote_count"]
        ].tolist()
    ]
    is_unlisted = sensor_counts[: len(state.leak_votes)] > 0
    is_unlisted[[finding.district for finding in (*districts, *uncovered)]] = False
    disputed = _list_disputed_leaks(config, state.leak_votes, is_unlisted)
    return Suspects(sensors, districts, len(records), uncovered + disputed)
