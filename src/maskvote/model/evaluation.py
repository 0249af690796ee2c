"""Decision thresholds and detection metrics. Metrics are in percent; `labels` is bool[n], True for a leak."""

import numpy as np
from numpy.typing import NDArray

Scores = NDArray[np.floating]
Flags = NDArray[np.bool_]
_FLOAT16_LIMIT = 65504.0
_NEWTON_STEP_COUNT = 12
_RIDGE = 1e-4  # bounds the fit when the classes are separable


def select_threshold(scores: Scores, labels: Flags) -> float:
    """Return the score, exact in float16, at which a class-balanced logistic fit gives equal odds.

    On 400 clips this has less variance than the threshold of highest measured accuracy.
    """
    if labels.all() or not labels.any():
        return 0.0
    values = scores.astype(np.float64)
    center, scale = (values[labels].mean() + values[~labels].mean()) / 2, values.std() + 1e-9
    design = np.stack([(values - center) / scale, np.ones(len(values))])
    clip_weights = np.where(labels, 0.5 / labels.sum(), 0.5 / (~labels).sum())
    coefficients = np.zeros(2)
    for _ in range(_NEWTON_STEP_COUNT):
        probabilities = 0.5 + 0.5 * np.tanh(0.5 * coefficients @ design)
        gradient = design @ (clip_weights * (probabilities - labels)) + _RIDGE * coefficients
        hessian = (design * (clip_weights * probabilities * (1 - probabilities))) @ design.T
        coefficients -= np.linalg.solve(hessian + _RIDGE * np.eye(2), gradient)
    slope, intercept = coefficients
    offset = -intercept / slope if abs(intercept) < abs(slope) else 0.0  # else the scores barely separate
    return float(np.float16(np.clip(center + scale * offset, -_FLOAT16_LIMIT, _FLOAT16_LIMIT)))


def _compute_percent(flags: Flags) -> float:
    return 100 * float(flags.mean()) if len(flags) else 0.0


def compute_recall(is_leak: Flags, labels: Flags) -> float:
    """Return the share of leak clips that are predicted as leaks; 0 without leak clips."""
    return _compute_percent(is_leak[labels])


def compute_false_positive_rate(is_leak: Flags, labels: Flags) -> float:
    """Return the share of no-leak clips that are predicted as leaks; 0 without no-leak clips."""
    return _compute_percent(is_leak[~labels])


def compute_balanced_accuracy(is_leak: Flags, labels: Flags) -> float:
    """Return the mean accuracy over the classes that occur in `labels`; 0 without clips."""
    accuracies = [_compute_percent(is_leak[labels == label] == label) for label in np.unique(labels)]
    return sum(accuracies) / max(1, len(accuracies))


def compute_recall_at_false_positive_rate(scores: Scores, labels: Flags, rate_percent: float = 1.0) -> float:
    """Return the highest recall of any threshold whose false-positive rate is at most `rate_percent`."""
    negatives = np.sort(scores[~labels])[::-1]
    allowed_count = int(len(negatives) * rate_percent / 100 + 1e-9)
    threshold = negatives[allowed_count] if allowed_count < len(negatives) else -np.inf
    return compute_recall(scores > threshold, labels)


def compute_ranking_error(scores: Scores, labels: Flags) -> float:
    """Return 100 less the area under the ROC curve: the share of (leak, no-leak) pairs in the wrong order."""
    negatives, positives = np.sort(scores[~labels]), scores[labels]
    lower_count = (
        np.searchsorted(negatives, positives, "left") + np.searchsorted(negatives, positives, "right")
    ).sum() / 2
    return 100 * (1 - float(lower_count) / max(1, len(negatives) * len(positives)))
