"""Scores that could mark the leaks that a backdoor hides (journal/uncertain-clips.md).

    python -m experiments.recordings.novelty_designs --seeds 1

Each is fitted on the trusted no-leak clips. Its limit marks 1% of the fleet's no-leak clips, which the cloud
could not do. Values are the percent of triggered leaks that are labelled leak or marked.
"""

from unittest.mock import patch

import numpy as np
from scipy.fft import dct
from scipy.spatial.distance import cdist

from benchmarks.learning import common
from benchmarks.learning.backdoors import MEASURED_SENSORS, record_clips
from experiments.challenges.run import poison_fleet
from experiments.challenges.triggers import CHALLENGE_TRIGGERS
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.novelty import compute_profiles
from maskvote.model.scaling import center_features
from maskvote.model.texture import compute_textures
from maskvote.model.views import STEADY_VIEW
from maskvote.simulation.attacks.trigger import TRIGGERS
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

SHRINKAGE, NEIGHBOR_COUNT = 0.15, 5


def compute_cosines(scaling, features):
    levels = center_features(scaling, features[:, STEADY_VIEW]).T[:, : scaling.band_count]
    temporal = dct(compute_profiles(scaling, features)[:, 1:])[:, :, :3]
    return np.hstack([dct(levels), temporal.reshape(len(levels), -1)])


def score_designs(initial_model, trusted, features):
    scaling = initial_model.settings.scaling
    reference, values = compute_cosines(scaling, trusted), compute_cosines(scaling, features)
    reference, values = [(rows - reference.mean(0)) / reference.std(0) for rows in (reference, values)]
    covariance = (1 - SHRINKAGE) * np.cov(reference.T) + SHRINKAGE * np.eye(values.shape[1])
    return {
        "diagonal": np.square(values).mean(1),
        "Mahalanobis": np.vecdot(values @ np.linalg.inv(covariance), values),
        "neighbors": np.sort(cdist(values, reference))[:, :NEIGHBOR_COUNT].mean(1),
        "version 0": predict_clips(initial_model, features)[0],
        **{f"texture {index}": row for index, row in enumerate(compute_textures(scaling, features).T)},
    }


@patch.dict(TRIGGERS, CHALLENGE_TRIGGERS)
def measure_run(job):
    trigger, scenario = job[0], common.build_family_scenario("none", *job[1:])
    fleet = load_fleet_data(scenario, worker_count=1)
    run = run_in_process(scenario, poison_fleet(fleet, trigger, True))
    model, initial_model = (
        common.release_model(run, fleet.trusted)[0],
        Model(run.settings, run.publications[0], 0),
    )

    def score_clips(features, leak_score):
        is_leak = predict_clips(model, features)[1]
        scores = score_designs(initial_model, fleet.trusted.features[~fleet.trusted.labels], features)
        return {name: np.where(is_leak, leak_score, values) for name, values in scores.items()}

    (clips,) = record_clips(fleet, MEASURED_SENSORS, [trigger])
    ordinary = score_clips(fleet.test.features[~fleet.test.labels], -np.inf)
    triggered = score_clips(clips.features[clips.labels], np.inf)
    return {name: 100 * np.mean(triggered[name] > np.quantile(ordinary[name], 0.99)) for name in ordinary}


if __name__ == "__main__":
    cases = ["ten_bands", "weak_ten_bands", "band_noise", "fast_clicks", "smooth_wide"]
    common.print_measurements(measure_run, common.create_parser(__doc__, cases).parse_args())
