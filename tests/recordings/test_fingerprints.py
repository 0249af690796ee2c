import numpy as np
import pytest
from scipy.signal import lfilter, resample_poly

from maskvote.recordings.fingerprints import MAX_LANDMARK_COUNT, compute_fingerprint, match_fingerprints
from maskvote.simulation.fleet_data import FleetSource, generate_waveforms

RATE_HZ = 8000


def generate_noise(seed, duration_s):
    samples = np.random.default_rng(seed).normal(0, 0.01, int(duration_s * RATE_HZ))
    return lfilter([1], [1, -0.9], samples).astype(np.float32)


def list_fingerprints(waveforms, rate_hz=RATE_HZ):
    return [compute_fingerprint([samples.astype(np.float32)], rate_hz) for samples in waveforms]


@pytest.mark.parametrize("rate_hz", [4000, 8000, 44100])
@pytest.mark.parametrize("duration_s", [1, 10])
def test_windows_that_overlap_by_half_match(duration_s, rate_hz):
    recordings, length = [generate_noise(seed, 2 * duration_s) for seed in range(10)], duration_s * RATE_HZ
    windows = [
        resample_poly(-0.3 * samples[length // 2 + 3 :][:length], rate_hz, RATE_HZ) for samples in recordings
    ]
    originals = list_fingerprints(samples[:length] for samples in recordings)
    assert match_fingerprints(list_fingerprints(windows, rate_hz), originals).tolist() == list(range(10))
    assert (
        match_fingerprints(list_fingerprints(samples[length:] for samples in recordings), originals).max()
        == -1
    )


def test_short_excerpt_of_a_long_recording_matches():
    recording = generate_noise(0, 60)
    originals = list_fingerprints([recording])
    assert len(originals[0]) == MAX_LANDMARK_COUNT
    excerpts = list_fingerprints(recording[start:][: 2 * RATE_HZ] for start in range(1234, 400_000, 41_111))
    assert match_fingerprints(excerpts, originals).min() == 0


@pytest.mark.parametrize("kind", ["hum", "clicks"])
def test_separate_recordings_of_the_same_source_do_not_match(kind):
    times_s = np.arange(2 * RATE_HZ) / RATE_HZ
    hum = sum(0.1 * np.sin(2 * np.pi * 50.3 * order * times_s + order**2) for order in range(1, 18))
    source = hum if kind == "hum" else lfilter([1], [1, -1.7, 0.98], np.arange(len(times_s)) % 3000 == 900)
    fingerprints = list_fingerprints(source + generate_noise(seed, 2) for seed in range(60))
    assert match_fingerprints(fingerprints[:30], fingerprints[30:]).max() == -1
    waveforms = ((source + generate_noise(seed, 2)).astype(np.float32) for seed in range(30))
    queries = [compute_fingerprint([samples], RATE_HZ, is_query=True) for samples in waveforms]
    assert match_fingerprints(queries, fingerprints[30:]).max() == -1


def test_different_sounds_before_digital_silence_do_not_match():
    fingerprints = list_fingerprints(np.pad(generate_noise(seed, 0.005), (900, 9000)) for seed in range(60))
    assert match_fingerprints(fingerprints[:30], fingerprints[30:]).max() == -1


def test_clips_without_landmarks_match_nothing():
    empty = list_fingerprints([np.zeros(RATE_HZ), generate_noise(0, 0.05), np.ones(1)])
    noise = list_fingerprints([generate_noise(0, 1.001)])
    assert match_fingerprints(empty + noise, empty).tolist() == [-1] * 4
    assert match_fingerprints(empty + noise, empty + noise).tolist() == [-1, -1, -1, 3]
    assert not len(match_fingerprints([], noise))


def test_half_of_a_clip_matches_after_a_splice_to_another():
    source = FleetSource("independent_c", 2, (1,) * 2)
    clips, others = (
        np.concatenate([generate_waveforms(source, index)[0][start:30:2] for index in range(2)])
        for start in (0, 1)
    )
    half, rate_hz = clips.shape[1] // 2 + 7, int(source.sample_rate_hz)
    originals = list_fingerprints(clips, rate_hz)

    def count_matches(waveforms):
        queries = [compute_fingerprint([samples], rate_hz, is_query=True) for samples in waveforms]
        return np.count_nonzero(match_fingerprints(queries, originals) >= 0)

    assert count_matches(np.hstack([clips[:, half:], others[:, :half]])) >= 0.9 * len(clips)
    assert count_matches(others) == 0
