"""The releases that score the fleet, each with the scores of its trusted clips."""

import pickle
from pathlib import Path

from benchmarks.recordings.robustness import train_release
from maskvote.cloud.field.rollout_rules import score_trusted_clips
from maskvote.model.model_file import load_model, save_model
from maskvote.simulation.scenario import BUILT_IN_SCENARIO, Scenario, SignalsTable
from maskvote.simulation.training_setup import load_fleet_data

RELEASE_SEEDS = (6001, 6002)


def create_release(directory: Path, seed: int) -> None:
    scenario = Scenario(seed=seed, fleet=BUILT_IN_SCENARIO.fleet, signals=SignalsTable(family="field"))
    fleet = load_fleet_data(scenario, worker_count=1)
    model = train_release(scenario, fleet)
    save_model(directory / f"release_{seed}.maskvote", model)
    (directory / f"trusted_{seed}.pickle").write_bytes(
        pickle.dumps(score_trusted_clips(model, fleet.trusted))
    )


def load_releases(directory: Path) -> list:
    return [load_model(directory / f"release_{seed}.maskvote") for seed in RELEASE_SEEDS]


def load_trusted_scores(directory: Path):
    return pickle.loads((directory / f"trusted_{RELEASE_SEEDS[0]}.pickle").read_bytes())
