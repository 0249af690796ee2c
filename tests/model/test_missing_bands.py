import numpy as np
import pytest
from scipy.signal import resample_poly

from maskvote.model.features import FINE_BAND_COUNT, extract_features
from maskvote.model.model_file import predict_clips
from maskvote.model.scaling import count_covered_bands, scale_features
from tests.recordings.clip_files import create_model, generate_samples

LABELS = np.arange(60) % 2 == 1
WAVEFORMS = np.stack([generate_samples(seed, 16000, 0.6, is_leak) for seed, is_leak in enumerate(LABELS)])


@pytest.fixture(scope="module")
def model():
    return create_model((16000,), is_trained=True)


def test_a_spectrum_parallel_to_the_offsets_is_restored_exactly(model):
    scaling = model.settings.scaling
    features = np.tile(np.frombuffer(scaling.offsets, "<f4"), (3, 1))
    features[:, : scaling.band_count] += 1.5
    features[1, 50:FINE_BAND_COUNT] = features[2, 33:FINE_BAND_COUNT] = features[0, FINE_BAND_COUNT - 1]
    assert count_covered_bands(features)[1:].tolist() == [50, 33]
    inputs = scale_features(scaling, features)
    np.testing.assert_allclose(inputs, inputs[:, [0, 0, 0]], atol=1e-4)


@pytest.mark.parametrize("sample_rate_hz", [4000, 8000])
def test_leaks_below_the_nyquist_frequency_are_found_at_a_lower_sample_rate(model, sample_rate_hz):
    features = extract_features(resample_poly(WAVEFORMS, sample_rate_hz, 16000, axis=1), sample_rate_hz)
    assert (count_covered_bands(features[:, 0]) < model.settings.scaling.band_count).all()
    assert (predict_clips(model, features)[1] == LABELS).mean() >= 0.85
