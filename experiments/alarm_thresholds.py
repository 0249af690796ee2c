"""Other ways to keep lying sensors from raising the alarm threshold (journal/operating-point.md).

Usage: python -m experiments.alarm_thresholds [the options of benchmarks.field.operating_point]
"""

import math
from unittest import mock

import numpy as np

from benchmarks.field.operating_point import measure_case, run_benchmark
from maskvote.field import operating_point
from maskvote.field.nights import BINS_PER_SCORE_UNIT, AlarmRule, compute_score_bins
from maskvote.field.operating_point import OperatingPoint, derive_operating_point
from maskvote.model.model_file import predict_clips


def get_reached_bin(history, share):
    """Return the bin that `share` of the sensors have reached in any night."""
    return np.quantile(history._levels.max(axis=0), 1 - share)


def extrapolate_bin(history, setting, margin):
    """Ignore the loudest quarter of the sensors, and assume that 0.55 more halves the rate."""
    return round(get_reached_bin(history, 0.25) + BINS_PER_SCORE_UNIT * (margin - 0.55 * math.log2(setting)))


def extrapolate_from_quartile(history, leak_bins, setting, current):
    return OperatingPoint(AlarmRule(extrapolate_bin(history, setting, 0.2), 3), setting, False)


def derive_with_extrapolated_limit(history, leak_bins, setting, current):
    limit_bin = min(extrapolate_bin(history, setting, 0.73), *operating_point.get_threshold_limits(leak_bins))
    with mock.patch.object(operating_point, "get_threshold_limits", return_value=[limit_bin] * 2):
        return derive_operating_point(history, leak_bins, setting, current)


def measure_designs(fleet, case):
    scores, is_leak = predict_clips(fleet.model, fleet.trusted.features)[0], fleet.trusted.labels
    bins, lines = compute_score_bins(scores, fleet.model.publication.threshold), []
    loose_bin = int(np.quantile(bins[is_leak], 0.6)) - 1
    for name, derive, limit_bin in (
        ("envelope alone", derive_operating_point, loose_bin),
        ("extrapolated quartile", extrapolate_from_quartile, 255),
        ("trusted no-leak limit", derive_operating_point, int(bins[~is_leak].max()) + 4),
        ("extrapolated limit", derive_with_extrapolated_limit, loose_bin),
    ):
        with (
            mock.patch.object(operating_point, "derive_operating_point", derive),
            mock.patch.object(operating_point, "get_threshold_limits", return_value=[limit_bin] * 2),
        ):
            lines.append(f"{name:22} {measure_case(fleet, case)}")
    return "\n".join(lines)


if __name__ == "__main__":
    run_benchmark(measure_designs)
