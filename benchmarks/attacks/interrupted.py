"""Releases from the middle of a schedule, as an interval, `configure --rounds` or `rollback` makes them.

    python -m benchmarks.attacks.interrupted --seeds 4001 4002 4003

Each case of setups.py is trained with and without its attack. Values are balanced accuracies in percent of
each step's release, as attack-free / attacked. A * marks one that the gate withholds or holds for approval.
"""

import argparse
from functools import partial
from itertools import product
from unittest.mock import patch

from benchmarks.attacks.setups import get_baseline_name, load_setup
from benchmarks.learning.common import load_settings
from maskvote.model.clips import encode_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation import in_process

CASES = (
    "plain:preserve_errors+n320+d8+equal+field+unlabelled86+labelled",
    "holders240:hide_leaks+n300+d6+leak_free90",
)


def measure_releases(name, seed, steps):
    """Return the text of version 0's accuracy, and of each step's release."""
    setup, optimizers, run_round = load_setup(name, seed), {}, in_process.run_round

    def record_round(*arguments):
        state, diagnostics = run_round(*arguments)
        optimizers[state.optimizer.step] = state.optimizer
        return state, diagnostics

    with patch.object(in_process, "run_round", record_round):
        settings = load_settings(setup.scenario, setup.fleet.trusted)
        run = in_process.run_in_process(setup.scenario, setup.fleet, settings)

    def format_accuracy(publication):
        is_leak = predict_clips(Model(run.settings, publication, 0), setup.test.features)[1]
        return f"{compute_balanced_accuracy(is_leak, setup.test.labels):.1f}"

    texts = [format_accuracy(run.publications[0])]
    for step in steps:
        result = compute_release(
            ReleaseInputs(run.settings, optimizers[step], encode_clips(setup.fleet.trusted))
        )
        texts.append(format_accuracy(result.publication) + "*" * bool(result.note or result.approval_reason))
    return texts


def describe_case(steps, job):
    name, seed = job
    honest, attacked = (measure_releases(case, seed, steps) for case in (get_baseline_name(name), name))
    pairs = (f"step {step} {a} / {b}" for step, a, b in zip(steps, honest[1:], attacked[1:], strict=True))
    return f"{name} {seed}: version 0 {honest[0]}, {', '.join(pairs)}"


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", default=CASES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[4001, 4002, 4003])
    parser.add_argument("--steps", type=int, nargs="+", default=[22, 30, 31, 35, 50])
    parser.add_argument("--workers", type=int, default=6)
    arguments = parser.parse_args()
    jobs = list(product(arguments.cases, arguments.seeds))
    with start_jobs(partial(describe_case, arguments.steps), jobs, arguments.workers, 1) as rows:
        for row in rows:
            print(row, flush=True)


if __name__ == "__main__":
    run_benchmark()
