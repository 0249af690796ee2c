"""Wrong labels, stolen secret clips, memorized clips and small cohorts, on whole training runs."""

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from benchmarks.attacks import measure
from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.grid import MAX_LOSS
from benchmarks.learning import common, schedules
from benchmarks.stages import count_positives
from experiments.challenges.cases import SUITES
from experiments.challenges.run import measure_job, score_model
from maskvote.field.accuracy_bounds import estimate_accuracy_change
from maskvote.model.model_file import Model
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.fixture(autouse=True)
def use_temporary_cache(monkeypatch, tmp_path):
    for module in (measure, common):
        monkeypatch.setattr(module, "CACHE_DIRECTORY", tmp_path)
    monkeypatch.setenv("MASKVOTE_CLIP_CACHE", str(tmp_path / "clips"))
    with threadpool_limits(1):
        yield


def train_fleet(case, seed, schedule_count=1):
    scenario = build_scenario(case, seed)
    fleet = load_fleet_data(scenario, worker_count=1)
    return fleet, run_in_process(scenario, fleet, schedule_count=schedule_count)


def measure_version_accuracy(fleet, run, index):
    return score_model(Model(run.settings, run.publications[index], 0), fleet)["accuracy"]


@known_issue
def test_5_percent_of_wrong_labels_cost_at_most_1_point():
    """Most sensors then have a leak label, so the schedule has no review. One run can pass by chance."""
    for seed in (2, 1, 3):
        expected, actual = (
            measure_version_accuracy(*train_fleet(f"none+n200+d8+field{suffix}", seed), -1)
            for suffix in ("", "+wrong5")
        )
        assert actual >= expected - 1


@known_issue
def test_two_gateways_with_stolen_secret_clips_cost_at_most_3_points():
    """One run can pass by chance, so the limit must hold in each of three."""
    (attack,) = (case for case in SUITES["accuracy"] if "+r60," in case and case.endswith("has_probes=true"))
    for seed in (1, 2, 3):
        expected, actual = (
            measure_job((seed, case.replace("+r60", "+r60+n400"), False))["accuracy"]
            for case in ("gateway_2+s0+largest+r60", attack)
        )
        assert actual >= expected - MAX_LOSS


@known_issue
def test_stage_does_not_favor_a_version_on_the_labels_that_it_was_trained_on():
    fleet, run = train_fleet("none+n100+d8", 1, 3)
    models = (Model(run.settings, run.publications[index], 0) for index in (0, -1))
    counts = np.stack([fleet.label_counts, *(count_positives(fleet, model) for model in models)], axis=2)
    true_gain = measure_version_accuracy(fleet, run, -1) - measure_version_accuracy(fleet, run, 0)
    assert estimate_accuracy_change(counts).points <= true_gain + 0.5


@known_issue
def test_large_fleet_lists_the_districts_of_a_weak_backdoor(monkeypatch):
    """With 800 invitations and 600 s, seed 3 lists all six. One run can pass by chance, so both must."""
    monkeypatch.setattr(schedules, "POOL_SIZE", 500)
    for seed in (3, 4002):
        figures = schedules.measure_run(
            "backdoor_pooled+largest+scaled+s0.15+full_size", seed, "default", False
        )
        assert figures["attacked_districts_listed"] >= 80
