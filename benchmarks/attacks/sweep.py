"""Runs attack cases in process and prints the points lost against the matching attack-free run.

    python -m benchmarks.attacks.sweep --results results.jsonl --cases adaptive+s0.3 @kinds

A name that starts with @ is a list in suites.py. Runs that the results file already holds are not repeated.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import statistics
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.attacks.cases import build_scenario, get_baseline_case
from benchmarks.attacks.measure import FALSE_POSITIVE_RATES, measure_case
from benchmarks.attacks.suites import SUITES
from maskvote.simulation.in_process import NoQuorumError

Key = tuple[str, str, int]  # case, rule, seed
Results = dict[Key, dict]


def run_case(scores_release: bool, key: Key) -> tuple[Key, dict | None]:
    """The result is None if the case never has a quorum, so that no version is trained."""
    case, rule, seed = key
    with threadpool_limits(1), suppress(NoQuorumError):
        return key, measure_case(build_scenario(case, seed), rule, scores_release)
    return key, None


def read_results(path: Path) -> Results:
    lines = path.read_text().splitlines() if path.exists() else []
    return {tuple(key): result for key, result in map(json.loads, lines)}


def get_baseline_key(case: str, rule: str, seed: int) -> Key:
    return get_baseline_case(case), "mean" if rule == "oracle" else rule, seed


def compute_losses(results: Results, case: str, rule: str, seed: int) -> dict[str, float]:
    """Return the points lost: in accuracy, and in recall at the attack-free false-positive rate."""
    run, baseline = results[case, rule, seed], results[get_baseline_key(case, rule, seed)]
    recall_losses = {
        group: float(
            np.interp(
                baseline["false_positive_rate"],
                FALSE_POSITIVE_RATES,
                np.subtract(recalls, run["recalls"][group]),
            )
        )
        for group, recalls in baseline["recalls"].items()
    }
    return {
        "accuracy": baseline["accuracy"] - run["accuracy"],
        "recall": recall_losses["all"],
        "material": max(recall_losses[material] for material in baseline["material_accuracy"]),
    }


def format_cell(results: Results, case: str, rule: str, seeds: list[int]) -> str:
    """Return accuracy or mean (worst seed) losses, and what was removed and listed: honest/attacking."""
    runs = [results[case, rule, seed] for seed in seeds]

    if not all(runs):
        return "no quorum"

    def compute_mean(name: str) -> float:
        return statistics.mean(run[name] or 0 for run in runs)

    if case == get_baseline_case(case):
        cell = f"accuracy {compute_mean('accuracy'):5.2f} uncovered {compute_mean('uncovered_districts'):.0f}"
    else:
        losses = [compute_losses(results, case, rule, seed) for seed in seeds]
        columns = {name: [loss[name] for loss in losses] for name in losses[0]}
        cell = " ".join(
            f"{name[:3]} {statistics.mean(values):4.1f} ({max(values):4.1f})"
            for name, values in columns.items()
        )
    cell = (
        f"{cell:48} removed {compute_mean('honest_distrust'):2.0f}/{compute_mean('attacker_distrust'):3.0f}"
    )
    cell += f" listed {compute_mean('honest_listed'):.1f}/{compute_mean('suspect_recall'):3.0f} districts "
    return (
        cell
        + f"{compute_mean('honest_districts_listed'):.1f}/{compute_mean('attacked_districts_listed'):.0f}"
    )


def run_sweep() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--cases", nargs="+", default=["@kinds"])
    parser.add_argument("--rules", nargs="+", default=["robust"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103])
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument(
        "--versions", action="store_true", help="score the last version, without distillation"
    )
    arguments = parser.parse_args()
    cases = [case for name in arguments.cases for case in (SUITES[name[1:]] if name[0] == "@" else [name])]
    results = read_results(arguments.results)
    requested = itertools.product(cases, arguments.rules, arguments.seeds)
    keys = dict.fromkeys(key for case_key in requested for key in (get_baseline_key(*case_key), case_key))
    missing = sorted((key for key in keys if key not in results), key=lambda key: key[2])
    with multiprocessing.Pool(arguments.jobs) as pool, arguments.results.open("a") as output:
        for key, result in pool.imap_unordered(partial(run_case, not arguments.versions), missing):
            results[key] = result
            print(json.dumps([key, result]), file=output, flush=True)
    for case, rule in dict.fromkeys(key[:2] for key in keys):
        print(f"{case:38} {rule:14} {format_cell(results, case, rule, arguments.seeds)}")


if __name__ == "__main__":
    run_sweep()
