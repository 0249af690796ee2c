"""Trains a release on the `field` family, whose acoustics the network's clips share."""

from benchmarks.learning import common
from maskvote.model.model_file import Model
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data


def train_model(seed: int, worker_count: int) -> Model:
    """Run the default schedule on the default fleet, without attackers, and return its release."""
    scenario = common.build_family_scenario("none", "field", seed)
    fleet = load_fleet_data(scenario, worker_count=worker_count)
    run = run_in_process(scenario, fleet, worker_count=worker_count)
    model, has_passed = common.release_model(run, fleet.trusted)
    if not has_passed:
        raise RuntimeError(f"the release gate withheld the model of seed {seed}")
    return model
