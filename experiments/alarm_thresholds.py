"""Other ways to keep lying sensors from raising the alarm threshold (journal/operating-point.md).

Usage: python -m experiments.alarm_thresholds [the options of benchmarks.field.operating_point]
"""

import math
from unittest import mock

import numpy as np

from benchmarks.field.operating_point import measure_case, run_benchmark
from maskvote.field import operating_point
from maskvote.field.nights import BINS_PER_SCORE_UNIT, THRESHOLD_BIN, compute_score_bins
from maskvote.field.operating_point import OperatingPoint, derive_operating_point
from maskvote.model.model_file import predict_clips


def get_reached_bin(history, share):
    """Return the bin that `share` of the sensors have reached in any night."""
    return np.quantile(history._levels.max(axis=0), 1 - share)


def derive_with_leak_limit(history, leak_bins, setting, current_bin):
    """Keep 90% of the detected trusted leaks, or 70% at scores that 16% of the sensors reach."""
    lowest, highest = np.quantile(leak_bins[leak_bins > THRESHOLD_BIN], [0.1, 0.3]) - 1
    limit_bin = int(np.clip(get_reached_bin(history, 0.16), lowest, highest))
    with mock.patch.multiple(
        operating_point, limit_to_envelope=np.copy, get_threshold_limit=lambda _: limit_bin
    ):
        return derive_operating_point(history, leak_bins, setting, current_bin)


def extrapolate_from_quartile(history, leak_bins, setting, current_bin):
    """Ignore the loudest quarter of the sensors, and assume that 0.55 more halves the rate."""
    margin = 0.2 - 0.55 * math.log2(setting)
    return OperatingPoint(round(get_reached_bin(history, 0.25) + BINS_PER_SCORE_UNIT * margin), setting)


def measure_designs(fleet, case):
    scores = predict_clips(fleet.model, fleet.trusted.features[~fleet.trusted.labels])[0]
    limit_bin = int(compute_score_bins(scores + 0.5, fleet.model.publication.threshold).max())
    designs = {
        "envelope alone": {"derive_operating_point": derive_operating_point},
        "trusted leak limit": {"derive_operating_point": derive_with_leak_limit},
        "extrapolated quartile": {"derive_operating_point": extrapolate_from_quartile},
        "trusted no-leak limit": {"get_threshold_limit": lambda _: limit_bin},
    }
    lines = []
    for name, replacements in designs.items():
        with (
            mock.patch.object(operating_point.NightHistory, "extrapolate_limit", return_value=255),
            mock.patch.multiple(operating_point, **replacements),
        ):
            lines.append(f"{name:22} {measure_case(fleet, case)}")
    return "\n".join(lines)


if __name__ == "__main__":
    run_benchmark(measure_designs)
