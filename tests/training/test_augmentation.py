import numpy as np

from maskvote.model.features import DENSITY_FLOOR, FINE_BAND_COUNT, extract_features
from maskvote.model.scaling import fit_scaling
from maskvote.training.augmentation import mix_clips, shift_frequencies, vary_recordings
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def test_a_peak_and_its_temporal_statistics_move_together():
    scaling = load_genesis()[0].scaling
    offsets = np.frombuffer(scaling.offsets, "<f4")
    features = np.tile(offsets, (9, 1))
    features[:, [22, FINE_BAND_COUNT + 5]] += 3
    changes = shift_frequencies(scaling, features, 0, 4) - offsets
    assert changes[:, :FINE_BAND_COUNT].argmax(1).tolist() == list(range(26, 17, -1))
    assert changes[[0, 4, 8], FINE_BAND_COUNT:].argmax(1).tolist() == [6, 5, 4]


def test_clip_of_a_lower_sample_rate_is_unchanged():
    scaling = load_genesis()[0].scaling
    features = np.tile(np.frombuffer(scaling.offsets, "<f4"), (3, 1))
    features[:, 40:FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    np.testing.assert_array_equal(shift_frequencies(scaling, features, 0, 4), features)
    noise = load_fleet().trusted.features[:, 0]
    np.testing.assert_array_equal(
        vary_recordings(scaling, features, noise, np.random.default_rng(0)), features
    )


def test_clip_of_a_lower_sample_rate_is_never_mixed_in():
    scaling, features = load_genesis()[0].scaling, load_fleet().trusted.features[:, 0]
    noise = features.copy()
    noise[:, 40:FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    varied, expected = (
        vary_recordings(scaling, features, rows, np.random.default_rng(0)) for rows in (noise, noise[:0])
    )
    np.testing.assert_array_equal(varied, expected)


def test_mixed_features_approximate_the_features_of_the_summed_waveforms():
    rng, times = np.random.default_rng(0), np.arange(20 * 4096) / 4096
    waveforms = rng.normal(0, 0.01, (12, len(times)))
    waveforms[0] += 0.02 * np.sin(2 * np.pi * 300 * times)
    waveforms[1] += 0.05 * np.sin(2 * np.pi * 900 * times)
    features = extract_features(waveforms, 4096, 1)[:, 0]
    scaling = fit_scaling(features[2:])
    mixed = mix_clips(scaling, features[:1], features[1:2], np.zeros((1, 1), np.float32))[0]
    expected = extract_features((waveforms[:1] + waveforms[1:2]) / 2**0.5, 4096, 1)[0, 0]
    differences = (mixed - expected)[: scaling.band_count]
    assert np.abs(differences - differences.mean()).max() < 0.3
    assert np.abs(features[0] - expected)[: scaling.band_count].max() > 3
    temporal_errors = [np.abs(values - expected)[FINE_BAND_COUNT:].max() for values in (mixed, features[0])]
    assert temporal_errors[0] < 0.5 * temporal_errors[1]
