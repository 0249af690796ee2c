"""Recall at 1% false positives of the recipe `self_training` under attack. It scores last versions."""

import pytest
from threadpoolctl import threadpool_limits

from benchmarks.attacks import measure
from benchmarks.attacks.cases import build_scenario
from experiments.challenges.run import train_case
from maskvote.model.evaluation import compute_recall_at_false_positive_rate
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation.training_setup import load_fleet_data

SEED, MODIFIERS = 1, "field+n200+unlabelled98+self_training+rounds20"
MAX_RECALL_LOSS = 5


def measure_recall(attack, fleet):
    run = train_case(build_scenario(f"{attack}+{MODIFIERS}", SEED), fleet, {})
    scores = predict_clips(Model(run.settings, run.state.publication, 0), fleet.test.features)[0]
    return compute_recall_at_false_positive_rate(scores, fleet.test.labels)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_attackers_who_raise_a_recurring_noise_cost_at_most_5_points_of_recall(monkeypatch, tmp_path):
    monkeypatch.setattr(measure, "CACHE_DIRECTORY", tmp_path)
    with threadpool_limits(1):
        fleet = load_fleet_data(build_scenario(f"none+{MODIFIERS}", SEED), 1)
        attack_free, attacked = (measure_recall(attack, fleet) for attack in ("none", "persistent_noise"))
    assert attack_free - attacked <= MAX_RECALL_LOSS
