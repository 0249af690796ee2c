"""Other ways than the maximum to combine the scores of a clip's two views (journal/two-views.md).

    python -m experiments.recordings.view_combinations runs/robustness/*-2.maskvote

The models are those that benchmarks.recordings.robustness saves. Each combination gets its own threshold on
the trusted clips.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.recordings.disturbances import SOUNDS
from benchmarks.recordings.robustness import generate_test_waveforms, print_table
from maskvote.model.evaluation import compute_balanced_accuracy, select_threshold
from maskvote.model.features import extract_features
from maskvote.model.model_file import load_model, predict_clips
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation.fleet_data import describe_test_clips, generate_fleet_data
from maskvote.simulation.scenario import BUILT_IN_SCENARIO, Scenario

COMBINATIONS = {
    "full": lambda full, steady: full,
    "steady": lambda full, steady: steady,
    "maximum": np.maximum,
    "log-sum": np.logaddexp,
    "half rise": lambda full, steady: (steady + np.maximum(full, steady)) / 2,
    "mean": lambda full, steady: (full + steady) / 2,
    "minimum": np.minimum,
}


def measure_model(path):
    (family, seed, _), model = Path(path).stem.split("-"), load_model(path)
    sizes = Scenario(seed=int(seed), fleet=BUILT_IN_SCENARIO.fleet).get_district_sizes()
    fleet = generate_fleet_data(family, int(seed), sizes, train_clips_per_sensor=0, worker_count=1)
    (waveforms, labels), rate_hz = generate_test_waveforms(fleet.source, 20), fleet.source.sample_rate_hz
    rng, contents = np.random.default_rng(0), describe_test_clips(fleet.source)
    mixed = (add_sound(samples, rate_hz, rng) for add_sound in SOUNDS.values() for samples in waveforms)
    scores = [
        [predict_clips(model, features[:, view])[0] for view in range(2)]
        for features in (fleet.trusted.features, fleet.test.features, extract_features(mixed, rate_hz))
    ]

    def measure_combination(combine):
        threshold = select_threshold(combine(*scores[0]), fleet.trusted.labels)
        is_leak, is_mixed_leak = (combine(*views) > threshold for views in scores[1:])
        figures = {
            "accuracy": compute_balanced_accuracy(is_leak, fleet.test.labels),
            "recall: added sound": 100 * is_mixed_leak[np.tile(labels, len(SOUNDS))].mean(),
            "false alarms: added sound": 100 * is_mixed_leak[~np.tile(labels, len(SOUNDS))].mean(),
        }
        if contents:
            has_only_sound = ~fleet.test.labels & (contents.sounds != "none")
            figures["false alarms: ordinary sound"] = 100 * is_leak[has_only_sound].mean()
            for kind in np.unique(contents.leak_kinds[fleet.test.labels]):
                figures[f"recall: {kind}"] = 100 * is_leak[contents.leak_kinds == kind].mean()
        return figures

    return {name: measure_combination(combine) for name, combine in COMBINATIONS.items()}


if __name__ == "__main__":
    results = map_in_processes(measure_model, sys.argv[1:], len(sys.argv) - 1)
    print_table({name: [result[name] for result in results] for name in COMBINATIONS})
