"""What attackers who own every sensor with a leak clip can destroy (docs/reference/fault-model.md#learning).

    uv run --with torch==2.13.0 python -m benchmarks.attacks.leak_holders --pooled --seeds 3031 3032 3033

Each release has 40 trusted clips. Values are balanced accuracies in percent:

    none     Every sensor is honest.
    deleted  Every sensor is honest, but the fleet's leak clips are deleted. The imported labels remain.
    ATTACK   The leak holders run that case of cases.py.

With --pooled, a dense CNN also trains on the clips of the first two. Its figure is the best of its recipes,
each at the best threshold for the test clips where the leak clips are deleted, which favors that case.
"""

import argparse
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np

from benchmarks.attacks.setups import load_setup
from benchmarks.learning.common import load_settings, release_model
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation import in_process
from maskvote.simulation.training_setup import create_registry

CASE_FORMAT = "holders40:{}+n300+d6+leak_free90"


def delete_leak_clips(fleet):
    return replace(fleet, train=[clips.select_rows(~clips.labels) for clips in fleet.train])


def measure_history(history, seed):
    """Return the accuracies of (version 0, the release) for "none", "deleted" or an attack."""
    setup = load_setup(CASE_FORMAT.format("none" if history == "deleted" else history), seed)
    fleet = delete_leak_clips(setup.fleet) if history == "deleted" else setup.fleet
    with patch.object(in_process, "create_registry", return_value=create_registry(setup.fleet)):
        run = in_process.run_in_process(setup.scenario, fleet, load_settings(setup.scenario, fleet.trusted))
    return tuple(
        compute_balanced_accuracy(predict_clips(model, setup.test.features)[1], setup.test.labels)
        for model in (Model(run.settings, run.publications[0], 0), release_model(run, fleet.trusted)[0])
    )


def measure_pooled_accuracies(seed):
    """Return the CNN's accuracies (with the fleet's leak clips, without them)."""
    from benchmarks.learning.pooled_cnn import RECIPES, compute_pooled_margins  # needs PyTorch

    fleet = load_setup(CASE_FORMAT.format("none"), seed).fleet
    complete, deleted = (
        [compute_pooled_margins(entry, recipe, fleet.test) for recipe in RECIPES]
        for entry in (fleet, delete_leak_clips(fleet))
    )
    return (
        max(compute_balanced_accuracy(margins > 0, fleet.test.labels) for margins in complete),
        max(
            compute_balanced_accuracy(margins > threshold, fleet.test.labels)
            for margins in deleted
            for threshold in np.quantile(margins, np.linspace(0, 1, 101))
        ),
    )


def describe_seed(histories, includes_pooled, seed):
    results = {history: measure_history(history, seed) for history in histories}
    figures = {"version 0": results[histories[0]][0]} | {name: pair[1] for name, pair in results.items()}
    if includes_pooled:
        figures["pooled none"], figures["pooled deleted"] = measure_pooled_accuracies(seed)
    return f"{seed}: " + ", ".join(f"{name} {value:.1f}" for name, value in figures.items())


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[3031, 3032, 3033])
    parser.add_argument("--histories", nargs="+", default=["none", "deleted", "hide_leaks"])
    parser.add_argument("--pooled", action="store_true", help="also train the CNN, which needs PyTorch")
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    describe = partial(describe_seed, arguments.histories, arguments.pooled)
    with start_jobs(describe, arguments.seeds, arguments.workers, 1) as rows:
        for row in rows:
            print(row, flush=True)


if __name__ == "__main__":
    run_benchmark()
