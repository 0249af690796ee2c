import numpy as np
import pytest
from scipy import signal

from maskvote.model import features
from maskvote.model.features import (
    COARSE_BAND_COUNT,
    DENSITY_FLOOR,
    FEATURE_COUNT,
    FINE_BAND_COUNT,
    extract_features,
    get_band_edges,
    get_frame_length,
)

SAMPLE_RATES_HZ = (4000, 8000, 11025, 16000, 44100, 48000, 96000)


def generate_noise(sample_count, clip_count=1):
    return 0.01 * np.random.default_rng(0).standard_normal((clip_count, sample_count))


def compute_reference_densities(waveform, sample_rate_hz, frame_length, band_count):
    """Return [frames, bands] from SciPy's spectrogram, integrated as a piecewise constant function."""
    frequencies, _, densities = signal.spectrogram(
        waveform, sample_rate_hz, "hann", frame_length, frame_length // 2
    )
    densities[[0, -1]] *= 2  # SciPy does not double the first and last bins
    step_hz, edges = frequencies[1], get_band_edges(band_count)
    bin_edges = np.append(frequencies - step_hz / 2, frequencies[-1] + step_hz / 2)
    integrals = [
        np.interp(edges, bin_edges, np.append(0, np.cumsum(frame)) * step_hz) for frame in densities.T
    ]
    return np.diff(integrals) / np.diff(edges)


@pytest.mark.parametrize("sample_rate_hz", SAMPLE_RATES_HZ)
def test_features_match_a_naive_reference(sample_rate_hz):
    waveform = generate_noise(sample_rate_hz)[0] * np.linspace(0.2, 2, sample_rate_hz)
    length = get_frame_length(sample_rate_hz)
    fine = compute_reference_densities(waveform, sample_rate_hz, length, FINE_BAND_COUNT) + DENSITY_FLOOR
    slow = compute_reference_densities(waveform, sample_rate_hz, length, COARSE_BAND_COUNT) + DENSITY_FLOOR
    fast = np.log(
        compute_reference_densities(waveform, sample_rate_hz, length // 8, COARSE_BAND_COUNT) + DENSITY_FLOOR
    )
    intermittency = np.log(slow.mean(0) * (1 / slow).mean(0))
    expected = np.concatenate(
        [np.log(fine.mean(0)), intermittency, fast.std(0), np.abs(np.diff(fast, axis=0)).mean(0)]
    )
    np.testing.assert_allclose(extract_features(waveform[None], sample_rate_hz, 1)[0, 0], expected, atol=2e-3)


@pytest.mark.parametrize("sample_rate_hz", SAMPLE_RATES_HZ)
def test_levels_are_densities_at_every_sample_rate(sample_rate_hz):
    levels = extract_features(generate_noise(8 * sample_rate_hz), sample_rate_hz)[0, 0, :FINE_BAND_COUNT]
    edges = get_band_edges(FINE_BAND_COUNT)
    assert levels[edges[1:] < sample_rate_hz / 2].mean() == pytest.approx(
        np.log(2e-4 / sample_rate_hz), abs=0.05
    )
    np.testing.assert_allclose(levels[edges[:-1] > sample_rate_hz / 2 + 10], np.log(DENSITY_FLOOR), rtol=1e-6)


def test_gain_moves_only_the_levels_and_an_offset_moves_nothing():
    noise = generate_noise(48000)
    change = extract_features(10 * noise + 0.3, 48000) - extract_features(noise, 48000)
    np.testing.assert_allclose(change[0, 0, :FINE_BAND_COUNT], np.log(100), atol=1e-3)
    np.testing.assert_allclose(change[0, :, FINE_BAND_COUNT:], 0, atol=1e-3)


def test_result_does_not_depend_on_the_block_size_or_on_other_clips(monkeypatch):
    noise = generate_noise(20000, 3)
    expected = extract_features(noise, 8000)[1]
    monkeypatch.setattr(features, "_BATCH_SAMPLE_COUNT", 1024)
    np.testing.assert_allclose(extract_features(noise[1:2], 8000)[0], expected, atol=1e-5)


@pytest.mark.parametrize("shape", [(0, 0), (0, 5000), (2, 0), (2, 1), (2, 100), (2, 1024)])
@pytest.mark.parametrize("gain", [0, 1])
def test_empty_short_and_silent_clips_give_finite_features(shape, gain):
    result = extract_features(gain * generate_noise(shape[1], shape[0]), 8000)
    assert result.shape == (shape[0], 2, FEATURE_COUNT)
    assert result.dtype == np.float32
    assert np.isfinite(result).all()
