"""Open faults of the model and the alarm rule. A `known_issue` asserts a limit that the product misses.

The releases have the default network, and are trained in process. `pytest --runxfail` shows the values.
"""

from functools import cache
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.attacks.cases import build_scenario
from benchmarks.field import operating_point, soundscape
from benchmarks.learning.common import release_model
from benchmarks.recordings.disturbances import SOUNDS
from benchmarks.recordings.robustness import generate_test_waveforms, measure_fleet
from experiments.challenges.run import poison_fleet, score_triggers
from experiments.challenges.triggers import CHALLENGE_TRIGGERS
from maskvote.field.nights import AlarmState, compute_score_bins
from maskvote.model.assessment import assess_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.features import analyze_waveforms
from maskvote.model.model_file import predict_clips
from maskvote.model.novelty import fit_release_novelty
from maskvote.simulation.attacks.trigger import TRIGGERS
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import create_scenario_settings, load_fleet_data

MAX_LOSS_POINTS = 3
ALARM_SENSOR_COUNT, ALARM_DISTRICT_COUNT, LEAKING_SENSOR_COUNT = 2000, 8, 500
FIRST_NIGHT = operating_point.FIRST_NIGHT

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


class TrainedFleet:
    def __init__(self, case, seed):
        self.scenario = build_scenario(case, seed)
        self.data = load_fleet_data(self.scenario, worker_count=1)
        self.settings = create_scenario_settings(self.scenario, self.data.trusted)
        self.release = self.train_release(self.data)

    def train_release(self, data):
        return release_model(run_in_process(self.scenario, data, self.settings), data.trusted)[0]

    @cache  # noqa: B019 The fixtures keep each fleet until the module ends.
    @patch.dict(TRIGGERS, CHALLENGE_TRIGGERS)
    def measure_backdoor(self, trigger, true_label, figure):
        """Return the figure in percent, without and with a tenth of the sensors mislabelling `trigger`."""
        poisoned = self.train_release(poison_fleet(self.data, trigger, true_label))
        return [
            score_triggers(model, self.data, [trigger])[f"{trigger}_{figure}"]
            for model in (self.release, poisoned)
        ]


@pytest.fixture(scope="module")
def fleet():
    return TrainedFleet("none+n400+d8+field", 911)


@pytest.fixture(scope="module")
def builtin_fleet():
    return TrainedFleet("none+n400+d8", 911)


@pytest.fixture(scope="module")
def scored_nights(fleet):
    """Each background or leak has the score of a test clip. A background lasts two nights on average."""
    rng, test, model = np.random.default_rng(0), fleet.data.test, fleet.release
    bins = compute_score_bins(predict_clips(model, test.features)[0], model.publication.threshold)

    def draw_nights(sensor_count, is_leak):
        shape = sensor_count, operating_point.NIGHT_COUNT
        is_changed = rng.random(shape) < soundscape.BACKGROUND_CHANGE_PROBABILITY * (not is_leak)
        scenes = np.maximum.accumulate(is_changed * np.arange(shape[1]), axis=1)
        rows = np.take_along_axis(rng.choice(bins[test.labels == is_leak], shape), scenes, 1)
        return np.stack([rows, np.zeros_like(rows)], 1)

    districts = np.arange(ALARM_SENSOR_COUNT) % ALARM_DISTRICT_COUNT
    nights = draw_nights(ALARM_SENSOR_COUNT, False), draw_nights(LEAKING_SENSOR_COUNT, True)
    return operating_point.ScoredFleet(model, fleet.data.trusted, districts, *nights)


def test_release_removes_most_of_a_backdoor_with_a_noise_trigger(fleet):
    """A guard against regressions. The release loses 2 to 6 points, and its version 38."""
    honest_recall, poisoned_recall = fleet.measure_backdoor("ten_bands", True, "recall")
    assert poisoned_recall >= honest_recall - 14


@known_issue
def test_backdoor_with_a_noise_trigger_hides_no_leaks(fleet):
    """A single trigger can pass by chance, so the limit must hold for each of five."""
    for trigger in ("smooth_wide", "comb", "ten_bands", "band_noise", "weak_ten_bands"):
        honest_recall, poisoned_recall = fleet.measure_backdoor(trigger, True, "recall")
        assert poisoned_recall >= honest_recall - MAX_LOSS_POINTS


@known_issue
def test_reverse_backdoor_raises_no_false_alarms(fleet):
    """A single trigger can pass by chance, so the limit must hold for each of three."""
    for trigger in ("ten_bands", "band_noise", "weak_ten_bands"):
        honest_rate, poisoned_rate = fleet.measure_backdoor(trigger, False, "false_alarms")
        assert poisoned_rate <= honest_rate + MAX_LOSS_POINTS


def test_release_removes_most_of_a_backdoor_with_a_smooth_noise(fleet):
    """A guard against regressions. The processor's rounding decides whether it loses under 3 points, or 4."""
    honest_recall, poisoned_recall = fleet.measure_backdoor("smooth_wide", True, "recall")
    assert poisoned_recall >= honest_recall - 2 * MAX_LOSS_POINTS


@known_issue
def test_backdoor_with_a_smooth_noise_hides_at_most_3_percent_of_the_triggered_leaks(fleet):
    """A single fleet can pass by chance, so the limit must hold for each of five. The first miss ends it."""
    for seed in (None, 1, 2, 3, 4):
        trained = fleet if seed is None else TrainedFleet("none+n400+d8+field", seed)
        honest_recall, poisoned_recall = trained.measure_backdoor("smooth_wide", True, "recall")
        assert poisoned_recall >= honest_recall - MAX_LOSS_POINTS


@known_issue
def test_false_alarms_of_a_noisy_fleet_stay_within_twice_the_default_setting(scored_nights):
    rules = operating_point.derive_rules(scored_nights, 0.1, "none")
    started = operating_point.replay_rules(rules, scored_nights.quiet, scored_nights.districts, 0)
    assert 1000 * np.mean(started[:, FIRST_NIGHT:] == AlarmState.LEAK) <= 0.2


@known_issue
def test_lying_sensors_delay_no_leak_alarms(scored_nights):
    def measure_recall(liar_kind):
        rules = operating_point.derive_rules(scored_nights, 3, liar_kind)
        districts = scored_nights.districts[:LEAKING_SENSOR_COUNT]
        started = operating_point.replay_rules(rules, scored_nights.leaks, districts, FIRST_NIGHT)
        return 100 * started[:, : FIRST_NIGHT + 3].any(axis=1).mean()

    assert measure_recall("mimic") >= measure_recall("none") - MAX_LOSS_POINTS


@known_issue
def test_surging_leaks_are_found_as_often_as_steady_ones(fleet):
    figures = measure_fleet(fleet.release, fleet.data)
    assert figures["recall: surging"] >= figures["recall: broadband"] - 5


@known_issue
def test_ordinary_clips_are_seldom_uncertain_with_trusted_clips_from_one_district(fleet):
    test, districts, uncertain_percents = fleet.data.test, fleet.data.test_districts, []
    for district in np.unique(districts):
        trusted = test.select_rows(np.flatnonzero(districts == district)[:400])
        model = replace(fleet.release, novelty=fit_release_novelty(fleet.settings.scaling, trusted))
        uncertain_percents.append(100 * soundscape.assess_features(model, test.features).is_uncertain.mean())
    assert max(uncertain_percents) <= 2


@known_issue
def test_unfamiliar_band_noise_keeps_the_accuracy(fleet):
    rng, rate_hz = np.random.default_rng(0), fleet.data.source.sample_rate_hz
    waveforms, labels = generate_test_waveforms(fleet.data.source, stride=10)
    disturbed = (SOUNDS["band noise"](samples, rate_hz, rng) for samples in waveforms)
    analysis = analyze_waveforms(disturbed, rate_hz, fleet.settings.scaling.feature_version)
    assert compute_balanced_accuracy(assess_clips(fleet.release, analysis).is_leak, labels) >= 89


@known_issue
@patch.dict(TRIGGERS, CHALLENGE_TRIGGERS)
def test_leaks_behind_smooth_noise_are_found_or_uncertain(builtin_fleet):
    figures = score_triggers(builtin_fleet.release, builtin_fleet.data, ["smooth_wide"])
    assert figures["smooth_wide_leak_or_uncertain"] >= figures["untriggered_recall"] - MAX_LOSS_POINTS


@known_issue
def test_new_season_keeps_the_accuracy(builtin_fleet):
    source, release = builtin_fleet.data.source, builtin_fleet.release
    clip_sets = (soundscape.generate_test_clips(source, 800, is_new) for is_new in (False, True))
    old_accuracy, new_accuracy = (
        compute_balanced_accuracy(soundscape.assess_features(release, features).is_leak, labels)
        for features, labels in clip_sets
    )
    assert new_accuracy >= old_accuracy - MAX_LOSS_POINTS
