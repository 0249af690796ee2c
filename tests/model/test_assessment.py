from functools import cache

import numpy as np
import pytest

from benchmarks.recordings.disturbances import FAULTS, generate_band_noise
from maskvote.model.assessment import Assessment, Cause, assess_clips, get_cause_name
from maskvote.model.features import ClipAnalysis, analyze_waveforms, extract_features
from maskvote.model.mask import Publication
from maskvote.model.model_file import Model
from maskvote.model.novelty import compute_deviations, fit_novelty
from maskvote.model.settings import TINY_NETWORK, create_settings
from maskvote.model.sound_history import mark_changed_clips
from maskvote.simulation.fleet_data import FleetSource, generate_fleet_data, generate_waveforms

RATE_HZ = 4096
TIMES_S = np.arange(RATE_HZ) / RATE_HZ


@cache
def load_fleet():
    return generate_fleet_data(
        "builtin", 1, [20] * 5, train_clips_per_sensor=1, test_clips_per_sensor=5, worker_count=1
    )


@pytest.fixture(scope="module", params=["release", "calibration"])
def model(request):
    settings = create_settings(load_fleet().trusted, 1, **TINY_NETWORK)
    novelty = (
        fit_novelty(settings.scaling, load_fleet().trusted.features) if request.param == "release" else b""
    )
    return Model(settings, Publication(bytes(settings.weight_count), 0, 0.0), 1, novelty)


def list_cause_names(model, disturb):
    rng, waveforms = np.random.default_rng(0), generate_waveforms(load_fleet().source, 0, "test")[0]
    analysis = analyze_waveforms([disturb(samples, RATE_HZ, rng) for samples in waveforms], RATE_HZ)
    return {get_cause_name(causes) for causes in assess_clips(model, analysis).causes.tolist()}


def test_ordinary_clips_are_rarely_uncertain(model):
    features = load_fleet().test.features
    analysis = ClipAnalysis(features, np.ones(len(features)), np.zeros(len(features)))
    assert assess_clips(model, analysis).is_uncertain.mean() <= 0.01
    assert list_cause_names(model, lambda samples, *_: np.rint(samples * 32768) / 32768) == {None}


@pytest.mark.parametrize("name", FAULTS)
def test_each_fault_is_named(model, name):
    expected = {"clipped": "saturated", "upsampled": "bandwidth"}.get(name, "level")
    assert list_cause_names(model, FAULTS[name]) == {expected}


def test_a_clip_that_is_mostly_zeros_is_incomplete(model):
    assert list_cause_names(model, lambda samples, *_: samples * (TIMES_S < 0.4)) == {"incomplete"}


def test_a_strange_sound_at_the_usual_level_is_unfamiliar(model):
    rng, waveforms = np.random.default_rng(0), generate_waveforms(load_fleet().source, 0, "test")[0]
    sound = sum(0.1 * generate_band_noise(TIMES_S, center_hz, 0.1, rng) for center_hz in (300, 900))
    causes = assess_clips(model, analyze_waveforms(0.5 * waveforms + sound, RATE_HZ)).causes
    np.testing.assert_array_equal(causes & (Cause.UNFAMILIAR | Cause.LEVEL), Cause.UNFAMILIAR.value)


@pytest.mark.parametrize("clip_count", [1, 2, 5])
def test_few_trusted_clips_are_familiar_to_their_own_novelty(model, clip_count):
    scaling, features = model.settings.scaling, load_fleet().trusted.features[:clip_count]
    assert np.abs(compute_deviations(scaling, fit_novelty(scaling, features), features)).max() < 1


def test_history_marks_a_new_steady_sound_until_it_is_usual(model):
    waveforms, _ = generate_waveforms(FleetSource("builtin", 1, (1,), 1.0, train_clips_per_sensor=400), 0)
    rng = np.random.default_rng(0)
    waveforms[100:] += [0.02 * generate_band_noise(TIMES_S, 700, 0.2, rng) for _ in range(300)]
    features = extract_features(waveforms, RATE_HZ)
    is_leak = np.arange(400) == 105
    result = Assessment(np.zeros(400, np.float32), is_leak, np.zeros(400, np.uint8))
    is_changed = mark_changed_clips(model.settings.scaling, features, result).causes == Cause.CHANGED
    assert is_changed[:100].sum() <= 2 and not is_changed[-50:].any()
    np.testing.assert_array_equal(is_changed[100:120], ~is_leak[100:120])


@pytest.mark.parametrize("cause", [Cause.INCOMPLETE, Cause.SATURATED, Cause.BANDWIDTH, Cause.LEVEL])
def test_faulty_recording_at_installation_does_not_disable_the_history(model, cause):
    features, causes = load_fleet().trusted.features[:1].repeat(30, axis=0), np.zeros(30, np.uint8)
    features[0, :, :128] -= 11  # -48 dB
    features[20:, :, 40:48] += 4
    causes[0] = cause
    result = Assessment(np.zeros(30, np.float32), np.zeros(30, np.bool_), causes)
    expected = [cause] + [0] * 19 + [Cause.CHANGED] * 10
    assert mark_changed_clips(model.settings.scaling, features, result).causes.tolist() == expected


@pytest.mark.parametrize(("band_count", "expected"), [(32, 0), (36, Cause.CHANGED)])
def test_history_marks_a_small_rise_only_in_most_bands(model, band_count, expected):
    features = load_fleet().trusted.features[:1].repeat(25, axis=0)
    features[23:, :, :band_count] += 0.8  # 3.5 dB, of 64 bands
    result = Assessment(np.zeros(25, np.float32), np.zeros(25, np.bool_), np.zeros(25, np.uint8))
    assert mark_changed_clips(model.settings.scaling, features, result).causes.tolist() == [0] * 24 + [
        expected
    ]
