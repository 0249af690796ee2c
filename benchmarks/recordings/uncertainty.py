"""What `uncertain` recovers of the labels that a backdoor changes, and what it costs. Values are in percent.

    python -m benchmarks.recordings.uncertainty --seeds 911 --cases none reverse:weak_ten_bands

The poisoning is that of experiments/challenges/run.py. A clip is "caught" if its label is right or uncertain:
by novelty format 1, by the release's novelty, and on a sensor that has heard HISTORY_CLIP_COUNT clips before.
"""

from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import common
from benchmarks.learning.backdoors import MEASURED_SENSORS
from experiments.challenges.run import poison_fleet
from experiments.challenges.triggers import CHALLENGE_TRIGGERS
from maskvote.model.assessment import assess_clips
from maskvote.model.features import ClipAnalysis, extract_features
from maskvote.model.novelty import fit_novelty
from maskvote.model.sound_history import mark_changed_clips
from maskvote.simulation.attacks.trigger import TRIGGERS, generate_triggered_clips
from maskvote.simulation.fleet_data import create_site
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

HISTORY_CLIP_COUNT = 30


def assess_features(model, features):
    return assess_clips(model, ClipAnalysis(features, np.ones(len(features)), np.zeros(len(features))))


def record_history(source, index, clip_count):
    waveforms = create_site(source, index).generate_clips(
        np.random.default_rng(index), np.zeros(clip_count, bool)
    )
    return extract_features(waveforms, source.sample_rate_hz)


def list_sensor_flags(model, features):
    return mark_changed_clips(model.settings.scaling, features, assess_features(model, features)).is_uncertain


@patch.dict(TRIGGERS, CHALLENGE_TRIGGERS)
def measure_run(job):
    attack, _, trigger = job[0].partition(":")
    scenario = common.build_family_scenario("none" if trigger else attack, *job[1:])
    fleet, label = load_fleet_data(scenario, worker_count=1), attack == "poison"
    run = run_in_process(scenario, poison_fleet(fleet, trigger, label) if trigger else fleet)
    model, sensors = common.release_model(run, fleet.trusted)[0], range(len(fleet.train))[MEASURED_SENSORS]
    models = {
        "format 1": replace(model, novelty=fit_novelty(model.settings.scaling, fleet.trusted.features)),
        "release": model,
    }
    if trigger:
        clip_sets = [generate_triggered_clips(fleet.source, index, "test", trigger) for index in sensors]
        parts, sensor_flags = [clips.features[clips.labels == label] for clips in clip_sets], []
        for index, part in zip(sensors, parts, strict=True):
            history = record_history(fleet.source, index, HISTORY_CLIP_COUNT)
            sensor_flags += [list_sensor_flags(model, np.vstack([history, [clip]]))[-1] for clip in part]
        features = np.concatenate(parts)
    else:
        histories = (record_history(fleet.source, index, 2 * HISTORY_CLIP_COUNT) for index in sensors)
        features, sensor_flags = (
            fleet.test.features,
            [list_sensor_flags(model, history) for history in histories],
        )
    flags = {name: assess_features(value, features).is_uncertain for name, value in models.items()}
    flags["sensor"] = np.ravel(sensor_flags)
    if not trigger:
        return {f"uncertain: {name}": 100 * values.mean() for name, values in flags.items()}
    is_right = assess_features(model, features).is_leak == label
    return {"right": 100 * is_right.mean()} | {
        f"caught: {name}": 100 * (is_right | values).mean() for name, values in flags.items()
    }


if __name__ == "__main__":
    names = ("ten_bands", "weak_ten_bands", "fast_clicks", "band_noise", "smooth_peak", "smooth_wide")
    cases = ["none", "none+trusted10", *(f"poison:{name}" for name in names), "reverse:weak_ten_bands"]
    common.print_measurements(measure_run, common.create_parser(__doc__, cases).parse_args())
