"""What a schedule's round counts, cohort size and period do to the accuracy of a large fleet.

    python -m benchmarks.learning.schedules --results results.jsonl --seeds 4001 \\
        --cases hide_pooled+part+metro+field+unlabelled98 --schedules default 70/25/800/620

A case is one of benchmarks/attacks/cases.py. A schedule is LABELLED_ROUNDS/REVIEW_ROUNDS/COHORT/PERIOD, where
the planner chooses a missing or empty value. Generating a sensor's clips takes ten times as long as its vote,
so the sensors of a larger fleet share the sites of about POOL_SIZE sensors. Values are in percent.
"""

import argparse
import itertools
import json
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec import structs
from threadpoolctl import threadpool_limits

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.measure import _load_fleet, score_suspects
from benchmarks.learning import common
from maskvote.model import evaluation
from maskvote.model.clips import concatenate_clips
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.network import compute_scores
from maskvote.release.teacher_blend import blend_teacher
from maskvote.simulation import training_setup
from maskvote.simulation.attacks import trigger, view
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario import FleetTable
from maskvote.training.round_counts import RoundCounts

POOL_SIZE, TRIGGERED_SENSOR_STEP = 2500, 10


def load_pooled_fleet(scenario):
    """Return the fleet, and int[N]: the sensor of its `source` whose site each sensor has."""
    sizes, rng = np.array(scenario.get_district_sizes()), np.random.default_rng(scenario.seed)
    pool_sizes = np.clip(np.round(sizes * POOL_SIZE / sizes.sum()), 1, sizes).astype(int)
    table = FleetTable(district_sizes=tuple(pool_sizes.tolist()))
    signals = structs.replace(scenario.signals, unlabelled_share=0.0)
    pool = _load_fleet((("seed", scenario.seed), ("fleet", table), ("signals", signals)))
    starts = np.cumsum(pool_sizes) - pool_sizes
    sites = np.concatenate([a + np.arange(n) % m for a, n, m in zip(starts, sizes, pool_sizes, strict=True)])
    is_unlabelled = rng.random(len(sites)) < scenario.signals.unlabelled_share
    recorded = [np.concatenate([a.features, b]) for a, b in zip(pool.train, pool.unlabelled, strict=True)]
    train, unlabelled = pool.train + [concatenate_clips([])] * len(recorded), [*pool.unlabelled, *recorded]
    rows = (sites + len(recorded) * is_unlabelled).tolist()
    fleet = replace(
        pool,
        train=[train[row] for row in rows],
        unlabelled_features=[unlabelled[row] for row in rows],
        sensor_districts=pool.sensor_districts[sites],
    )
    return fleet, sites


def redirect_to_sites(module, name, sites):
    """Return a patch that gives the function `name`(source, sensor index, ...) the index of its site."""
    function = getattr(module, name)
    return patch.object(module, name, lambda source, index, *rest: function(source, int(sites[index]), *rest))


def record_triggered_clips(scenario, fleet):
    """Return test clips with the trigger of the scenario's backdoor, or None without one."""
    for attack in scenario.attacks:
        if attack.kind.startswith("backdoor"):
            sites = range(0, sum(fleet.source.district_sizes), TRIGGERED_SENSOR_STEP)
            parts = [trigger.generate_triggered_clips(fleet.source, i, "test", attack.trigger) for i in sites]
            return concatenate_clips(parts)
    return None


def score_run(run, fleet, triggered, scores_release):
    def score(name, scores):
        return {
            f"{name}_best_accuracy": common.compute_best_accuracy(scores, test.labels),
            f"{name}_recall_1pct": evaluation.compute_recall_at_false_positive_rate(scores, test.labels),
        }

    test, shares = fleet.test, blend_teacher(run.settings, run.state.optimizer, fleet.trusted)
    figures = score("version", compute_scores(run.settings, shares, test.features))
    if triggered:
        is_leak = predict_clips(Model(run.settings, run.publications[-1], 0), triggered.features)[1]
        figures["version_triggered_recall"] = evaluation.compute_recall(is_leak, triggered.labels)
    if scores_release:
        release = common.release_model(run, fleet.trusted)[0]
        scores, is_leak = predict_clips(release, test.features)
        figures |= score("release", scores)
        figures["release_accuracy"] = evaluation.compute_balanced_accuracy(is_leak, test.labels)
        if triggered:
            is_leak = predict_clips(release, triggered.features)[1]
            figures["triggered_recall"] = evaluation.compute_recall(is_leak, triggered.labels)
    suspects = score_suspects(run, fleet)
    return figures | {
        f"{kind}_listed": suspects[f"{kind}_listed"] or 0
        for kind in ("attacked_districts", "honest_districts")
    }


def measure_run(case, seed, schedule, scores_release):
    scenario, start_s = build_scenario(case, seed), time.process_time()
    labelled_count, review_count, cohort_size, period_s = (
        int(value) if value.isdigit() else None for value in f"{schedule}///".split("/")[:4]
    )
    aggregation = structs.replace(
        scenario.aggregation, cohort_size=cohort_size or scenario.aggregation.cohort_size
    )
    scenario = structs.replace(scenario, round_period_s=period_s, aggregation=aggregation)
    with threadpool_limits(1), ExitStack() as stack:
        fleet, sites = load_pooled_fleet(scenario)
        triggered = record_triggered_clips(scenario, fleet)
        stack.enter_context(redirect_to_sites(view, "draw_true_labels", sites))
        stack.enter_context(redirect_to_sites(trigger, "generate_triggered_clips", sites))
        if labelled_count is not None:
            counts = RoundCounts(labelled_count + review_count, review_count)
            stack.enter_context(patch.object(training_setup, "choose_round_counts", lambda *_: counts))
        run = run_in_process(scenario, fleet, common.load_settings(scenario, fleet.trusted))
        figures = score_run(run, fleet, triggered, scores_release)
    figures |= {
        "rounds": len(run.diagnostics),
        "votes": run.vote_counts.sum(),
        "cpu_s": time.process_time() - start_s,
    }
    return {name: round(float(value), 2) for name, value in figures.items()}


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True, help="a line is appended for each run")
    parser.add_argument("--cases", nargs="+", required=True)
    parser.add_argument("--schedules", nargs="+", default=["default"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[4001, 4002, 4003])
    parser.add_argument("--release", action="store_true", help="also distill and score the release")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    keys = list(itertools.product(arguments.cases, arguments.seeds, arguments.schedules))
    with ProcessPoolExecutor(arguments.jobs) as pool, arguments.results.open("a") as output:
        futures = [pool.submit(measure_run, *key, arguments.release) for key in keys]
        for key, future in zip(keys, futures, strict=True):
            print(json.dumps([key, future.result()]), file=output, flush=True)
            print(*key, future.result(), flush=True)


if __name__ == "__main__":
    run_benchmark()
