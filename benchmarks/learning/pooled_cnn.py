"""A dense CNN on the pooled labelled and trusted clips of the fleets of accuracy.py. Values are in percent.

    uv run --with torch==2.13.0 python -m benchmarks.learning.pooled_cnn --cases none+unlabelled90

A fifth of the labelled sensors and trusted clips sets the threshold. Each figure is the best of RECIPES on
the test clips, which favors the CNN.
"""

import numpy as np

from benchmarks.learning import common
from benchmarks.pooled_baselines import Recipe, predict_with_recipe
from maskvote.model.clips import concatenate_clips
from maskvote.model.evaluation import compute_balanced_accuracy, compute_recall_at_false_positive_rate
from maskvote.simulation.training_setup import load_fleet_data

RECIPES = [
    Recipe("cnn", 24, 800, 0.5, noise=0.2, batch_size=128),
    Recipe("cnn", 32, 1000, 0.5, max_shift=3, batch_size=128),
    Recipe("cnn", 32, 2500, 0.3, noise=0.1, max_shift=3, batch_size=128),
]


def compute_pooled_margins(fleet, recipe, test):
    """Return the scores less the threshold of the `test` clips, from a CNN on all of `fleet`'s labels."""
    sensors = sorted(filter(len, fleet.train), key=lambda clips: not clips.labels.any())
    parts = [*sensors, *(fleet.trusted.select_rows([row]) for row in np.argsort(fleet.trusted.labels))]
    train = concatenate_clips([clips for index, clips in enumerate(parts) if index % 5 != 4])
    return predict_with_recipe(recipe, train, concatenate_clips(parts[4::5]), test)[1]


def measure_run(job):
    fleet = load_fleet_data(common.build_family_scenario(*job), worker_count=1)
    margins = [compute_pooled_margins(fleet, recipe, fleet.test) for recipe in RECIPES]
    return {
        "accuracy": max(compute_balanced_accuracy(values > 0, fleet.test.labels) for values in margins),
        "recall at 1% false positives": max(
            compute_recall_at_false_positive_rate(values, fleet.test.labels) for values in margins
        ),
    }


if __name__ == "__main__":
    common.print_measurements(measure_run, common.create_parser(__doc__, ["none+unlabelled90"]).parse_args())
