"""The number of rounds of each kind."""

import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probes import compute_majority_risk
from maskvote.training.plan import choose_round_count
from maskvote.training.round_counts import (
    MAX_RETRACTED_LABELLED_SHARE,
    choose_min_round_count,
    choose_round_counts,
)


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


@pytest.mark.parametrize(
    ("stratum_sizes", "expected"),
    [
        ((980_000, 17_000, 3000), (60, 35)),
        ((16_000, 3000, 1000), (55, 25)),
        ((15_999, 3001, 1000), (73, 25)),
        ((0, 850_000, 150_000), (95, 25)),
        ((0, 60_000, 140_000), (70, 0)),
    ],
)
def test_only_a_teacher_that_will_be_retracted_gets_fewer_rounds(stratum_sizes, expected):
    assert choose_round_counts(np.array(stratum_sizes), None) == expected


def test_a_fifth_labelled_is_a_full_majority_risk():
    config = RuleConfig()
    assert compute_majority_risk(config, config.max_attacker_share / MAX_RETRACTED_LABELLED_SHARE) == 1


def test_every_fleet_gets_the_rounds_that_its_size_promises():
    rng = np.random.default_rng(0)
    for _ in range(300):
        sizes = rng.multinomial(int(10 ** rng.uniform(0, 6.3)), rng.dirichlet([1, 0.3, 0.3]))
        total, review = choose_round_counts(sizes, None)
        assert total >= choose_min_round_count(int(sizes.sum()))
        assert total - review >= 20 or not sizes[1:].any()
