"""Feature specification 2: what its filters remove, and what they keep."""

import tracemalloc
from itertools import groupby

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.recordings.disturbances import ARTIFACTS, SOUNDS
from maskvote.model.blocks import remove_digital_silence, split_blocks
from maskvote.model.features import ClipAnalyzer, analyze_waveforms, extract_features
from maskvote.model.views import FULL_VIEW, STEADY_VIEW, select_views
from maskvote.simulation.fleet_data import FleetSource, generate_waveforms

SOURCE = FleetSource("builtin", 1, (2,))
WAVEFORMS, RATE_HZ, BAND_COUNT = generate_waveforms(SOURCE, 0)[0], SOURCE.sample_rate_hz, 64
USED_FEATURES = np.r_[:BAND_COUNT, 128:144, 160:176, 192:208]


def measure_changes(disturb, feature_version=2):
    """Return float32[clip, view, used feature]."""
    rng = np.random.default_rng(0)
    disturbed = extract_features(
        [disturb(samples, RATE_HZ, rng) for samples in WAVEFORMS], RATE_HZ, feature_version
    )
    return (disturbed - extract_features(WAVEFORMS, RATE_HZ, feature_version))[:, :, USED_FEATURES]


@pytest.mark.parametrize("name", ARTIFACTS)
def test_an_artifact_biases_neither_view(name):
    assert np.abs(measure_changes(ARTIFACTS[name]).mean(0)).mean(1).max() < 0.1


@pytest.mark.parametrize("name", ["zeros", "gap", "gain ramp", "click"])
def test_an_artifact_biases_specification_1(name):
    assert np.abs(measure_changes(ARTIFACTS[name], 1).mean(0)).mean() > 0.2


@pytest.mark.parametrize("name", ["beeps", "bursts", "hum", "tone"])
def test_only_the_full_view_keeps_an_added_sound(name):
    peaks = measure_changes(SOUNDS[name])[:, :, :BAND_COUNT].max(2).mean(0)
    assert peaks[FULL_VIEW] > 2 and peaks[STEADY_VIEW] < 0.4 * peaks[FULL_VIEW]


@pytest.mark.parametrize("offset", [0, 0.1])
def test_inserted_zeros_change_no_feature(offset):
    samples = WAVEFORMS[0] + np.float32(offset)
    padded = np.pad(np.insert(samples, 1000, np.zeros(40)), (9001, 3))
    analysis = analyze_waveforms([samples, padded], RATE_HZ)
    np.testing.assert_array_equal(*analysis.features)
    np.testing.assert_allclose(analysis.usable_shares, [1, len(samples) / len(padded)])
    np.testing.assert_array_equal(analysis.saturated_shares, 0)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.lists(st.integers(0, 2), max_size=9), max_size=6), st.integers(2, 5), st.integers(1, 7))
def test_blocks_match_a_naive_reference(chunks, min_run_length, block_length):
    runs = [list(run) for _, run in groupby(np.trim_zeros([value for chunk in chunks for value in chunk]))]
    expected = [value for run in runs if len(run) < min_run_length for value in run]
    audible = remove_digital_silence((np.array(chunk, np.float32) for chunk in chunks), min_run_length)
    assert [block.tolist() for block in split_blocks(audible, block_length)] == [
        expected[start : start + block_length] for start in range(0, len(expected), block_length)
    ]


def test_memory_does_not_grow_with_the_clip():
    def measure_peak_bytes(duration_s):
        analyzer, rng = ClipAnalyzer(), np.random.default_rng(0)
        tracemalloc.start()
        try:
            analyzer.add_clip((rng.standard_normal(8000, np.float32) for _ in range(duration_s)), 8000)
            analyzer.finish_analysis()
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert measure_peak_bytes(40) * 1.5 > measure_peak_bytes(400)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.lists(st.tuples(st.integers(1, 900), st.sampled_from([0, 1e-44, 1e-20, 1e-4, 1, 2.0**32])), max_size=5)
)
def test_any_sequence_of_levels_gives_finite_features(segments):
    gains = (
        np.repeat([gain for _, gain in segments], [count for count, _ in segments])
        if segments
        else np.zeros(0)
    )
    with np.errstate(invalid="raise", divide="raise", over="raise"):
        analysis = analyze_waveforms([gains * np.random.default_rng(0).uniform(-1, 1, len(gains))], 1000)
    assert np.isfinite(analysis.features).all() and 0 <= analysis.usable_shares[0] <= 1


def test_each_clip_trains_on_both_views_whatever_the_period_of_the_labels():
    features = np.tile(np.arange(2, dtype=np.float32)[:, None], (64, 1, 1))
    np.testing.assert_array_equal(select_views(features, 300) + select_views(features, 301), 1)
    assert [select_views(features, 0)[::period].mean() for period in (1, 2, 4)] == [0.5] * 3
