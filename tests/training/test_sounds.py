import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.features import DENSITY_FLOOR, FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.training.augmentation import get_offsets, get_temporal_statistics
from maskvote.training.sounds import (
    NOISE_PARAMETER_COUNT,
    PEAK_COUNT,
    add_combs,
    add_noise,
    add_tones,
    measure_masked_shares,
)
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def add_random_noise(scaling, features, rng):
    parameters = rng.choice(np.float32([0, 0.3, 0.7, 1]), (len(features), NOISE_PARAMETER_COUNT))
    return add_noise(scaling, features, parameters, False, rng)


@pytest.mark.parametrize("add_sounds", [add_tones, add_random_noise, add_combs])
def test_sound_only_raises_levels_and_spares_clips_of_a_lower_sample_rate(add_sounds):
    scaling, features = load_genesis()[0].scaling, load_fleet().trusted.features[:, 0].copy()
    features[0, 20:FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    changes = add_sounds(scaling, features, np.random.default_rng(0)) - features
    assert changes.dtype == np.float32
    assert not changes[0].any()
    assert changes[:, :FINE_BAND_COUNT].min() >= 0
    assert np.median(changes[1:, :FINE_BAND_COUNT].max(axis=1)) > 1


def test_tones_make_their_bands_steadier():
    scaling, features = load_genesis()[0].scaling, load_fleet().trusted.features[:, 0]
    changes = get_temporal_statistics(
        scaling, add_tones(scaling, features, np.random.default_rng(0)) - features
    )
    assert changes.max() <= 1e-6
    assert np.median(changes.min(axis=(1, 2))) < -0.1


def test_narrow_noise_peaks_at_its_center():
    scaling, features = load_genesis()[0].scaling, load_fleet().trusted.features[:3, 1]
    parameters = np.zeros((3, NOISE_PARAMETER_COUNT), np.float32)
    parameters[:, 0], parameters[:, 3 * PEAK_COUNT + 2 :] = [0.25, 0.5, 0.75], 1
    changes = add_noise(scaling, features, parameters, True, np.random.default_rng(0)) - features
    assert changes.argmax(axis=1).tolist() == (parameters[:, 0] * scaling.band_count).tolist()


def test_sound_masks_a_clip_only_where_the_clip_is_prominent():
    scaling = load_genesis()[0].scaling
    features = np.tile(get_offsets(scaling), (2, 1))
    features[:, 20:24] += 3
    mixed = features.copy()
    mixed[0, 16:28] += 2
    mixed[1, 40:52] += 2
    np.testing.assert_allclose(measure_masked_shares(scaling, features, mixed), [1, 0], atol=0.01)


def test_comb_is_the_same_in_each_view_and_has_separate_teeth():
    scaling = load_genesis()[0].scaling
    features = np.tile(get_offsets(scaling), (200, 2, 1))
    changes = add_combs(scaling, features, np.random.default_rng(0)) - features
    assert np.array_equal(changes[:, 0], changes[:, 1])
    is_tooth = changes[:, 0, : scaling.band_count] > 0.5
    assert np.median((is_tooth[:, 1:] & ~is_tooth[:, :-1]).sum(axis=1)) >= 5


@pytest.mark.parametrize("band_count", [4, 8, 36, FINE_BAND_COUNT])
def test_combs_are_finite_at_any_sample_rate(band_count):
    features = np.zeros((2000, FEATURE_COUNT), np.float32)
    scaling = replace(load_genesis()[0].scaling, band_count=band_count, offsets=features[0].tobytes())
    mixed = add_combs(scaling, features, np.random.default_rng(band_count))
    assert np.isfinite(mixed).all()
    assert mixed[:, :band_count].max(axis=1).min() > 0.5
