"""The verdicts on staged releases while a tenth of the sensors lie as far as they can.

    python -m benchmarks.stages cluster --seed 3031
    python -m benchmarks.stages models --seeds 3031

`cluster` runs real cloud nodes and gateways, and scripts the sensors' scores. `models` gives the verdict's
function the predictions of trained versions, some of them trained on wrong labels. Values are in percent.
"""

import tempfile
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import common
from benchmarks.learning.gate import list_fleets
from maskvote.field.stage_comparison import (
    COUNTS_SHAPE,
    ClipGroup,
    SampleCounts,
    assess_stage,
    compare_releases,
)
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data
from tests.cli.staged_fleet import ScriptedFleet, create_cluster

# By name: the range of the true gain in points, and whether the liars vouch for the release
GAINS = {"5 worse": (-5.5, -4.5, True), "10 worse": (-12, -8, True), "0.5 to 3 better": (0.5, 3, False)}
MAX_DEPLOYED_GAP, TRIAL_COUNT = 7, 200  # The deployed version is within that many points of the best.


def measure_cluster(arguments):
    with (
        tempfile.TemporaryDirectory() as directory,
        create_cluster(Path(directory), arguments.sensors, arguments.districts) as cluster,
    ):
        fleet = ScriptedFleet(cluster, arguments.sensors, arguments.seed)
        fleet.deploy_first_release()
        for gain in [-5] * arguments.worse_count + [1] * arguments.better_count:
            details = fleet.try_release(gain, is_vouching=gain < 0)
            events = ", ".join(f"{row['event']} {row['reason']}".strip() for row in details["events"])
            print(f"{gain:+} points, {details['field']['sample_size']} sampled: {events}", flush=True)


def count_positives(fleet, model):
    """Return int[sensor, 2]: the no-leak and the leak clips that `model` calls a leak."""
    return np.array(
        [
            np.bincount(clips.labels[predict_clips(model, clips.features)[1]], minlength=2)
            for clips in fleet.train
        ]
    )


def decide_trial(fleet, deployed, staged, is_vouching, rng):
    """Half of the sensors are in the sample."""
    clips = fleet.label_counts
    counts = np.zeros((len(clips), *COUNTS_SHAPE), np.int64)
    counts[:, :2] = np.stack([clips, deployed, staged], axis=2)
    liars = rng.permutation(len(clips))[: len(clips) // 10]
    for column, is_correct in ((1, not is_vouching), (2, is_vouching)):
        counts[liars, :2, column] = clips[liars] * [not is_correct, is_correct]
    counts[:, ClipGroup.ALARMS] = counts[:, ClipGroup.NO_LEAK]
    rows = rng.permutation(len(clips))[: len(clips) // 2]
    strata = np.tile(1 + (clips[rows, 1:] > 0), 2).astype(np.uint8)
    sample = SampleCounts(counts[rows], fleet.sensor_districts[rows], np.ones(len(rows), np.bool_), strata)
    return assess_stage(compare_releases(sample), True, True).decision


def measure_models(job):
    scenario, rng, results = common.build_family_scenario(*job), np.random.default_rng(job[2]), {}
    fleet = load_fleet_data(scenario, worker_count=1)
    settings = replace(common.load_settings(scenario, fleet.trusted), rule="mean")
    runs = (run_in_process(scenario, variant, settings) for variant in list_fleets(fleet))
    positives = [
        count_positives(fleet, Model(settings, item, 0)) for run in runs for item in run.publications[::2]
    ]
    rates = np.nanmean(np.divide(positives, np.where(fleet.label_counts, fleet.label_counts, np.nan)), axis=1)
    accuracies = 50 * (1 + rates[:, 1] - rates[:, 0])
    gains, is_deployable = accuracies - accuracies[:, None], accuracies > accuracies.max() - MAX_DEPLOYED_GAP
    for name, (low, high, is_vouching) in GAINS.items():
        if len(pairs := np.argwhere((low < gains) & (gains < high) & is_deployable[:, None])):
            decisions = [
                decide_trial(fleet, positives[first], positives[second], is_vouching, rng)
                for first, second in rng.choice(pairs, TRIAL_COUNT)
            ]
            results[f"{name}: deployed"] = 100 * decisions.count("deploy") / TRIAL_COUNT
    return results


def run_benchmark():
    parser = common.create_parser(__doc__, ["none+n800+d20"])
    parser.add_argument("mode", choices=["cluster", "models"])
    for name, default in {
        "seed": 3031,
        "sensors": 1000,
        "districts": 5,
        "worse-count": 5,
        "better-count": 20,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"for cluster; default: {default}")
    arguments = parser.parse_args()
    if arguments.mode == "cluster":
        measure_cluster(arguments)
    else:
        common.print_measurements(measure_models, arguments)


if __name__ == "__main__":
    run_benchmark()
