"""Recall at 1% false positives of each recipe under attack. The test scores last versions."""

import pytest
from threadpoolctl import threadpool_limits

from benchmarks.attacks import measure
from benchmarks.attacks.cases import build_scenario
from experiments.challenges.run import train_case
from maskvote.model.evaluation import compute_recall_at_false_positive_rate
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation.training_setup import load_fleet_data

SEED, MAX_RECALL_LOSS = 1, 5


def measure_recall(case, fleet):
    run = train_case(build_scenario(case, SEED), fleet, {})
    scores = predict_clips(Model(run.settings, run.state.publication, 0), fleet.test.features)[0]
    return compute_recall_at_false_positive_rate(scores, fleet.test.labels)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
@pytest.mark.parametrize(
    ("attack", "modifiers"),
    [
        ("persistent_noise+labelled", "field+n200+unlabelled90"),
        ("persistent_noise", "field+n200+unlabelled98+self_training+rounds20"),
    ],
    ids=["teacher", "self_training"],
)
def test_attackers_who_raise_a_recurring_noise_cost_at_most_5_points_of_recall(
    monkeypatch, tmp_path, attack, modifiers
):
    monkeypatch.setattr(measure, "CACHE_DIRECTORY", tmp_path)
    with threadpool_limits(1):
        fleet = load_fleet_data(build_scenario(f"none+{modifiers}", SEED), 1)
        attack_free, attacked = (measure_recall(f"{name}+{modifiers}", fleet) for name in ("none", attack))
    assert attack_free - attacked <= MAX_RECALL_LOSS
