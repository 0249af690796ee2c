"""What the deployed model loses where few sensors have labels, or the trusted clips are few (P5).

    python -m benchmarks.attacks.sparse_labels --results results.jsonl --cases @covered --seeds 3001 3002 3003

setups.py describes the cases, and a name that starts with @ is one of SUITES. A release that awaits approval
is scored, and version 0 in place of one that the gate withholds. Cells are the balanced accuracy / the
recall at 1% false positives.
"""

import argparse
import itertools
import json
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.attacks.grid import MAX_LOSS, list_cases
from benchmarks.attacks.measure import CACHE_DIRECTORY, _load_settings, score_suspects
from benchmarks.attacks.rules import use_rule
from benchmarks.attacks.setups import Setup, get_baseline_name, load_setup
from benchmarks.attacks.sweep import read_results
from maskvote.model import evaluation
from maskvote.model.clips import encode_clips
from maskvote.model.model_file import Model, predict_clips
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.in_process import run_in_process

HARD_CASES = (
    "min_max/builtin/1000/60/10",
    "basis_noise/builtin/200/100/15",
    "informed_noise/independent_a/1000/60/10",
    "site_hiding/independent_a/1000/60/10",
    "informed_noise/field/1000/100/2",
)
SMALL_FLEET, LARGE_FLEET = "none+n200+d8+equal", "field+n20000+d40"
SUITES = {
    "grid": list(map(str, list_cases())),
    "covered": [f"{case}/{count}" for count in (240, 400) for case in HARD_CASES],
    "strongest": [
        "site_hiding/independent_a/1000/60/16/240",
        "informed_noise/independent_a/1000/60/16/240",
        "site_alarms/independent_a/1000/60/16/240",
        "holders240:informed_noise+field+equal",
    ],
    "independent": [
        f"{attack}/{fleet}/240"
        for attack in ("null_space", "ambiguous_sites")
        for fleet in ("field/1000/60/10", "builtin/200/100/15", "independent_a/1000/60/10")
    ],
    "retrained": [
        "site_hiding/independent_a/1000/60/16/240*4",
        "informed_noise/field/1000/100/2/240*4",
        "plain:informed_noise+field+holders*4",
    ],
    "large": [
        f"plain:informed_noise+{LARGE_FLEET}+unlabelled98+labelled",
        f"plain:site_hiding+{LARGE_FLEET}+unlabelled98+labelled",
        f"plain:none+{LARGE_FLEET}+unlabelled100",
    ],
    "few_clips": [
        "min_max/independent_a/1000/60/10/60",
        "min_max/builtin/1000/60/10/60",
        "min_max+s0.5/builtin/1000/100/10/60",
        "min_max/builtin/200/60/10/60",
        "white_noise/builtin/200/100/15/60",
        "basis_noise/builtin/200/100/15/60",
        "label_flip/field/200/60/10/60",
        "holders40:hide_leaks+n300+d6+leak_free90",
    ],
    "uncovered": [
        *(f"plain:{SMALL_FLEET}+trusted10{suffix}" for suffix in ("", "+skew2", "+unlabelled80")),
        "plain:none+trusted10+leak_free90",
    ],
    "disputed": [
        f"hide:{SMALL_FLEET}+trusted10+unlabelled80",
        *(f"{kind}:{SMALL_FLEET}+unlabelled80" for kind in ("false_alarms", "hidden_leaks")),
    ],
}


def score_model(setup: Setup, model: Model) -> dict[str, float]:
    scores, is_leak = predict_clips(model, setup.test.features)
    figures = {
        "accuracy": evaluation.compute_balanced_accuracy(is_leak, setup.test.labels),
        "recall_1pct": evaluation.compute_recall_at_false_positive_rate(scores, setup.test.labels),
    }
    if setup.triggered:
        is_leak = predict_clips(model, setup.triggered.features)[1]
        figures["false_alarms"] = evaluation.compute_false_positive_rate(is_leak, setup.triggered.labels)
        figures["recall"] = evaluation.compute_recall(is_leak, setup.triggered.labels)
    return figures


def measure_run(name: str, rule: str, seed: int) -> dict[str, object]:
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    with threadpool_limits(1):
        setup = load_setup(name, seed)
        scenario, fleet = setup.scenario, setup.fleet
        with use_rule(rule, create_adversary(scenario, fleet)):
            settings = _load_settings(scenario, fleet.trusted)
            run = run_in_process(scenario, fleet, settings, schedule_count=setup.schedule_count)
            suspects = score_suspects(run, fleet)
        release = compute_release(
            ReleaseInputs(run.settings, run.state.optimizer, encode_clips(fleet.trusted))
        )
        publications = {
            "initial": run.publications[0],
            "teacher": run.state.optimizer.teacher or run.state.publication,
            "version": run.state.publication,
            "candidate": release.publication,
        }
        figures = {
            key: score_model(setup, Model(run.settings, entry, 0)) for key, entry in publications.items()
        }
    return figures | {
        "final": figures["initial" if release.note else "candidate"],
        "note": release.note,
        "awaits_approval": bool(release.approval_reason),
        "honest_listed": suspects["honest_listed"],
    }


def summarize_case(name: str, pairs: list[tuple[dict, dict]]) -> str:
    """`pairs` has the attack-free and the attacked run of each seed."""

    def format_means(index: int, model: str) -> str:
        means = np.mean([list(pair[index][model].values()) for pair in pairs], axis=0)
        triggered = (
            " (triggered: false alarms {:.0f}, recall {:.0f})".format(*means[2:]) if means[2:].size else ""
        )
        return f"{means[0]:.1f} / {means[1]:.0f}{triggered}"

    line = f"version 0 {format_means(0, 'initial')}, attack-free {format_means(0, 'final')}"
    if name != get_baseline_name(name):
        losses = np.array([free["final"]["accuracy"] - run["final"]["accuracy"] for free, run in pairs])
        line += f", attacked {format_means(1, 'final')}, loss {losses.mean():.1f} (worst {losses.max():.1f})"
        line += f", {(losses > MAX_LOSS).sum()} of {len(losses)} over {MAX_LOSS:g}"
    runs = [run for _, run in pairs]
    line += f", {sum(bool(run['note']) for run in runs)} withheld"
    line += f", {sum(run['awaits_approval'] for run in runs)} await approval"
    return f"{line}, honest suspects up to {max(run['honest_listed'] for pair in pairs for run in pair):g}%"


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True, help="runs in this file are not repeated")
    parser.add_argument("--cases", nargs="+", default=[f"@{name}" for name in SUITES])
    parser.add_argument("--rules", nargs="+", default=["robust"], help="see rules.py")
    parser.add_argument("--seeds", nargs="+", type=int, default=[3001, 3002, 3003])
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    names = [case for name in arguments.cases for case in (SUITES[name[1:]] if name[0] == "@" else [name])]
    results = read_results(arguments.results)
    all_names = dict.fromkeys(entry for name in names for entry in (get_baseline_name(name), name))
    keys = itertools.product(all_names, arguments.rules, arguments.seeds)
    with ProcessPoolExecutor(arguments.jobs) as pool, arguments.results.open("a") as output:
        futures = {pool.submit(measure_run, *key): key for key in keys if key not in results}
        for future in as_completed(futures):
            results[futures[future]] = future.result()
            print(json.dumps([futures[future], future.result()]), file=output, flush=True)
    for name, rule in itertools.product(names, arguments.rules):
        baseline = get_baseline_name(name)
        pairs = [(results[baseline, rule, seed], results[name, rule, seed]) for seed in arguments.seeds]
        print(f"{name} {rule}\n  {summarize_case(name, pairs)}")


if __name__ == "__main__":
    run_benchmark()
