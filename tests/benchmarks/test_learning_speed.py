"""The rounds that a fleet with complete labels needs for the target accuracy."""

from pathlib import Path

import pytest
from threadpoolctl import threadpool_limits

from experiments.challenges.run import score_model
from maskvote.model.model_file import Model
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario_file import read_scenario, resolve_scenario
from maskvote.simulation.training_setup import create_scenario_settings, load_fleet_data

SCENARIO_FILE = Path(__file__).parents[2] / "scenarios/radio/standard.toml"
TARGET_ACCURACY = 91.5  # The pooled CNN's, less 3 points.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/version-0.md: street sounds")
@threadpool_limits.wrap(1)
def test_builtin_reaches_the_target_in_four_rounds():
    """Release 0.3.0 has 92.0% by then."""
    scenario = resolve_scenario(read_scenario(SCENARIO_FILE, 912))
    fleet = load_fleet_data(scenario, worker_count=1)
    settings = create_scenario_settings(scenario, fleet.trusted)
    version = run_in_process(scenario, fleet, settings).publications[4]
    assert score_model(Model(settings, version, 0), fleet)["accuracy"] >= TARGET_ACCURACY
