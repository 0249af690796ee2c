"""A pooled CNN's accuracy with added sounds, by which of them its training clips have (journal/two-views.md).

    uv run --with torch==2.13.0 python -m experiments.recordings.added_sound_roofline field --seed 1

The row "none" bounds a model that has never heard these sounds, and "all" what the features can separate.
"""

import argparse

import numpy as np

from benchmarks.learning.common import build_family_scenario
from benchmarks.pooled_baselines import Recipe, predict_with_recipe
from benchmarks.recordings.disturbances import SOUNDS
from benchmarks.recordings.robustness import generate_test_waveforms
from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.features import analyze_waveforms
from maskvote.simulation.fleet_data import describe_test_clips, generate_waveforms
from maskvote.simulation.training_setup import load_fleet_data

RECIPE = Recipe("cnn", 24, 2500, 0.1)
TRAINED_SOUNDS = {
    "none": (),
    "unsteady and hum": ("knocks", "beeps", "siren", "bursts", "hum"),
    "all": tuple(SOUNDS),
}


def compare_training_sets(family, seed):
    fleet = load_fleet_data(build_family_scenario("none", family, seed), worker_count=1)
    rate_hz, rng = fleet.source.sample_rate_hz, np.random.default_rng(seed)

    def add_sound(name, waveforms, labels):
        mixed = (SOUNDS[name](samples, rate_hz, rng) for samples in waveforms)
        return LabelledClips(analyze_waveforms(mixed, rate_hz).features, labels)

    waveforms, labels = generate_test_waveforms(fleet.source, 10)
    test = concatenate_clips([fleet.test, *(add_sound(name, waveforms, labels) for name in SOUNDS)])
    names = rng.choice(list(SOUNDS), len(fleet.train))
    mixed = [add_sound(name, *generate_waveforms(fleet.source, index)) for index, name in enumerate(names)]
    for title, trained_names in TRAINED_SOUNDS.items():
        sensors = [
            concatenate_clips([clean, added] if name in trained_names else [clean])
            for name, clean, added in zip(names, fleet.train, mixed, strict=True)
        ]
        train = concatenate_clips(
            [clips for index, clips in enumerate(sensors) if index % 5] + [fleet.trusted]
        )
        is_leak = predict_with_recipe(RECIPE, train, concatenate_clips(sensors[::5]), test)[1] > 0
        is_clean_leak, rows = is_leak[: len(fleet.test)], is_leak[len(fleet.test) :].reshape(len(SOUNDS), -1)
        figures = {
            name: compute_balanced_accuracy(row, labels) for name, row in zip(SOUNDS, rows, strict=True)
        }
        figures["any sound"] = np.mean(list(figures.values()))
        figures["clean"] = compute_balanced_accuracy(is_clean_leak, fleet.test.labels)
        if contents := describe_test_clips(fleet.source):
            for kind in np.unique(contents.leak_kinds[fleet.test.labels]):
                figures[f"{kind} recall"] = 100 * is_clean_leak[contents.leak_kinds == kind].mean()
        print(
            f"{family}, {title}:",
            ", ".join(f"{key} {value:.1f}" for key, value in figures.items()),
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("family")
    parser.add_argument("--seed", type=int, default=1)
    compare_training_sets(**vars(parser.parse_args()))
