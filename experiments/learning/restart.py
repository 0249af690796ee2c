"""Training on new labels: a restart from the deployed mask against a new schedule from scratch.

    python -m experiments.learning.restart

The deployed mask has seen no leak on one pipe material. Those districts then receive their labels.
"""

import dataclasses

import msgspec
import numpy as np

from experiments.learning.sweep import FleetOptions, load_fleet, train_fleet
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import create_settings
from maskvote.release.gate import split_trusted_clips
from maskvote.training import optimizer as update


def compare_restarts(family, seed):
    fleet = load_fleet(family, seed, FleetOptions())
    is_new = np.array(fleet.district_materials) == fleet.district_materials[0]
    earlier_clips = [
        clips.select_rows(~clips.labels) if is_new[district] else clips
        for clips, district in zip(fleet.train, fleet.sensor_districts, strict=True)
    ]
    settings = create_settings(fleet.trusted, seed)
    genesis = update.initialize_optimizer(settings, split_trusted_clips(fleet.trusted)[0])
    *_, deployed = train_fleet(dataclasses.replace(fleet, train=earlier_clips), settings, genesis)

    def measure_accuracy(publication):
        is_leak = predict_clips(Model(settings, publication, 0), fleet.test.features)[1]
        return round(compute_balanced_accuracy(is_leak, fleet.test.labels), 1)

    print(f"{family} seed {seed}: deployed {measure_accuracy(deployed)}")
    restart = update.initialize_optimizer(settings, fleet.trusted, deployed)
    for round_count in (8, 16, 32):
        schedule = msgspec.structs.replace(settings, round_count=round_count)
        finals = [list(train_fleet(fleet, schedule, state, 100))[-1] for state in (restart, genesis)]
        print(f"  {round_count} rounds: (restart, from scratch) = {tuple(map(measure_accuracy, finals))}")


if __name__ == "__main__":
    for name in ("builtin", "independent_a"):
        compare_restarts(name, 101)
