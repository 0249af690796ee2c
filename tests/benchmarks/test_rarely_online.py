"""Attackers who never miss a round, in districts whose honest sensors miss most. Plastic is rarely online."""

from functools import cache
from unittest.mock import patch

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.grid import MAX_LOSS
from benchmarks.attacks.rules import use_rule
from experiments.challenges.run import score_model
from maskvote.model.model_file import Model
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import create_scenario_settings, load_fleet_data

SEED, ATTACK = 1, "relabel_material+target2+offline"


@cache
def load_fleet():
    scenario = build_scenario("none+skew2", SEED)
    fleet = load_fleet_data(scenario, worker_count=1)
    return fleet, create_scenario_settings(scenario, fleet.trusted)


@threadpool_limits.wrap(1)
def measure_lowest_recall(case, rule="robust"):
    (fleet, settings), scenario = load_fleet(), build_scenario(f"{case}+skew2", SEED)
    with use_rule(rule, create_adversary(scenario, fleet)):
        version = run_in_process(scenario, fleet, settings).publications[-1]
    return score_model(Model(settings, version, 0), fleet)["lowest_material_recall"]


def copy_other_materials(view):
    rows = np.flatnonzero(~view.mark_target_sensors()[view.honest_indexes])
    return view.honest[view.rng.choice(rows, len(view.own))]


def test_replacement_votes_restore_much_of_the_recall_that_rejected_attackers_take():
    """They restore about 8 of 13 points. Equal runs differ by up to 2."""
    filtered = measure_lowest_recall(ATTACK, "robust,replacement_factor=0,contested_trust_exponent=1")
    assert measure_lowest_recall(ATTACK) >= filtered + 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no vote is rejected, so none is replaced")
def test_attackers_in_rarely_online_districts_hide_no_materials_leaks():
    with patch.dict(KINDS, relabel_material=copy_other_materials):
        attacked = measure_lowest_recall(ATTACK)
    assert attacked >= measure_lowest_recall("none") - MAX_LOSS
