"""The shared sites and the table of benchmarks/learning/fleet_size.py."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.learning import fleet_size, shared_sites
from benchmarks.learning.fleet_size import POOLED, RunKey
from maskvote.simulation.attacks import view


@pytest.fixture
def pool(monkeypatch, tmp_path):
    monkeypatch.setattr(shared_sites, "CACHE_DIRECTORY", tmp_path)
    for name, value in (("DISTRICT_COUNT", 4), ("CANDIDATE_COUNT", 400), ("SITES_PER_CLASS", 12)):
        monkeypatch.setattr(shared_sites, name, value)
    monkeypatch.setattr(shared_sites, "TEST_SITE_COUNT", 8)
    return shared_sites.load_pool("field", 1)


def test_sensors_share_sites_of_their_district_and_leak_as_often_as_distinct_sites(pool):
    scenario = fleet_size.build_run_scenario(RunKey("none+d4", "field", 20_000, "self_training", 1))
    fleet, sites = shared_sites.build_fleet(scenario, pool)
    source_sensors, true_labels = pool.candidates[pool.rows[sites]], pool.true_labels[pool.rows[sites]]
    assert np.array_equal(source_sensors // shared_sites.DISTRICT_SIZE, fleet.sensor_districts)
    assert not set(source_sensors) & set(shared_sites.list_test_sensors(8))
    assert true_labels.any(axis=1).mean() == pytest.approx(pool.true_labels.any(axis=1).mean(), abs=0.04)
    assert np.mean(fleet.unlabelled_counts == 0) == pytest.approx(0.02, abs=0.005)
    with shared_sites.redirect_attackers(pool, sites):
        assert all(np.array_equal(view.draw_true_labels(fleet.source, i), true_labels[i]) for i in range(50))


def test_each_accuracy_stands_beside_the_pooled_model_of_the_same_fleet():
    figures = {
        ("random", "teacher", 1): 90,
        ("random", "teacher", 2): 92,
        ("none", POOLED, 1): 95,
        ("none", POOLED, 2): 97,
    }
    results = {
        RunKey(case, "field", 1000, recipe, seed): {"release": {"accuracy": value, "recall_1pct": value - 20}}
        for (case, recipe, seed), value in figures.items()
    }
    arguments = SimpleNamespace(
        cases=["random"],
        families=["field"],
        sizes=[1000],
        recipes=["teacher", "self_training"],
        seeds=[1, 2],
        schedules=1,
    )
    row = fleet_size.format_table(results, arguments).splitlines()[-1]
    assert row == "| random | field | 1,000 | 91.0 / 71 | not measured | 96.0 / 76 |"
