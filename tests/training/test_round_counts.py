"""The number of rounds of each kind."""

import numpy as np
import pytest

from maskvote.training.plan import choose_round_count
from maskvote.training.round_counts import choose_round_counts


def test_fleet_without_labels_has_only_review_rounds_and_one_with_complete_labels_none():
    total = choose_round_count(1000)
    assert choose_round_counts(np.array([1000, 0, 0]), None) == (total, total)
    assert choose_round_counts(np.array([0, 300, 700]), None) == (total, 0)


@pytest.mark.parametrize("stratum_sizes", [(900, 30, 70), (0, 900, 100)], ids=["few labels", "few leaks"])
def test_review_rounds_are_added_to_the_automatic_labelled_rounds(stratum_sizes):
    total, review = choose_round_counts(np.array(stratum_sizes), None)
    assert review > 0 and total - review == choose_round_count(1000)


@pytest.mark.parametrize("round_count", [1, 2, 3, 40, 1000])
def test_given_round_count_is_the_total_and_keeps_a_labelled_round(round_count):
    total, review = choose_round_counts(np.array([900, 30, 70]), round_count)
    assert total == round_count and 0 <= review < total
