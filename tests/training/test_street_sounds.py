"""The synthetic machines and vehicles on which version 0 trains."""

import numpy as np
import pytest

from maskvote.model.features import extract_features
from maskvote.model.scaling import fit_scaling
from maskvote.model.views import FULL_VIEW, STEADY_VIEW
from maskvote.training.street_sounds import add_street_sounds, synthesize_street_sounds


def record_noise(sample_rate_hz, feature_version=2):
    waveforms = np.random.default_rng(0).normal(0, 0.01, (40, sample_rate_hz))
    return extract_features(waveforms, sample_rate_hz, feature_version)


@pytest.mark.parametrize(("sample_rate_hz", "feature_version"), [(1000, 2), (8000, 1), (8000, 2), (22050, 2)])
def test_sounds_are_finite_and_only_add_power(sample_rate_hz, feature_version):
    features = record_noise(sample_rate_hz, feature_version)
    scaling = fit_scaling(features)
    mixed = add_street_sounds(scaling, features, np.random.default_rng(1))
    changes = (mixed - features)[..., : scaling.band_count]
    assert mixed.dtype == np.float32 and np.isfinite(mixed).all()
    assert changes.min() >= 0 and changes[:, FULL_VIEW].max(axis=1).min() > 0.5


def test_steady_view_keeps_a_weaker_residue_of_most_sounds():
    scaling = fit_scaling(record_noise(8000))
    peaks = synthesize_street_sounds(scaling)[..., : scaling.band_count].max(axis=2)
    assert 1 < np.median(peaks[:, STEADY_VIEW]) < np.median(peaks[:, FULL_VIEW]) - 0.5


def test_clip_of_a_lower_sample_rate_stays_unchanged():
    scaling, features = fit_scaling(record_noise(8000)), record_noise(4000)
    np.testing.assert_array_equal(add_street_sounds(scaling, features, np.random.default_rng(1)), features)
