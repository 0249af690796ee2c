"""Scores a run's model on the test clips, for summary.json and test-scores.csv."""

import io
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from maskvote.model import evaluation
from maskvote.model.assessment import Assessment, assess_clips
from maskvote.model.features import ClipAnalysis
from maskvote.model.model_file import Model
from maskvote.recordings.manifests import LABEL_NAMES
from maskvote.recordings.prediction import format_columns
from maskvote.recordings.tables import write_table
from maskvote.simulation.fleet_data import describe_test_clips
from maskvote.simulation.held_out_sensors import TRAINED_SENSOR, UNNAMED_SENSOR, compute_intervals
from maskvote.simulation.run_plan import RunPlan
from maskvote.simulation.signals.family import ClipContents

ROC_FALSE_POSITIVE_RATES = (0, 0.1, 0.2, 0.5, 1, 1.5, 2, 3, 4, 5, 7, 10, 15, 20, 30, 40, 50, 70, 100)
ACCURACY_KEYS = (
    "balanced_accuracy",
    "leak_recall",
    "false_positive_rate",
    "leak_recall_at_1pct_false_positives",
    "worst_district_accuracy",
    "uncertain_rate",
)


@dataclass(frozen=True)
class ScoredClips:
    """By row of `FleetData.test`. `contents` is None unless the signal family names them."""

    assessment: Assessment
    contents: ClipContents | None


def score_test_clips(plan: RunPlan, model: Model) -> ScoredClips | None:
    fleet, clip_count = plan.fleet, len(plan.fleet.test)
    if plan.is_load_test or not clip_count:
        return None
    analysis = fleet.test_analysis or ClipAnalysis(
        fleet.test.features, np.ones(clip_count, np.float32), np.zeros(clip_count, np.float32)
    )
    return ScoredClips(
        assess_clips(model, analysis), describe_test_clips(fleet.source) if fleet.source else None
    )


def _summarize_rows(is_leak: evaluation.Flags, labels: evaluation.Flags) -> dict[str, Any]:
    return {
        "balanced_accuracy": evaluation.compute_balanced_accuracy(is_leak, labels)
        if labels.any() and not labels.all()
        else None,
        "leak_recall": evaluation.compute_recall(is_leak, labels) if labels.any() else None,
        "false_positive_rate": None
        if labels.all()
        else evaluation.compute_false_positive_rate(is_leak, labels),
    }


def _compute_alarm_rates(is_leak: evaluation.Flags, names: NDArray[np.str_]) -> dict[str, float]:
    return {str(name): 100 * float(is_leak[names == name].mean()) for name in np.unique(names)}


def _summarize_held_out_sensors(
    is_leak: evaluation.Flags, labels: evaluation.Flags, sensors: NDArray[np.int64]
) -> dict[str, Any]:
    is_held_out = sensors != TRAINED_SENSOR
    is_leak, labels, sensors = is_leak[is_held_out], labels[is_held_out], sensors[is_held_out]
    result = _summarize_rows(is_leak, labels)
    return result | {
        "intervals": None if None in result.values() else compute_intervals(is_leak, labels, sensors),
        "sensor_count": len(np.unique(sensors[sensors != UNNAMED_SENSOR])),
        "clip_count": len(sensors),
        "unnamed_clip_count": int(np.count_nonzero(sensors == UNNAMED_SENSOR)),
        "excluded_clip_count": int(np.count_nonzero(~is_held_out)),
    }


def summarize_scores(plan: RunPlan, scored: ScoredClips | None) -> dict[str, Any]:
    if scored is None or not plan.has_test_clips:
        return dict.fromkeys(ACCURACY_KEYS)
    scores, is_leak = scored.assessment.scores, scored.assessment.is_leak
    labels, districts = plan.fleet.test.labels, plan.fleet.test_districts
    district_results = [
        {"district": district, "district_id": plan.district_names[district], "test_clips": len(rows)}
        | _summarize_rows(is_leak[rows], labels[rows])
        for district in np.unique(districts[districts >= 0]).tolist()
        for rows in [np.flatnonzero(districts == district)]
    ]
    result = _summarize_rows(is_leak, labels)
    accuracies = [row["balanced_accuracy"] for row in district_results or [result]]
    result |= {
        "leak_recall_at_1pct_false_positives": evaluation.compute_recall_at_false_positive_rate(
            scores, labels
        ),
        "worst_district_accuracy": min((value for value in accuracies if value is not None), default=None),
        "uncertain_rate": 100 * float(scored.assessment.is_uncertain.mean()),
        "roc_curve": [
            (rate, evaluation.compute_recall_at_false_positive_rate(scores, labels, rate))
            for rate in ROC_FALSE_POSITIVE_RATES
        ],
        "district_results": district_results,
    }
    if plan.test_sensors is not None:
        result["held_out"] = _summarize_held_out_sensors(is_leak, labels, plan.test_sensors)
    if (contents := scored.contents) is not None:
        result["leak_recall_by_kind"] = _compute_alarm_rates(is_leak[labels], contents.leak_kinds[labels])
        result["false_positive_rate_by_sound"] = _compute_alarm_rates(
            is_leak[~labels], contents.sounds[~labels]
        )
    return result


def format_scores(plan: RunPlan, scored: ScoredClips) -> str:
    """Return CSV with the columns of `maskvote predict`, then each clip's true label and district."""
    fleet, district_names = plan.fleet, [*plan.district_names, ""]  # District -1 is unknown.
    columns = {
        "path": fleet.test_names or [f"clip-{row}" for row in range(len(fleet.test))],
        **format_columns(scored.assessment),
        "true_label": [LABEL_NAMES[label] for label in fleet.test.labels.tolist()],
        "district_id": [district_names[district] for district in fleet.test_districts.tolist()],
    }
    write_table(text := io.StringIO(), list(columns), zip(*columns.values(), strict=True))
    return text.getvalue()
