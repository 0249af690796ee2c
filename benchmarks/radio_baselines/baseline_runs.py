"""Trains the tuned baselines, and saves accuracy against bytes for the report.

python -m benchmarks.radio_baselines.baseline_runs RESULTS

Runs that already have a file in RESULTS are skipped.
"""

import dataclasses
from functools import cache, partial
from itertools import product

from benchmarks.radio_baselines.recipes import SCALE_FACTORS, TUNED_RECIPES
from benchmarks.radio_baselines.results import create_parser, get_result_path, save_result
from benchmarks.radio_baselines.training_run import load_fleet, trace_baseline
from maskvote.runtime.process_pool import map_in_processes

get_fleet = cache(load_fleet)


def list_variants(method_name):
    """Return (result name, recipe) for the tuned recipe and its scaled versions."""
    tuned, variants = TUNED_RECIPES[method_name], []
    for round_factor, width_factor in ((1, 1), *SCALE_FACTORS.get(method_name, ())):
        round_count, width = round(round_factor * tuned.round_count), round(width_factor * tuned.width, 2)
        recipe = dataclasses.replace(tuned, round_count=round_count, width=width)
        variants.append((f"{method_name}@{round_count}x{width}", recipe))
    return variants


def run_baseline(arguments, job):
    (name, recipe), family, seed = job
    curve = trace_baseline(get_fleet(family, seed, arguments.workers), recipe)
    values = dict(zip(("mean_bytes", "accuracies"), zip(*curve, strict=True), strict=True))
    save_result(arguments.results, name, family, seed, values)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--methods", nargs="+", default=list(TUNED_RECIPES), choices=list(TUNED_RECIPES))
    parser.add_argument("--workers", type=int, default=5)
    arguments = parser.parse_args()
    for fleet_key in product(arguments.families, arguments.seeds):
        get_fleet(*fleet_key, arguments.workers)  # before the fork
    variants = [variant for name in arguments.methods for variant in list_variants(name)]
    jobs = [
        (variant, family, seed)
        for variant, family, seed in product(variants, arguments.families, arguments.seeds)
        if not get_result_path(arguments.results, variant[0], family, seed).exists()
    ]
    map_in_processes(partial(run_baseline, arguments), jobs, arguments.workers)
