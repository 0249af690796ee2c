"""Accuracy of a released model on clips with recorder artifacts and added sounds, and its uncertain clips.

    python -m benchmarks.recordings.robustness --seeds 901 902 --feature-versions 1 2

Each run trains the default fleet in one process, without attackers. Values are in percent. A loss is the
balanced accuracy on the same clips without the disturbance, less that with it.
"""

import argparse
import os
from functools import partial
from itertools import product
from pathlib import Path
from typing import get_args
from unittest import mock

import numpy as np

from benchmarks.recordings.disturbances import ARTIFACTS, FAULTS, SOUNDS
from maskvote.model.assessment import assess_clips
from maskvote.model.clips import encode_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.features import analyze_waveforms, extract_features
from maskvote.model.model_file import Model, load_model, predict_clips, save_model
from maskvote.model.settings import Recipe
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation import fleet_data
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario import BUILT_IN_SCENARIO, ModelTable, Scenario, SignalsTable
from maskvote.simulation.signals import FAMILY_NAMES
from maskvote.simulation.training_setup import load_fleet_data

DISTURBED_SENSOR_STRIDE = 4


def train_release(scenario, fleet):
    run = run_in_process(scenario, fleet)
    release = compute_release(ReleaseInputs(run.settings, run.state.optimizer, encode_clips(fleet.trusted)))
    return Model(run.settings, release.publication, len(run.publications) - 1, release.novelty)


def measure_fleet(model, fleet):
    """Return the figures of the fleet's own test clips, by name."""
    is_leak, labels = predict_clips(model, fleet.test.features)[1], fleet.test.labels
    figures = {
        "accuracy": compute_balanced_accuracy(is_leak, labels),
        "false alarms": 100 * is_leak[~labels].mean(),
    }
    if contents := fleet_data.describe_test_clips(fleet.source):
        for kind in np.unique(contents.leak_kinds[labels]):
            figures[f"recall: {kind}"] = 100 * is_leak[contents.leak_kinds == kind].mean()
        figures["false alarms: any sound"] = 100 * is_leak[~labels & (contents.sounds != "none")].mean()
        for sound in np.unique(contents.sounds):
            figures[f"false alarms: {sound}"] = 100 * is_leak[~labels & (contents.sounds == sound)].mean()
    return figures


def measure_disturbances(model, waveforms, labels, rate_hz):
    def assess_disturbed(disturb):
        rng = np.random.default_rng(model.settings.seed)
        disturbed = (disturb(samples, rate_hz, rng) for samples in waveforms)
        return assess_clips(
            model, analyze_waveforms(disturbed, rate_hz, model.settings.scaling.feature_version)
        )

    def measure_accuracy(disturb):
        return compute_balanced_accuracy(assess_disturbed(disturb).is_leak, labels)

    clean = assess_disturbed(lambda samples, *_: samples)
    accuracy = compute_balanced_accuracy(clean.is_leak, labels)
    figures = {f"loss: {name}": accuracy - measure_accuracy(disturb) for name, disturb in ARTIFACTS.items()}
    results = {f"accuracy: {name}": assess_disturbed(disturb) for name, disturb in SOUNDS.items()}
    sounds = {name: compute_balanced_accuracy(result.is_leak, labels) for name, result in results.items()}
    is_caught = [(result.is_leak == labels) | result.is_uncertain for result in results.values()]
    figures["right or uncertain: any sound"] = 100 * np.mean(is_caught)
    figures |= {"accuracy: any added sound": np.mean(list(sounds.values())), **sounds}
    figures["uncertain: ordinary"] = 100 * clean.is_uncertain.mean()
    for name, disturb in FAULTS.items():
        figures[f"uncertain: {name}"] = 100 * assess_disturbed(disturb).is_uncertain.mean()
    return figures


def generate_test_waveforms(source, stride=DISTURBED_SENSOR_STRIDE):
    """Return (waveforms, labels) of every `stride`-th sensor."""
    sensors = range(0, sum(source.district_sizes), stride)
    parts = [fleet_data.generate_waveforms(source, index, "test") for index in sensors]
    return tuple(map(np.concatenate, zip(*parts, strict=True)))


def measure_run(model_directory, recipe, job):
    feature_version, family, seed = job
    scenario = Scenario(
        seed=seed,
        fleet=BUILT_IN_SCENARIO.fleet,
        signals=SignalsTable(family=family),
        model=ModelTable(recipe=recipe),
    )
    with mock.patch.object(
        fleet_data, "extract_features", partial(extract_features, feature_version=feature_version)
    ):
        fleet = load_fleet_data(scenario, worker_count=1)
    path = model_directory / f"{family}-{seed}-{feature_version}.maskvote"
    save_model(path, train_release(scenario, fleet))
    model, clips = load_model(path), generate_test_waveforms(fleet.source)
    return measure_fleet(model, fleet) | measure_disturbances(model, *clips, fleet.source.sample_rate_hz)


def print_table(runs_by_family):
    """Print each figure's mean for each family, then its mean and its range over all runs."""
    all_runs = [run for runs in runs_by_family.values() for run in runs]
    print(" " * 30, *(f"{name[-10:]:>10}" for name in [*runs_by_family, "mean", "lowest", "highest"]))
    for name in dict.fromkeys(name for run in all_runs for name in run):
        columns = [
            [run[name] for run in runs if name in run] for runs in [*runs_by_family.values(), all_runs]
        ]
        columns += [[min(columns[-1])], [max(columns[-1])]]
        print(f"{name:30}", *(f"{np.mean(column):10.1f}" if column else " " * 10 for column in columns))


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--families", nargs="+", default=FAMILY_NAMES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[901])
    parser.add_argument("--feature-versions", type=int, nargs="+", default=[2])
    parser.add_argument("--recipe", choices=get_args(Recipe))
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--model-directory", type=Path, default=Path("runs/robustness"))
    arguments = parser.parse_args()
    os.environ.pop("MASKVOTE_CLIP_CACHE", None)  # it holds the default specification only
    arguments.model_directory.mkdir(parents=True, exist_ok=True)
    jobs = list(product(arguments.feature_versions, arguments.families, arguments.seeds))
    runs = iter(
        map_in_processes(
            partial(measure_run, arguments.model_directory, arguments.recipe), jobs, arguments.workers
        )
    )
    for feature_version in arguments.feature_versions:
        print(f"\nFeature specification {feature_version}")
        print_table({family: [next(runs) for _ in arguments.seeds] for family in arguments.families})


if __name__ == "__main__":
    run_benchmark()
