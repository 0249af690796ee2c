"""The field evaluation of a group of sensors, and the signs that a release no longer fits what they hear.

Each sensor has the same weight in every figure, so 10% lying sensors move a share by at most 10 points.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.field.nights import BINS_PER_SCORE_UNIT

RECENT_NIGHTS, BASELINE_NIGHTS = slice(0, 3), slice(7, None)
MAX_SCORE_SHIFT = 0.5
MAX_SUSPECT_SHARE = 0.25  # of the sensors, in one night
MIN_BALANCED_ACCURACY = 0.8
MIN_SENSOR_COUNT = 10
STANDARD_ERROR_COUNT = 3  # by which a figure must pass its limit, since 400 districts are tested each night


class Accuracy(NamedTuple):
    """Each share is a mean over the sensors with clips of that class, or NaN without any."""

    recall: float
    false_positive_rate: float
    leak_sensor_count: int
    no_leak_sensor_count: int

    @property
    def balanced_accuracy(self) -> float:
        return (self.recall + 1 - self.false_positive_rate) / 2


def compute_accuracy(evaluations: NDArray[np.integer]) -> Accuracy:
    """`evaluations` is [sensor, 4]: true and false negatives, false and true positives."""
    shares, sensor_counts = [], []
    for is_leak in (1, 0):
        negatives, positives = evaluations[:, is_leak::2].astype(np.float64).T
        has_clips = negatives + positives > 0
        sensor_counts.append(int(has_clips.sum()))
        rates = positives[has_clips] / (negatives + positives)[has_clips]
        shares.append(float(rates.mean()) if len(rates) else math.nan)
    return Accuracy(shares[0], shares[1], sensor_counts[0], sensor_counts[1])


def compute_score_shifts(night_bins: NDArray[np.uint8]) -> NDArray[np.float64]:
    """Return each sensor's mean score of the last nights less that of over a week ago, or NaN."""
    with np.errstate(invalid="ignore"):
        recent, baseline = (
            night_bins[:, nights].sum(axis=1) / np.count_nonzero(night_bins[:, nights], axis=1)
            for nights in (RECENT_NIGHTS, BASELINE_NIGHTS)
        )
    return np.asarray((recent - baseline) / BINS_PER_SCORE_UNIT)


def list_drift_reasons(
    shifts: NDArray[np.float64], is_suspect: NDArray[np.bool_], accuracy: Accuracy
) -> list[str]:
    """`is_suspect`: the release calls the sensor's latest night a leak, or uncertain."""
    reasons, shifts = [], shifts[~np.isnan(shifts)]
    for direction, is_shifted in (("rose", shifts > MAX_SCORE_SHIFT), ("fell", shifts < -MAX_SCORE_SHIFT)):
        if _exceeds_share(is_shifted, 0.5):
            reasons.append(f"the median score {direction} by {abs(np.median(shifts)):.1f} within two weeks")
    if _exceeds_share(is_suspect, MAX_SUSPECT_SHARE):
        reasons.append(f"{is_suspect.mean():.0%} of the sensors had a leak or uncertain night")
    class_counts = accuracy.leak_sensor_count, accuracy.no_leak_sensor_count
    if min(class_counts) >= MIN_SENSOR_COUNT:
        variance = (
            MIN_BALANCED_ACCURACY * (1 - MIN_BALANCED_ACCURACY) * sum(1 / count for count in class_counts) / 4
        )
        if accuracy.balanced_accuracy < MIN_BALANCED_ACCURACY - STANDARD_ERROR_COUNT * math.sqrt(variance):
            reasons.append(f"the accuracy on labelled clips is {accuracy.balanced_accuracy:.0%}")
    return reasons


def _exceeds_share(flags: NDArray[np.bool_], share: float) -> bool:
    if len(flags) < MIN_SENSOR_COUNT:
        return False
    return bool(flags.mean() > share + STANDARD_ERROR_COUNT * math.sqrt(share * (1 - share) / len(flags)))
