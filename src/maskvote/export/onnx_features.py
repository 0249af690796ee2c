"""maskvote.model.features as ONNX nodes, in float64, with the sample rate as a run-time input."""

import numpy as np

from maskvote.export import onnx_filters
from maskvote.export.frame_lengths import list_frame_lengths
from maskvote.export.onnx_graph import Value
from maskvote.model import features
from maskvote.model.features import COARSE_BAND_COUNT, DENSITY_FLOOR, FINE_BAND_COUNT
from maskvote.model.views import FULL_VIEW, STEADY_VIEW
from maskvote.recordings.audio import MAX_AMPLITUDE, MIN_DURATION_S
from maskvote.recordings.decoding import MAX_SAMPLE_RATE_HZ, MIN_SAMPLE_RATE_HZ


def _add_frame_length(sample_rate_hz: Value) -> Value:
    """Return features.get_frame_length as a scalar."""
    rates, lengths = (np.array(column, np.float64) for column in list_frame_lengths())
    return (
        ((sample_rate_hz > rates - 1) * lengths).reduce_axis("Max").apply_operator("Max", float(lengths[0]))
    )


class _Analyzer:
    """Holds the values that depend only on the sample rate, so that they are computed outside the loops."""

    def __init__(self, sample_rate_hz: Value) -> None:
        self._rate, self._long_length = sample_rate_hz, _add_frame_length(sample_rate_hz)
        self._short_length = self._long_length / float(features.SHORT_FRAME_DIVISOR)
        self._hop = self._short_length / 2.0
        self._fine_bands = self._add_band_matrix(self._long_length, FINE_BAND_COUNT)
        self._coarse_bands = self._add_band_matrix(self._short_length, COARSE_BAND_COUNT)

    def _add_band_matrix(self, frame_length: Value, band_count: int) -> Value:
        """Return [bin_count, band_count], as features.build_band_matrix does."""
        edges, bin_width_hz = features.get_band_edges(band_count), self._rate / frame_length
        lower_hz = ((frame_length / 2.0 + 1.0).get_range().insert_axis(1) - 0.5) * bin_width_hz
        starts, ends = (value.clip_to(edges[:-1], edges[1:]) for value in (lower_hz, lower_hz + bin_width_hz))
        return (ends - starts) / np.diff(edges)

    def _add_densities(
        self, samples: Value, frame_length: Value, mean_density: Value | None, is_spread: bool = False
    ) -> Value:
        """Return [frame_count, bin_count]; `samples` are repeated to fill one long frame."""
        offsets, count, step = frame_length.get_range(), samples.get_size(), frame_length / 2.0
        last_start = count.apply_operator("Max", self._long_length) - frame_length
        if is_spread:
            step_count = (last_start + step - 1.0) // step
            starts = (step_count + 1.0).get_range() * last_start // step_count.apply_operator("Max", 1.0)
        else:
            starts = (last_start // step + 1.0).get_range() * step
        indexes = (starts.insert_axis(1) + offsets).cast_to(np.int64)
        frames = samples.take_indexes(indexes.apply_operator("Mod", count.cast_to(np.int64)))
        sines = (offsets * np.pi / frame_length).apply_operator("Sin")
        window = sines * sines
        windowed = (frames - frames.apply_operator("ReduceMean", [1])) * window
        power = windowed.insert_axis(2).apply_operator("DFT", axis=1, onesided=1).reduce_axis("SumSquare", 2)
        densities = power / (self._rate * window.reduce_axis("SumSquare") / 2.0)
        means = densities.apply_operator("ReduceMean", [1]) if mean_density is None else mean_density
        return densities.apply_operator("Max", means * features.MIN_DENSITY_RATIO)

    def add_view(self, samples: Value, view: int | None = None, mean_density: Value | None = None) -> Value:
        """Return [1, FEATURE_COUNT]; `view` and `mean_density` are None in specification 1."""
        to_coarse, to_window = features.build_merge_matrices(FINE_BAND_COUNT)
        fine = (
            self._add_densities(samples, self._long_length, mean_density, view is not None) @ self._fine_bands
        )
        mean, coarse = fine.reduce_axis("Mean"), fine @ to_coarse + DENSITY_FLOOR
        if view == STEADY_VIEW:
            window = samples.graph.add_node("Identity", to_window.astype(np.bool_)).cast_to(np.float64)
            weights = (fine @ window + DENSITY_FLOOR).apply_operator("Reciprocal")
            mean = (weights * fine).reduce_axis("Sum") / weights.reduce_axis("Sum")
        ratios = coarse.reduce_axis("Mean") * coarse.apply_operator("Reciprocal").reduce_axis("Mean")
        densities = self._add_densities(samples, self._short_length, mean_density) @ self._coarse_bands
        levels = (densities + DENSITY_FLOOR).apply_operator("Log")
        deviations = levels - levels.reduce_axis("Mean")
        parts = [
            (mean + DENSITY_FLOOR).apply_operator("Log"),
            ratios.apply_operator("Log"),
            (deviations * deviations).reduce_axis("Mean").apply_operator("Sqrt"),
            (levels.slice_rows(1) - levels.slice_rows(0, -1)).apply_operator("Abs").reduce_axis("Mean"),
        ]
        return samples.graph.add_node("Concat", *parts, axis=0).insert_axis(0)

    def add_two_views(self, samples: Value) -> tuple[Value, Value]:
        """Return (features [2, FEATURE_COUNT], the number of usable samples)."""
        hop, frame_length = self._hop, self._long_length
        audible = onnx_filters.remove_digital_silence(samples, hop)
        audible_count, block_length = audible.get_size(), frame_length * float(features.BLOCK_FRAME_COUNT)
        is_silent = audible_count < self._short_length  # then it becomes one frame of zeros
        count = audible_count.apply_operator("Max", is_silent * frame_length)
        padded = (audible * (is_silent < 1.0)).apply_operator(
            "Concat", frame_length.get_range() * 0.0, axis=0
        )

        def add_block(index: Value) -> list[Value]:
            length = (count - index * block_length).apply_operator("Min", block_length) // hop * hop
            block = padded.take_indexes(length.get_range() + index * block_length)
            block = block - block.reduce_axis("Mean")
            density = block.reduce_axis("SumSquare") / (length * self._rate / 2.0)
            full, background = onnx_filters.repair_block(block, hop)
            steady = onnx_filters.limit_transients(full, hop)
            steady = onnx_filters.limit_tones(steady, frame_length, features.BLOCK_FRAME_COUNT)
            views = self.add_view(full, FULL_VIEW, density).apply_operator(
                "Concat", self.add_view(steady, STEADY_VIEW, density), axis=0
            )
            weight = full.get_size() * background
            return [views * weight, weight, length - full.get_size()]

        min_length = frame_length * float(features.MIN_BLOCK_FRAME_COUNT)
        block_count = ((count + block_length - min_length) // block_length).apply_operator("Max", 1.0)
        total, weight, cut_count = (
            part.reduce_axis("Sum") for part in samples.graph.add_loop(block_count, add_block)
        )
        return total / weight, audible_count - cut_count


def _count_peak_repeats(samples: Value) -> Value:
    peak = samples.reduce_axis("Max")
    return (samples.get_size() - (samples < peak).reduce_axis("Sum") - 1.0) * (
        peak.apply_operator("Abs") > 0.0
    )


def add_analysis(waveforms: Value, sample_rate_hz: Value, feature_version: int) -> list[Value]:
    """Map float32[clip_count, sample_count] and an int64 scalar to the fields of ClipAnalysis, in float64."""
    rate_hz = sample_rate_hz.cast_to(np.float64)
    is_rate_invalid = (rate_hz < float(MIN_SAMPLE_RATE_HZ)) + (rate_hz > float(MAX_SAMPLE_RATE_HZ))
    analyzer = _Analyzer(rate_hz)

    def add_clip(index: Value) -> list[Value]:
        samples = waveforms.take_indexes(index).cast_to(np.float64)
        count = samples.get_size()
        views, usable_count = (
            analyzer.add_two_views(samples) if feature_version > 1 else (analyzer.add_view(samples), count)
        )
        saturated_count = _count_peak_repeats(samples) + _count_peak_repeats(samples * -1.0)
        # A graph cannot refuse a clip that `predict` refuses, so none of such a clip's samples is usable.
        valid_count = (samples.apply_operator("Abs") < MAX_AMPLITUDE + 1).reduce_axis("Sum")
        is_too_short = valid_count < count.apply_operator("Max", rate_hz * MIN_DURATION_S)
        is_invalid = (is_too_short + is_rate_invalid).cast_to(np.bool_)
        usable_count = is_invalid.apply_operator("Where", 0.0, usable_count)
        return [views, usable_count / count, saturated_count / count]

    return waveforms.graph.add_loop(waveforms.get_size(), add_clip)
