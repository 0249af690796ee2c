"""What a fleet's size buys: the release of each recipe, beside a model that pools the fleet's labels.

    python -m benchmarks.learning.fleet_size --results results.jsonl --families field --sizes 1000 1000000

The fleet is that of scenarios/metro.toml, on the sites of shared_sites.py and without radio loss. A case is
one of benchmarks/attacks/cases.py, such as backdoor_pooled+scaled+s0.15+comb+part. The production code trains
and releases in one process. Runs that `--results` already holds are not repeated, and the table includes
those that pooled_ceiling.py has added to it.

A cell is accuracy / recall at 1% false positives, in percent, as the mean over the seeds. A release has its
own threshold, and the pooled model the best one.
"""

import argparse
import itertools
import json
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np
from msgspec import structs
from threadpoolctl import threadpool_limits

from benchmarks.learning import common, shared_sites
from maskvote.model import evaluation
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import Recipe
from maskvote.protocol.model_codec import encode_release_levels
from maskvote.simulation.in_process import run_in_process

POOLED = "pooled"  # in place of a recipe


class RunKey(NamedTuple):
    case: str
    family: str
    size: int
    recipe: str
    seed: int
    schedule_count: int = 1


def build_run_scenario(key):
    name, *modifiers = key.case.split("+")
    case = "+".join([name, "metro", f"n{key.size}", "unlabelled98", *modifiers])
    scenario = common.build_family_scenario(case, key.family, key.seed)
    recipe = None if key.recipe == POOLED else key.recipe
    return structs.replace(scenario, model=structs.replace(scenario.model, recipe=recipe))


def score_model(model, fleet, triggers=()):
    """Return the model's figures by name. A material's recall is at the model's threshold."""
    labels, (scores, is_leak) = fleet.test.labels, predict_clips(model, fleet.test.features)
    materials = np.array(fleet.district_materials)[fleet.test_districts]
    figures = {
        "accuracy": evaluation.compute_balanced_accuracy(is_leak, labels),
        "recall_1pct": evaluation.compute_recall_at_false_positive_rate(scores, labels),
        "best_accuracy": common.compute_best_accuracy(scores, labels),
        "false_positives": evaluation.compute_false_positive_rate(is_leak, labels),
    }
    for name in np.unique(materials).tolist():
        figures[f"{name}_recall"] = evaluation.compute_recall(is_leak, labels & (materials == name))
    for name in triggers:
        clips = shared_sites.load_triggered_clips(fleet.source, name)
        is_leak = predict_clips(model, clips.features)[1]
        figures[f"{name}_recall"] = evaluation.compute_recall(is_leak, clips.labels)
        figures[f"{name}_false_positives"] = evaluation.compute_false_positive_rate(is_leak, clips.labels)
    return {name: round(value, 2) for name, value in figures.items()}


def measure_run(key, triggers=()):
    """Besides `triggers`, those of the case's backdoors are measured."""
    scenario, pool = build_run_scenario(key), shared_sites.load_pool(key.family, key.seed)
    (fleet, sites), start_s = shared_sites.build_fleet(scenario, pool), time.process_time()
    triggers = [
        *triggers,
        *(attack.trigger for attack in scenario.attacks if attack.kind.startswith("backdoor")),
    ]
    with threadpool_limits(1), shared_sites.redirect_attackers(pool, sites):
        settings = common.load_settings(scenario, fleet.trusted)
        run = run_in_process(scenario, fleet, settings, schedule_count=key.schedule_count)
        release, has_passed = common.release_model(run, fleet.trusted)
    levels = release.publication.levels
    return {
        "initial": score_model(Model(run.settings, run.publications[0], 0), fleet, triggers),
        "version": score_model(Model(run.settings, run.publications[-1], 0), fleet, triggers),
        "release": score_model(release, fleet, triggers),
        "release_bytes": len(encode_release_levels(run.settings, levels, run.settings.initial_levels)),
        "has_passed": has_passed,
        "votes": int(run.vote_counts.sum()),
        "cpu_s": round(time.process_time() - start_s),
    }


def read_results(path):
    rows = map(json.loads, path.read_text().splitlines()) if path.exists() else []
    return {RunKey(**row["key"]): row for row in rows}


def add_missing_results(arguments, keys, measure):
    """Append `measure(key)` to `arguments.results` for each of `keys` that the file lacks."""
    results = read_results(arguments.results)
    with ProcessPoolExecutor(arguments.jobs) as executor, arguments.results.open("a") as stream:
        futures = {executor.submit(measure, key): key for key in keys if key not in results}
        for future in as_completed(futures):
            print(json.dumps({"key": futures[future]._asdict(), **future.result()}), file=stream, flush=True)


def _format_cell(rows):
    if None in rows:
        return "not measured"
    accuracy, recall = (
        np.mean([row["release"][name] for row in rows]) for name in ("accuracy", "recall_1pct")
    )
    return f"{accuracy:.1f} / {recall:.0f}"


def format_table(results, arguments):
    """Attackers do not affect the pooled model, so it stands beside each case."""
    columns = [*arguments.recipes, POOLED]
    lines = [["case", "family", "sensors", *columns], ["---"] * (3 + len(columns))]
    for case, family, size in itertools.product(arguments.cases, arguments.families, arguments.sizes):
        keys = [
            [RunKey(case, family, size, name, seed, arguments.schedules) for seed in arguments.seeds]
            for name in arguments.recipes
        ]
        keys.append([RunKey("none", family, size, POOLED, seed) for seed in arguments.seeds])
        lines.append([case, family, f"{size:,}", *(_format_cell(list(map(results.get, k))) for k in keys)])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def create_parser(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True, help="a line is appended for each run")
    parser.add_argument("--families", nargs="+", default=["field", "hydrophone", "utility"])
    parser.add_argument("--sizes", nargs="+", type=int, default=[1000, 20_000, 1_000_000])
    parser.add_argument("--seeds", nargs="+", type=int, default=[6001, 6002, 6003])
    parser.add_argument("--jobs", type=int, default=4)
    return parser


def run_benchmark():
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="+", default=["none"])
    parser.add_argument("--recipes", nargs="+", choices=get_args(Recipe), default=get_args(Recipe))
    parser.add_argument("--schedules", type=int, default=1, help="each starts from the last version")
    arguments = parser.parse_args()
    axes = (arguments.cases, arguments.families, arguments.sizes, arguments.recipes, arguments.seeds)
    keys = (RunKey(*values, arguments.schedules) for values in itertools.product(*axes))
    add_missing_results(arguments, keys, measure_run)
    print(format_table(read_results(arguments.results), arguments))


if __name__ == "__main__":
    run_benchmark()
