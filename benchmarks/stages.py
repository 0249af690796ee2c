"""The verdicts on staged releases, without liars and while a tenth of the sensors lie as far as they can.

    python -m benchmarks.stages cluster --seed 3031
    python -m benchmarks.stages models --seeds 3031

`cluster` runs real cloud nodes and gateways, and scripts the sensors' scores. `models` gives the verdict's
function the predictions of trained versions, some of them trained on wrong labels. Values are in percent.
"""

import tempfile
from pathlib import Path
from typing import NamedTuple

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

# By name: the range of the true gain in points, and the liars, who vouch only for a worse release
GAINS = {
    "5 worse, no liars": (-5.5, -4.5, None),
    "5 worse": (-5.5, -4.5, "random"),
    "5 worse, lying leak holders": (-5.5, -4.5, "holders"),
    "10 worse": (-12, -8, "random"),
    "better, no liars": (0.5, 3, None),
    "better": (0.5, 3, "random"),
}
MAX_DEPLOYED_GAP, TRIAL_COUNT = 7, 200  # The deployed version is within that many points of the best.
FLEETS = (1.0, 800), (1.0, 200), (0.3, 800), (0.02, 800)  # (the share of labelled sensors, all sensors)


class TrainedVersions(NamedTuple):
    """`positives` is int[version, sensor, label], `clips` int[sensor, label] and `districts` int[sensor]."""

    positives: np.ndarray
    clips: np.ndarray
    districts: np.ndarray


def measure_cluster(arguments):
    with (
        tempfile.TemporaryDirectory() as directory,
        create_cluster(Path(directory), arguments.sensors, arguments.districts) as cluster,
    ):
        fleet = ScriptedFleet(cluster, arguments.sensors, arguments.seed)
        fleet.deploy_first_release()
        for gain in [-5] * arguments.worse_count + [1] * arguments.better_count:
            details = fleet.try_release(gain, is_vouching=gain < 0 or None)
            events = ", ".join(f"{row['event']} {row['reason']}".strip() for row in details["events"])
            print(f"{gain:+} points, {details['field']['sample_size']} sampled: {events}", flush=True)
            if details["release"]["status"] == "staged":
                cluster.run("rollback", cluster.client.get_status().progress.released_version)


def count_positives(fleet, model):
    """Return int[sensor, 2]: the no-leak and the leak clips that `model` calls a leak."""
    return np.array(
        [
            np.bincount(clips.labels[predict_clips(model, clips.features)[1]], minlength=2)
            for clips in fleet.train
        ]
    )


def decide_trial(trained, pair, liars, is_vouching, labelled_share, fleet_size, rng):
    """Half of a random `fleet_size` sensors are in the sample."""
    members = rng.permutation(len(trained.clips))[:fleet_size]
    clips, counts = trained.clips[members], np.zeros((len(members), *COUNTS_SHAPE), np.int64)
    counts[:, :2] = np.stack([clips, *trained.positives[pair][:, members]], axis=2)
    has_labels = rng.random(len(members)) < labelled_share
    is_preferred = has_labels & (clips[:, 1] > 0) & (liars == "holders")
    rows = np.lexsort((rng.random(len(members)), ~is_preferred))[: len(members) // 10 * bool(liars)]
    for column, is_correct in ((1, not is_vouching), (2, is_vouching)):
        counts[rows, :2, column] = clips[rows] * [not is_correct, is_correct]
    counts[:, ClipGroup.ALARMS] = (
        counts[:, ClipGroup.NO_LEAK] + counts[:, ClipGroup.LEAK] * ~has_labels[:, None]
    )
    counts[~has_labels, :2], rows = 0, slice(len(members) // 2)
    strata = np.tile(has_labels[:, None] * (1 + (clips[:, 1:] > 0)), 2).astype(np.uint8)
    is_uniform = np.ones(len(members), np.bool_)
    sample = SampleCounts(counts[rows], trained.districts[members][rows], is_uniform[rows], strata[rows])
    return assess_stage(compare_releases(sample), True, True).decision


def train_versions(job):
    scenario = common.build_family_scenario(*job)
    fleet = load_fleet_data(scenario, worker_count=1)
    settings = replace(common.load_settings(scenario, fleet.trusted), rule="mean")
    runs = (run_in_process(scenario, variant, settings) for variant in list_fleets(fleet))
    positives = [
        count_positives(fleet, Model(settings, item, 0)) for run in runs for item in run.publications[::2]
    ]
    return TrainedVersions(np.array(positives), fleet.label_counts, fleet.sensor_districts)


def measure_verdicts(trained, seed, labelled_share, fleet_size):
    """Return the percentages of deployed and of stopped releases, by the names of GAINS. The others wait."""
    rng, results = np.random.default_rng(seed), {}
    rates = np.nanmean(trained.positives / np.where(trained.clips, trained.clips, np.nan), axis=1)
    accuracies = 50 * (1 + rates[:, 1] - rates[:, 0])
    gains, is_deployable = accuracies - accuracies[:, None], accuracies > accuracies.max() - MAX_DEPLOYED_GAP
    for name, (low, high, liars) in GAINS.items():
        if len(pairs := np.argwhere((low < gains) & (gains < high) & is_deployable[:, None])):
            decisions = [
                decide_trial(trained, pair, liars, high < 0, labelled_share, fleet_size, rng)
                for pair in rng.choice(pairs, TRIAL_COUNT)
            ]
            for decision in ("deploy", "stop"):
                results[f"{name}: {decision}"] = 100 * decisions.count(decision) / TRIAL_COUNT
    return results


def measure_models(job):
    trained = train_versions(job)
    return {
        f"{fleet_size} sensors, {labelled_share:.0%} labelled, {name}": percent
        for labelled_share, fleet_size in FLEETS
        for name, percent in measure_verdicts(trained, job[2], labelled_share, fleet_size).items()
    }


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
