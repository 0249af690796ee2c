"""Level bytes per sensor under other context models, as entropies: no coder of that model needs fewer.

python -m experiments.radio.delta_contexts (journal/mask-codec.md)
"""

from collections import Counter
from itertools import pairwise

import numpy as np

from maskvote.model.mask import LEVEL_COUNT
from maskvote.protocol.mask_codec import encode_levels
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario import Scenario
from maskvote.simulation.training_setup import load_fleet_data

SENSOR_COUNT, ATTENDANCE = 10, 0.6


def compute_entropy_bytes(symbols, *contexts):
    def count_equal_rows(*columns):
        _, inverse, counts = np.unique(np.stack(columns, 1), axis=0, return_inverse=True, return_counts=True)
        return counts[inverse]

    constant = np.zeros_like(symbols)
    return np.log2(count_equal_rows(constant, *contexts) / count_equal_rows(symbols, *contexts)).sum() / 8


def measure_sensor(levels, layers, versions):
    """Return the bytes by model, for a sensor that downloads `versions` of `levels` int[version count, W]."""
    sizes = Counter()
    last_direction = age = np.zeros_like(levels[0])
    for base, new in pairwise(levels[versions]):
        change, bound = new - base, (base == 0) + 2 * (base == LEVEL_COUNT - 1)
        sizes["the codec"] += len(encode_levels(bytes(new.tolist()), bytes(base.tolist())))
        for name, contexts in {
            "no context": [],
            "at a bound or not": [bound],
            "base level": [base],
            "bound and layer": [bound, layers],
            "bound and direction since version 0": [bound, np.sign(base - levels[0])],
            "bound, and the last change's direction and age": [bound, last_direction * (1 + age.clip(0, 2))],
        }.items():
            sizes[name] += compute_entropy_bytes(change, *contexts)
        last_direction, age = np.where(change, np.sign(change), last_direction), np.where(change, 0, age + 1)
    return sizes


if __name__ == "__main__":
    run = run_in_process(Scenario(), load_fleet_data(Scenario(), worker_count=2))
    all_levels = np.array([list(publication.levels) for publication in run.publications])[
        :, run.settings.voted_indexes
    ]
    layer_sizes = [rows * columns for rows, columns in run.settings.layer_shapes]
    layer_indexes = np.repeat(np.arange(len(layer_sizes)), layer_sizes)[run.settings.voted_indexes]
    is_attended = np.random.default_rng(0).random((SENSOR_COUNT, len(all_levels))) < ATTENDANCE
    is_attended[:, [0, -1]] = True
    totals = sum(
        (measure_sensor(all_levels, layer_indexes, np.flatnonzero(row)) for row in is_attended), Counter()
    )
    for model_name, total_bytes in totals.items():
        print(f"{total_bytes / SENSOR_COUNT:.0f} B: {model_name}")
