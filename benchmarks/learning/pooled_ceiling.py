"""Adds to the results of fleet_size.py a dense CNN that pools the labels of the same fleets.

    uv run --with torch==2.13.0 python -m benchmarks.learning.pooled_ceiling --results results.jsonl

It reads both views, and trains on the trusted clips and the reported labels of each site with a labelled
sensor. Those are at most the 3,000 sites of shared_sites.py, so the figure for a million sensors is a lower
bound. Its accuracy is at the best threshold.
"""

import itertools
import time

import numpy as np

from benchmarks.learning import common, fleet_size, shared_sites
from benchmarks.pooled_baselines import Recipe, predict_with_recipe
from maskvote.model.clips import concatenate_clips
from maskvote.model.evaluation import compute_recall_at_false_positive_rate

# By the least number of labelled clips.
RECIPES = {
    0: Recipe("cnn", 32, 1000, 0.5, max_shift=3, batch_size=128),
    5000: Recipe("cnn", 32, 2500, 0.3, noise=0.1, max_shift=3, batch_size=128),
    50_000: Recipe("cnn", 32, 6000, 0.2, max_shift=2, batch_size=128),
}


def measure_pooled_model(key):
    pool = shared_sites.load_pool(key.family, key.seed)
    (fleet, sites), start_s = (
        shared_sites.build_fleet(fleet_size.build_run_scenario(key), pool),
        time.process_time(),
    )
    clips_by_site = {
        site: clips for site, clips in zip(sites.tolist(), fleet.train, strict=True) if len(clips)
    }
    train = concatenate_clips([*clips_by_site.values(), fleet.trusted])
    recipe = RECIPES[max(count for count in RECIPES if count <= len(train))]
    scores, labels = predict_with_recipe(recipe, train, fleet.trusted, fleet.test)[1], fleet.test.labels
    accuracy, recall = np.round(
        [common.compute_best_accuracy(scores, labels), compute_recall_at_false_positive_rate(scores, labels)],
        2,
    )
    return {
        "release": {"accuracy": accuracy, "recall_1pct": recall},
        "labelled_clips": len(train),
        "cpu_s": round(time.process_time() - start_s),
    }


def run_benchmark():
    arguments = fleet_size.create_parser(__doc__).parse_args()
    axes = (["none"], arguments.families, arguments.sizes, [fleet_size.POOLED], arguments.seeds)
    keys = itertools.starmap(fleet_size.RunKey, itertools.product(*axes))
    fleet_size.add_missing_results(arguments, keys, measure_pooled_model)


if __name__ == "__main__":
    run_benchmark()
