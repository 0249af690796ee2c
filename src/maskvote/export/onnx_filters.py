"""maskvote.model.filters and .blocks as ONNX nodes, on one float64 waveform. Cells are [frame, band]."""

import numpy as np

from maskvote.export.onnx_graph import Value
from maskvote.model import filters


def _select_rows(values: Value, flags: Value) -> Value:
    return values.apply_operator("Compress", flags.cast_to(np.bool_), axis=0)


def remove_digital_silence(samples: Value, min_run_length: Value) -> Value:
    count = samples.get_size()
    has_changed = (samples.slice_rows(1) - samples.slice_rows(0, -1)).apply_operator("Abs") > 0.0
    is_start = samples.graph.add_node("Concat", np.ones(1), has_changed, axis=0)
    starts = _select_rows(count.get_range(), is_start)
    ends = starts.slice_rows(1).apply_operator("Concat", count.insert_axis(0), axis=0)
    is_audio = (samples.take_indexes(starts).apply_operator("Abs") + starts * (count - ends)) > 0.0
    is_kept = is_audio * (ends - starts < min_run_length)
    return _select_rows(samples, is_kept.take_indexes(is_start.apply_operator("CumSum", 0) - 1.0))


def _fold_bins(bins: Value, length: Value) -> Value:
    """Map the bins of a two-sided spectrum to those of the same frequency in the one-sided spectrum."""
    return bins.apply_operator("Abs").apply_operator("Min", length - bins)


def _select_rank(values: Value, rank: Value | float, axis: int) -> Value:
    """Return the value at `rank` in ascending order along `axis`."""
    count = values.graph.add_node("Add", rank, np.ones(1)).cast_to(np.int64)
    return values.apply_operator("TopK", count, axis=axis, largest=0, sorted=0).reduce_axis("Max", axis)


def _compute_limiter_gains(power: Value, limit: Value, residual: Value) -> Value:
    return (residual / power).apply_operator("Sqrt").clip_to(limit / power, 1.0)


def _gather_neighbors(values: Value, count: int) -> Value:
    """Map [m] to [count, m], repeating the end values."""
    size = values.get_size()
    offsets = np.arange(count, dtype=np.float64)[:, None] - count // 2
    return values.take_indexes((size.get_range() + offsets).clip_to(0.0, size - 1.0))


class _Spectrogram:
    def __init__(self, block: Value, hop: Value) -> None:
        count, offsets, spacing = block.get_size(), (hop * 2.0).get_range(), float(filters.CELL_SPACING_BINS)
        self._hop, self._frame_count = hop, count // hop + 1.0
        self._window = (offsets * (np.pi / 2) / hop).apply_operator("Sin")
        centers = (self._frame_count.get_range().insert_axis(1) - 1.0) * hop + offsets + 0.5
        frames = block.take_indexes(_fold_bins(centers, count * 2.0)) * self._window
        self._spectra = frames.insert_axis(2).apply_operator("DFT", axis=1)
        band_indexes = ((hop + (spacing - 1)) // spacing + 1.0).get_range().insert_axis(1)
        distances = (band_indexes - _fold_bins(offsets, hop * 2.0) / spacing).apply_operator("Abs")
        self._bands = (distances * -1.0 + 1.0).apply_operator("Max", 0.0)
        one_sided_bands = (self._bands * (offsets < hop + 1.0)).apply_operator("Transpose", perm=[1, 0])
        self.cells = self._spectra.reduce_axis("SumSquare", 2) @ one_sided_bands + filters.POWER_FLOOR

    def get_percentile(self, percent: int) -> Value:
        return _select_rank(self.cells, self._frame_count * float(percent) // 100.0, 0)

    def filter_frames(self, cell_gains: Value) -> Value:
        spectra = self._spectra * (cell_gains @ self._bands).insert_axis(2)
        return (
            spectra.apply_operator("DFT", axis=1, inverse=1).apply_operator("Gather", 0, axis=2)
            * self._window
        )

    def overlap_frames(self, frames: Value) -> Value:
        offsets = self._hop.get_range()
        tails = frames.slice_rows(0, -1).take_indexes(offsets + self._hop, 1)
        return (tails + frames.slice_rows(1).take_indexes(offsets, 1)).apply_operator("Reshape", [-1])


def repair_block(block: Value, hop: Value) -> tuple[Value, Value]:
    """Return the repaired samples, and the amplitude of the block's background."""
    spectrogram = _Spectrogram(block, hop)
    cells, medians = spectrogram.cells, spectrogram.get_percentile(50)
    frame_gains = (cells / medians).apply_operator("Min", filters.MAX_CELL_RATIO).reduce_axis("Mean", 1)
    is_kept = _gather_neighbors(frame_gains, 3).reduce_axis("Min") > filters.DROPOUT_GAIN
    is_kept = is_kept + (is_kept.reduce_axis("Sum") < 3.0)
    ramps = _gather_neighbors(frame_gains, filters.RAMP_FRAME_COUNT).reduce_axis("Mean")
    attenuations = (
        ramps.clip_to(filters.DROPOUT_GAIN, filters.RAMP_GAIN) / filters.RAMP_GAIN
    ).apply_operator("Sqrt")
    limits = spectrogram.get_percentile(filters.CLICK_PERCENTILE) * filters.CLICK_RATIO
    frames = spectrogram.filter_frames(
        _compute_limiter_gains(cells, limits, medians) / attenuations.insert_axis(1)
    )
    background = (medians.apply_operator("Log").reduce_axis("Mean") / 2.0).apply_operator("Exp")
    return spectrogram.overlap_frames(_select_rows(frames, is_kept)), background


def limit_transients(block: Value, hop: Value) -> Value:
    spectrogram = _Spectrogram(block, hop)
    background = spectrogram.get_percentile(filters.TRANSIENT_PERCENTILE)
    gains = _compute_limiter_gains(
        spectrogram.cells, background * filters.TRANSIENT_RATIO, background * filters.TRANSIENT_RESIDUAL
    )
    return spectrogram.overlap_frames(spectrogram.filter_frames(gains))


def limit_tones(block: Value, min_fft_length: Value, max_multiple: int) -> Value:
    """`block` has at most `max_multiple` * `min_fft_length` samples."""
    count, step = block.get_size(), float(filters.TONE_STEP_BINS)
    positions = _fold_bins(count.get_range() + 0.5, count) * float(filters.TAPER_DIVISOR) / count
    sines = (positions.apply_operator("Min", 1.0) * (np.pi / 2)).apply_operator("Sin")
    lengths = min_fft_length * 2.0 ** np.arange(max_multiple.bit_length())
    length = (lengths * 2.0 * (lengths < count)).reduce_axis("Max").apply_operator("Max", min_fft_length)
    padded = (block * sines * sines).apply_operator("Concat", (length - count).get_range() * 0.0, axis=0)
    spectrum = padded.apply_operator("Reshape", [1, -1, 1]).apply_operator("DFT", axis=1)
    power = spectrum.reduce_axis("SumSquare", 2).apply_operator("Reshape", [-1]) + filters.POWER_FLOOR

    offsets = np.arange(filters.TONE_WINDOW_BINS) - (filters.TONE_WINDOW_BINS - step) / 2
    starts = (length / (2 * step) + 1.0).get_range().insert_axis(1) * step
    windows = power.take_indexes(_fold_bins(starts + offsets, length))
    bins = _fold_bins(length.get_range(), length)
    medians = _select_rank(windows, float(filters.TONE_WINDOW_BINS // 2), 1).take_indexes(bins // step)
    gains = _compute_limiter_gains(power, medians * filters.TONE_RATIO, medians * filters.TONE_RESIDUAL)
    gains = gains.apply_operator("Max", bins * 2.0 > length - 1.0)  # the Nyquist bin is not limited
    filtered = (spectrum * gains.insert_axis(1)).apply_operator("DFT", axis=1, inverse=1)
    trimmed_count = count // float(filters.TRIM_DIVISOR)
    kept = (count - trimmed_count * 2.0).get_range() + trimmed_count
    return filtered.apply_operator("Reshape", [-1]).take_indexes(kept * 2.0) / (sines * sines).take_indexes(
        kept
    )
