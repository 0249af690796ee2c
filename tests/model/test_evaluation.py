import numpy as np
import pytest

from maskvote.model.evaluation import (
    compute_balanced_accuracy,
    compute_false_positive_rate,
    compute_ranking_error,
    compute_recall,
    compute_recall_at_false_positive_rate,
    select_threshold,
)

LABELS = np.array([1, 1, 0, 0, 0, 0], bool)
IS_LEAK = np.array([1, 0, 1, 0, 0, 0], bool)


def test_metrics_of_a_small_case():
    assert compute_ranking_error(np.array([3, 1, 2, 1, 0, 0.0]), LABELS) == 100 * 1.5 / 8
    assert compute_recall(IS_LEAK, LABELS) == 50
    assert compute_false_positive_rate(IS_LEAK, LABELS) == 25
    assert compute_balanced_accuracy(IS_LEAK, LABELS) == 62.5


def test_balanced_accuracy_of_one_class_is_that_class_accuracy():
    assert compute_balanced_accuracy(IS_LEAK[2:], LABELS[2:]) == 75


@pytest.mark.parametrize("rate_percent", [0, 1, 10, 100])
def test_recall_at_a_false_positive_rate_matches_a_search_over_thresholds(rate_percent):
    rng = np.random.default_rng(0)
    labels = rng.random(600) < 0.4
    scores = np.round(rng.normal(2.0 * labels), 1)
    predictions = [scores > threshold for threshold in [-np.inf, *scores]]
    allowed = [
        is_leak for is_leak in predictions if compute_false_positive_rate(is_leak, labels) <= rate_percent
    ]
    expected = max(compute_recall(is_leak, labels) for is_leak in allowed)
    assert compute_recall_at_false_positive_rate(scores, labels, rate_percent) == expected


@pytest.mark.parametrize("leak_share", [0.1, 0.5])
def test_threshold_lies_midway_between_equal_classes_at_any_leak_share(leak_share):
    rng = np.random.default_rng(0)
    labels = rng.random(20_000) < leak_share
    threshold = select_threshold(rng.normal(5 + 3.0 * labels), labels)
    assert threshold == pytest.approx(6.5, abs=0.15)
    assert threshold == float(np.float16(threshold))


def test_threshold_separates_two_clips_and_is_finite_for_constant_scores():
    assert -1 < select_threshold(np.array([3.0, -1.0]), np.array([True, False])) < 3
    assert select_threshold(np.full(6, 2.0), LABELS) == 2
