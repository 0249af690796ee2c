from types import SimpleNamespace

import numpy as np
import pytest

from maskvote.simulation.scoring import ScoredClips, summarize_scores


@pytest.mark.parametrize(
    ("districts", "expected_accuracies", "expected_worst"),
    [([0, 0, 1], [100, None], 100), ([0, 1, 1], [None, None], None), ([-1, -1, -1], [], 75)],
)
def test_a_district_with_one_label_has_no_accuracy(districts, expected_accuracies, expected_worst):
    labels, scores = np.array([False, True, True]), np.array([-1.0, 1.0, -1.0])
    fleet = SimpleNamespace(test=SimpleNamespace(labels=labels), test_districts=np.array(districts))
    plan = SimpleNamespace(
        has_test_clips=True, fleet=fleet, district_names=["Harbor", "Hill"], test_sensors=None
    )
    assessment = SimpleNamespace(scores=scores, is_leak=scores > 0, is_uncertain=np.zeros(3, bool))
    summary = summarize_scores(plan, ScoredClips(assessment, None))
    assert [row["balanced_accuracy"] for row in summary["district_results"]] == expected_accuracies
    assert summary["worst_district_accuracy"] == expected_worst
