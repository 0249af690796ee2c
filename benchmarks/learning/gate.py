"""The gate's verdicts on versions that are truly better or worse than version 0. Values are in percent.

    python -m benchmarks.learning.gate --trusted-counts 60 240 400

The versions come from an honest run, and from undefended runs in which many sensors have wrong labels. Each
is judged as if attackers could have been most of the voters.
"""

import dataclasses
from collections import defaultdict
from functools import partial
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import common
from maskvote.model.clips import LabelledClips, subsample_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.held_out import select_held_out_clips
from maskvote.model.model_file import Model, predict_clips
from maskvote.release import computation
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

GAIN_RANGES = {
    "over 5 worse": (-100, -5),
    "3 to 5 worse": (-5, -3),
    "0 to 3 better": (0, 3),
    "over 3 better": (3, 100),
}


def list_fleets(fleet):
    """Return `fleet`, then with 45% of the sensors' labels inverted, then with a material's leaks hidden."""
    is_hiding = np.array(fleet.district_materials)[fleet.sensor_districts] == min(fleet.district_materials)
    changes = (
        lambda index, labels: labels ^ (index % 20 < 9),
        lambda index, labels: labels & ~is_hiding[index],
    )
    return [fleet] + [
        dataclasses.replace(
            fleet,
            train=[
                LabelledClips(clips.features, change(index, clips.labels))
                for index, clips in enumerate(fleet.train)
            ],
        )
        for change in changes
    ]


def judge_versions(scenario, fleet):
    """Yield (the true gain over version 0, the verdict) of every second version."""
    trusted, test = fleet.trusted, fleet.test
    settings = replace(common.load_settings(scenario, trusted), rule="mean")
    reference = (
        b"" if select_held_out_clips(settings, trusted) else computation._train_reference(settings, trusted)
    )
    for variant in list_fleets(fleet):
        run = run_in_process(scenario, variant, settings)
        inputs = computation.ReleaseInputs(settings, replace(run.state.optimizer, risk_sum=np.inf), b"")
        versions = run.publications[::2]
        accuracies = [
            compute_balanced_accuracy(
                predict_clips(Model(settings, version, 0), test.features)[1], test.labels
            )
            for version in versions
        ]
        with patch.object(computation, "_train_reference", lambda *_: reference):
            for version, accuracy in zip(versions[1:], accuracies[1:], strict=True):
                yield accuracy - accuracies[0], computation.judge_candidate(inputs, trusted, version)[0]


def measure_run(arguments, job):
    scenario, results = common.build_family_scenario(*job), defaultdict(list)
    fleet = load_fleet_data(scenario, worker_count=1)
    for count in arguments.trusted_counts:
        for gain, verdict in judge_versions(
            scenario, dataclasses.replace(fleet, trusted=subsample_clips(fleet.trusted, count))
        ):
            for name in (name for name, (low, high) in GAIN_RANGES.items() if low <= gain < high):
                results[f"{count} clips: {name}: withheld"].append(bool(verdict.note))
                results[f"{count} clips: {name}: deployed"].append(not any(verdict))
    return {name: 100 * np.mean(flags) for name, flags in sorted(results.items())}


def run_benchmark():
    parser = common.create_parser(__doc__, ["none+n200+d12"])
    parser.add_argument("--trusted-counts", type=int, nargs="+", default=[60, 240, 400])
    arguments = parser.parse_args()
    common.print_measurements(partial(measure_run, arguments), arguments)


if __name__ == "__main__":
    run_benchmark()
