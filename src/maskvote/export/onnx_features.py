"""maskvote.model.features as ONNX nodes, in float64, with the sample rate as a run-time input."""

import numpy as np

from maskvote.export.frame_lengths import list_frame_lengths
from maskvote.export.onnx_graph import Value
from maskvote.model import features

_END = np.iinfo(np.int64).max  # of a Slice


def _add_frame_length(sample_rate_hz: Value) -> Value:
    """Return features.get_frame_length as a float64 scalar."""
    rates, lengths = (np.array(column, np.float64) for column in list_frame_lengths())
    is_reached = sample_rate_hz.graph.add_node("LessOrEqual", rates, sample_rate_hz)
    longest = (is_reached.cast_to(np.float64) * lengths).apply_operator("ReduceMax", keepdims=0)
    return longest.apply_operator("Max", float(lengths[0]))


def _add_density(samples: Value, sample_rate_hz: Value, frame_length: Value, padded_count: Value) -> Value:
    """Return float64[clip_count, frame_count, bin_count] of `samples` repeated to `padded_count`."""
    graph = samples.graph
    offsets = graph.add_node("Range", 0.0, frame_length, 1.0)
    starts = graph.add_node("Range", 0.0, padded_count - frame_length + 1.0, frame_length / 2.0)
    indexes = (starts.apply_operator("Unsqueeze", [1]) + offsets).cast_to(np.int64)
    wrapped = indexes.apply_operator("Mod", samples.apply_operator("Shape", start=1))
    frames = samples.apply_operator("Gather", wrapped, axis=1)
    sines = (offsets * np.pi / frame_length).apply_operator("Sin")
    window = sines * sines
    windowed = (frames - frames.apply_operator("ReduceMean", [2])) * window
    spectra = windowed.apply_operator("Unsqueeze", [3]).apply_operator("DFT", axis=2, onesided=1)
    power = spectra.apply_operator("ReduceSumSquare", [3], keepdims=0)
    return power * 2.0 / (sample_rate_hz * window.apply_operator("ReduceSumSquare", keepdims=0))


def _add_band_matrix(sample_rate_hz: Value, frame_length: Value, band_count: int) -> Value:
    """Return float64[bin_count, band_count], as features.build_band_matrix does."""
    edges, bin_width_hz = features.get_band_edges(band_count), sample_rate_hz / frame_length
    bins = frame_length.graph.add_node("Range", 0.0, frame_length / 2.0 + 1.0, 1.0)
    lower_hz = (bins.apply_operator("Unsqueeze", [1]) - 0.5) * bin_width_hz
    ends, starts = (
        (lower_hz + bin_width_hz).apply_operator("Min", edges[1:]),
        lower_hz.apply_operator("Max", edges[:-1]),
    )
    return (ends - starts).apply_operator("Max", 0.0) / np.diff(edges)


def _average_frames(values: Value) -> Value:
    return values.apply_operator("ReduceMean", [1])


def add_features(waveforms: Value, sample_rate_hz: Value) -> Value:
    """Map float32[clip_count, sample_count] and an int64 scalar to float32[clip_count, FEATURE_COUNT]."""
    samples, rate = waveforms.cast_to(np.float64), sample_rate_hz.cast_to(np.float64)
    long_length = _add_frame_length(rate)
    short_length = long_length / float(features.SHORT_FRAME_DIVISOR)
    sample_count = samples.apply_operator("Shape", start=1).apply_operator("Squeeze", [0]).cast_to(np.float64)
    padded_count = sample_count.apply_operator("Max", long_length)

    def add_bands(density: Value, frame_length: Value, band_count: int) -> Value:
        return density @ _add_band_matrix(rate, frame_length, band_count) + features.DENSITY_FLOOR

    long_density = _add_density(samples, rate, long_length, padded_count)
    fine = add_bands(_average_frames(long_density), long_length, features.FINE_BAND_COUNT)
    coarse = add_bands(long_density, long_length, features.COARSE_BAND_COUNT)
    ratios = _average_frames(coarse) * _average_frames(coarse.apply_operator("Reciprocal"))

    short_density = _add_density(samples, rate, short_length, padded_count)
    levels = add_bands(short_density, short_length, features.COARSE_BAND_COUNT).apply_operator("Log")
    deviations = levels - _average_frames(levels)
    changes = levels.apply_operator("Slice", [1], [_END], [1]) - levels.apply_operator(
        "Slice", [0], [-1], [1]
    )
    parts = [
        fine.apply_operator("Log"),
        ratios.apply_operator("Log"),
        _average_frames(deviations * deviations).apply_operator("Sqrt"),
        _average_frames(changes.apply_operator("Abs")),
    ]
    return samples.graph.add_node("Concat", *parts, axis=2).apply_operator("Squeeze", [1]).cast_to(np.float32)
