"""The waveform filters of feature specification 2 (journal/two-views.md).

Each maps blocks float32[n, sample_count] of about a second, and treats every row by itself. A cell is the
power of one short frame in one triangular band. A limiter compares each cell with quantiles of its band over
the block, so no filter depends on the level or on the spectrum of the background.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Spectra = NDArray[np.complex64]

CELL_SPACING_BINS = 4  # about 250 Hz
POWER_FLOOR = 1e-30
# A frame's gain is the mean over its cells of power / median, each at most MAX_CELL_RATIO.
MAX_CELL_RATIO = 2.0
DROPOUT_GAIN = 0.1  # a frame below this is cut out, with its neighbors
RAMP_GAIN, RAMP_FRAME_COUNT = 0.7, 9  # a lower mean gain of that many frames is raised to RAMP_GAIN
CLICK_PERCENTILE, CLICK_RATIO = 85, 5.0
TRANSIENT_PERCENTILE, TRANSIENT_RATIO = 30, 6.0
TRANSIENT_RESIDUAL = 2.0  # the power that remains of a loud cell, relative to the percentile
# The median of TONE_WINDOW_BINS bins of the block's spectrum serves the TONE_STEP_BINS at their center.
TONE_WINDOW_BINS, TONE_STEP_BINS = 24, 8
TONE_RATIO, TONE_RESIDUAL = 10.0, 1.44  # relative to that median; noise has a mean of 1.44 medians
TAPER_DIVISOR, TRIM_DIVISOR = 8, 32  # of the sample count: tapered, and then discarded, at each end


@dataclass(frozen=True)
class Spectrogram:
    """Sine-windowed frames of 2 * hop samples, centered on every multiple of the hop in the block."""

    spectra: Spectra  # [n, frame_count, hop + 1]
    cells: Floats  # [n, band_count, frame_count]
    sorted_cells: Floats  # ascending along the frames

    def get_percentile(self, percent: int) -> Floats:
        """Return float32[n, band_count, 1]."""
        return self.sorted_cells[:, :, self.cells.shape[2] * percent // 100, None]

    def select_rows(self, rows: NDArray[np.intp]) -> "Spectrogram":
        return Spectrogram(self.spectra[rows], self.cells[rows], self.sorted_cells[rows])


def slice_frames(samples: Floats, length: int, step: int) -> Floats:
    """Return a view float32[n, frame_count, length] of float32[n, sample_count]."""
    samples = np.ascontiguousarray(samples)
    shape = len(samples), (samples.shape[1] - length) // step + 1, length
    return np.ndarray(shape, np.float32, samples, 0, (4 * samples.shape[1], 4 * step, 4))


@lru_cache(maxsize=8)
def _build_cell_tables(hop: int) -> tuple[Floats, Floats]:
    """Return (window [2 * hop], bands [band_count, 2 * (hop + 1)] over real and imaginary parts)."""
    window = np.sin(np.pi * np.arange(2 * hop) / (2 * hop))
    distances = np.arange(hop + 1) / CELL_SPACING_BINS - np.arange(-(-hop // CELL_SPACING_BINS) + 1)[:, None]
    return window.astype(np.float32), np.maximum(1 - np.abs(distances), 0).repeat(2, 1).astype(np.float32)


def compute_spectrogram(blocks: Floats, hop: int) -> Spectrogram:
    """The sample count is a multiple of `hop`, at least 2 * hop. The ends are continued by reflection."""
    from scipy.fft import rfft  # deferred: gateways and cloud nodes import this module only for its constants

    window, bands = _build_cell_tables(hop)
    padded = np.concatenate([blocks[:, hop - 1 :: -1], blocks, blocks[:, : -hop - 1 : -1]], axis=1)
    spectra = rfft(slice_frames(padded, 2 * hop, hop) * window)
    cells = bands @ np.square(spectra.view(np.float32)).transpose(0, 2, 1)
    cells += np.float32(POWER_FLOOR)
    return Spectrogram(spectra, cells, np.sort(cells))


def _filter_frames(spectra: Spectra, cell_gains: Floats) -> Floats:
    """Return windowed frames [n, frame_count, 2 * hop]; the amplitude gains are interpolated by bin."""
    from scipy.fft import irfft

    window, bands = _build_cell_tables(spectra.shape[2] - 1)
    parts = cell_gains.transpose(0, 2, 1) @ bands
    parts *= spectra.view(np.float32)
    frames: Floats = irfft(parts.view(np.complex64))
    frames *= window
    return frames


def _overlap_frames(frames: Floats) -> Floats:
    hop = frames.shape[2] // 2
    return (frames[:, :-1, hop:] + frames[:, 1:, :hop]).reshape(len(frames), -1)


def _compute_limiter_gains(power: Floats, limit: Floats, residual: Floats) -> Floats:
    """Return amplitude gains: 1 up to `limit`, above which the output power falls steadily to `residual`.

    The curve is continuous, so that implementations with different rounding agree.
    """
    gains = np.sqrt(residual / power)
    np.maximum(gains, limit / power, out=gains)
    return np.asarray(gains.clip(None, np.float32(1), out=gains))


def _average_neighbors(values: Floats, count: int) -> Floats:
    """Return the moving average of an odd `count` along the rows of [n, m], repeating the end values."""
    indexes = np.arange(values.shape[1]) + np.arange(count)[:, None] - count // 2
    return np.asarray(values.take(indexes, axis=1, mode="clip").sum(1) / np.float32(count))


def repair_blocks(
    blocks: Floats, spectrogram: Spectrogram
) -> Iterator[tuple[NDArray[np.intp], Floats, Spectrogram]]:
    """Cut out dropouts, level gain ramps and remove isolated clicks.

    Yield (rows of `blocks`, their repaired samples, the spectrogram of those), grouped by length.
    """
    cells, medians = spectrogram.cells, spectrogram.get_percentile(50)
    frame_gains = (cells / medians).clip(None, np.float32(MAX_CELL_RATIO)).mean(1)
    is_kept = _average_neighbors((frame_gains < DROPOUT_GAIN).astype(np.float32), 3) == 0
    is_kept[is_kept.sum(1) < 3] = True  # fewer frames give no spectrogram
    ramps = _average_neighbors(frame_gains, RAMP_FRAME_COUNT).clip(DROPOUT_GAIN, RAMP_GAIN)
    gains = _compute_limiter_gains(cells, CLICK_RATIO * spectrogram.get_percentile(CLICK_PERCENTILE), medians)
    gains *= np.sqrt(RAMP_GAIN / ramps)[:, None]

    is_intact = is_kept.all(1) & (gains == 1).all((1, 2))
    kept_counts = np.where(is_intact, 0, is_kept.sum(1))
    for kept_count in sorted(set(kept_counts.tolist())):
        rows = np.flatnonzero(kept_counts == kept_count)
        if not kept_count:
            yield rows, blocks[rows], spectrogram.select_rows(rows)
            continue
        frames = _filter_frames(spectrogram.spectra[rows], gains[rows])
        repaired = _overlap_frames(frames[is_kept[rows]].reshape(len(rows), kept_count, -1))
        yield rows, repaired, compute_spectrogram(repaired, frames.shape[2] // 2)


def limit_transients(spectrogram: Spectrogram) -> Floats:
    """Return the blocks without the sounds that are absent for TRANSIENT_PERCENTILE percent of the time."""
    background = spectrogram.get_percentile(TRANSIENT_PERCENTILE)
    gains = _compute_limiter_gains(
        spectrogram.cells, TRANSIENT_RATIO * background, TRANSIENT_RESIDUAL * background
    )
    return _overlap_frames(_filter_frames(spectrogram.spectra, gains))


@lru_cache(maxsize=32)
def _build_taper(sample_count: int) -> Floats:
    """Return a Tukey window float32[sample_count]."""
    centers = np.arange(sample_count) + 0.5
    positions = np.minimum(np.minimum(centers, centers[::-1]) * TAPER_DIVISOR / sample_count, 1)
    return np.asarray(np.sin(np.pi / 2 * positions) ** 2, np.float32)


def limit_tones(blocks: Floats, min_fft_length: int) -> Floats:
    """Return the blocks without pure tones, trimmed at both ends.

    They are padded with zeros to `min_fft_length` times a power of two.
    """
    from scipy.fft import irfft, rfft

    sample_count = blocks.shape[1]
    taper = _build_taper(sample_count)
    fft_length = min_fft_length << ((sample_count - 1) // min_fft_length).bit_length()
    spectra = rfft(blocks * taper, fft_length)
    squares = np.square(spectra.view(np.float32))
    power = squares[:, ::2] + squares[:, 1::2]
    power += np.float32(POWER_FLOOR)
    margin = (TONE_WINDOW_BINS - TONE_STEP_BINS) // 2
    mirrored = np.concatenate([power[:, margin:0:-1], power, power[:, -2 : -margin - 1 : -1]], axis=1)
    windows = np.sort(slice_frames(mirrored, TONE_WINDOW_BINS, TONE_STEP_BINS))
    medians = windows[:, :, TONE_WINDOW_BINS // 2].repeat(TONE_STEP_BINS, axis=1)
    peaks = np.divmod(np.flatnonzero(power[:, :-1] > TONE_RATIO * medians), medians.shape[1])
    medians = medians[peaks]
    spectra[peaks] *= _compute_limiter_gains(power[peaks], TONE_RATIO * medians, TONE_RESIDUAL * medians)
    kept = slice(sample_count // TRIM_DIVISOR, sample_count - sample_count // TRIM_DIVISOR)
    return np.asarray(irfft(spectra)[:, kept] / taper[kept])
