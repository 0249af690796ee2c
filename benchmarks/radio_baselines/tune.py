"""Coordinate search for a baseline's recipe, on the tuning families and seeds.

    python -m benchmarks.radio_baselines.tune fedavg sign_voting --minutes 10

It starts from recipes.TUNED_RECIPES, and minimizes log2(bytes) plus a charge for the final accuracy's
distance from REFERENCE_ACCURACY.
"""

import argparse
import dataclasses
import time
from functools import partial

import numpy as np

from benchmarks.radio_baselines.recipes import TUNED_RECIPES
from benchmarks.radio_baselines.training_run import load_fleet, trace_baseline
from maskvote.runtime.process_pool import map_in_processes

TUNING_FLEETS = (("builtin", 1), ("independent_a", 2), ("builtin", 2), ("independent_a", 1))
REFERENCE_ACCURACY = 92.4  # the mean target accuracy of the tuning families
POINTS_PER_DOUBLING_BELOW, POINTS_PER_DOUBLING_ABOVE = 0.25, 2.0
MIN_GAIN = 0.02
FACTORS = {"cohort_size": 1.5, "server_rate": 1.5, "local_rate": 2.5, "width": 1.25, "round_count": 1.4}
CODING_FACTORS = {"downlink_sample_count": 2, "block_divergence_bits": 1.6}
CHOICES = {
    "server_momentum": (0.0, 0.3, 0.6, 0.8, 0.9),
    "local_step_count": (1, 2, 4, 8),
    "local_optimizer": ("sgd", "adam"),
    "final_rate_share": (0.0, 0.15, 0.5, 1.0),
}
MIN_ROUND_COUNT = 8  # Version 0 is free, so a weak method would otherwise be tuned to not train.
MAX_GRADIENTS_PER_SENSOR = 400  # bounds the search's CPU time


def list_neighbors(recipe, name):
    value = getattr(recipe, name)
    if name in CHOICES:
        index = CHOICES[name].index(value)
        values = [*CHOICES[name][index + 1 : index + 2], *CHOICES[name][max(0, index - 1) : index]]
    elif isinstance(value, bool):
        values = [not value]
    else:
        factor = (FACTORS | CODING_FACTORS)[name]
        values = [type(value)(round(value * scale, 4)) for scale in (factor, 1 / factor)]
    recipes = [dataclasses.replace(recipe, **{name: value}) for value in values]
    recipes = [item for item in recipes if item.round_count >= MIN_ROUND_COUNT]
    return [item for item in recipes if item.round_count * item.local_step_count <= MAX_GRADIENTS_PER_SENSOR]


def list_fields(recipe):
    extra_fields = {
        "sign_voting": ["is_stochastic"],
        "fedavg": ["uses_median"] if recipe.attacker_share else [],
        "fedpm": ["samples_masks"],
        "random_coding": list(CODING_FACTORS),
        "ideal_coding": ["downlink_sample_count"],
    }
    return [*FACTORS, *extra_fields.get(recipe.method, []), *CHOICES]


def score_recipe(fleets, recipe):
    ends = np.array([next(trace_baseline(fleet, recipe, 1)) for fleet in fleets])
    size_bytes, accuracy = ends.mean(0)
    slope = POINTS_PER_DOUBLING_BELOW if accuracy < REFERENCE_ACCURACY else POINTS_PER_DOUBLING_ABOVE
    cost = np.log2(size_bytes) + (REFERENCE_ACCURACY - accuracy) / slope
    print(f"cost {cost:.2f}, {size_bytes / 1000:.1f} kB, {accuracy:.2f}%: {recipe}", flush=True)
    return cost


def search_recipe(fleets, timeout_s, method):
    best, deadline_s = TUNED_RECIPES[method], time.monotonic() + timeout_s
    costs, previous_count = {best: score_recipe(fleets, best)}, 0
    while len(costs) > previous_count:
        previous_count = len(costs)
        for name in list_fields(best):
            pending = list_neighbors(best, name)
            while pending and time.monotonic() < deadline_s:
                if (recipe := pending.pop(0)) not in costs:
                    costs[recipe] = score_recipe(fleets, recipe)
                    if costs[recipe] < costs[best] - MIN_GAIN:
                        best, pending = recipe, list_neighbors(recipe, name)
    return f"best of {len(costs)}, cost {costs[best]:.2f}: {best}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("methods", nargs="+", choices=list(TUNED_RECIPES))
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--workers", type=int, default=5)
    arguments = parser.parse_args()
    tuning_fleets = [load_fleet(family, seed, arguments.workers) for family, seed in TUNING_FLEETS]
    search = partial(search_recipe, tuning_fleets, 60 * arguments.minutes)
    print(*map_in_processes(search, arguments.methods, arguments.workers), sep="\n")
