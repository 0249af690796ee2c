"""Data-independent features of a waveform: band levels and their variation over time.

The bands have fixed edges in hertz, so clips of different sample rates and lengths are comparable. Every
statistic takes one pass over the frames. Layout of a feature vector, with natural logarithms of the power
spectral density in full scale squared per hertz:

    FINE_BAND_COUNT    level: log of the mean density, in long frames
    COARSE_BAND_COUNT  intermittency: log of (arithmetic mean / harmonic mean) of the density, in long frames
    COARSE_BAND_COUNT  modulation: standard deviation of the log density, in short frames
    COARSE_BAND_COUNT  roughness: mean absolute change of the log density between consecutive short frames
"""

from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

FINE_BAND_COUNT = 128
COARSE_BAND_COUNT = 32
TEMPORAL_STATISTIC_COUNT = 3
FEATURE_COUNT = FINE_BAND_COUNT + TEMPORAL_STATISTIC_COUNT * COARSE_BAND_COUNT
LOWEST_HZ, HIGHEST_HZ, WARP_HZ = 10.0, 24_000.0, 150.0
FRAME_S = 0.128
FRAME_LENGTH_BITS = 4
SHORT_FRAME_DIVISOR = 8
DENSITY_FLOOR = 1e-18  # added before each logarithm and division; the level of a band above Nyquist
_BLOCK_SAMPLE_COUNT = 1 << 16  # per clip; bounds the temporary arrays

Doubles = NDArray[np.float64]


def get_frame_length(sample_rate_hz: float) -> int:
    """Return FRAME_S in samples, at least 128, rounded half up to FRAME_LENGTH_BITS significant bits.

    The temporal statistics depend on the frame's duration, so it must be nearly equal at all sample rates.
    The rounding leaves a power of two times an odd factor below 16, which keeps the FFT simple.
    """
    length = max(128, int(sample_rate_hz * FRAME_S + 1e-6))
    unit = 1 << length.bit_length() - FRAME_LENGTH_BITS
    return (length + unit // 2) // unit * unit


def get_band_edges(band_count: int) -> Doubles:
    """Return float64[band_count + 1] in hertz: linear spacing below WARP_HZ, logarithmic above."""
    return np.geomspace(LOWEST_HZ + WARP_HZ, HIGHEST_HZ + WARP_HZ, band_count + 1) - WARP_HZ


@lru_cache(maxsize=32)
def build_band_matrix(sample_rate_hz: float, frame_length: int, band_count: int) -> NDArray[np.float32]:
    """Return float32[frame_length // 2 + 1, band_count]: the share of each band that each FFT bin covers."""
    edges = get_band_edges(band_count)
    bin_edges = (np.arange(frame_length // 2 + 2) - 0.5) * sample_rate_hz / frame_length
    overlaps = np.minimum(bin_edges[1:, None], edges[1:]) - np.maximum(bin_edges[:-1, None], edges[:-1])
    return np.asarray(np.maximum(overlaps, 0) / np.diff(edges), np.float32)


def _iterate_densities(
    samples: NDArray[np.float32], sample_rate_hz: float, frame_length: int, band_count: int
) -> Iterator[Doubles]:
    """Yield float64[n, frames in the block, band_count] for Hann frames that overlap by half."""
    from scipy.fft import rfft  # deferred: gateways and cloud nodes import this module only for its constants

    frames = np.lib.stride_tricks.sliding_window_view(samples, frame_length, axis=1)[:, :: frame_length // 2]
    window = np.sin(np.pi * np.arange(frame_length) / frame_length) ** 2
    window = (window * np.sqrt(2 / (sample_rate_hz * np.sum(window**2)))).astype(np.float32)
    bands = build_band_matrix(sample_rate_hz, frame_length, band_count)
    block_size = max(1, _BLOCK_SAMPLE_COUNT // frame_length)
    for start in range(0, frames.shape[1], block_size):
        block = frames[:, start : start + block_size]
        block = block - block.mean(2, keepdims=True)
        block *= window
        spectra = rfft(block)
        yield ((spectra.real**2 + spectra.imag**2) @ bands).astype(np.float64)


def _compute_long_frame_features(samples: NDArray[np.float32], sample_rate_hz: float) -> list[Doubles]:
    fine_widths = np.diff(get_band_edges(FINE_BAND_COUNT)).reshape(COARSE_BAND_COUNT, -1)
    shares = fine_widths / fine_widths.sum(1, keepdims=True)

    def merge_bands(fine: Doubles) -> Doubles:
        return np.asarray(np.einsum("...ij,ij->...i", fine.reshape(*fine.shape[:-1], *shares.shape), shares))

    total = np.zeros((len(samples), FINE_BAND_COUNT))
    reciprocal_total, frame_count = np.zeros((len(samples), COARSE_BAND_COUNT)), 0
    for fine in _iterate_densities(
        samples, sample_rate_hz, get_frame_length(sample_rate_hz), FINE_BAND_COUNT
    ):
        total += fine.sum(1)
        reciprocal_total += (1 / (merge_bands(fine) + DENSITY_FLOOR)).sum(1)
        frame_count += fine.shape[1]
    mean = total / frame_count
    intermittency = np.log((merge_bands(mean) + DENSITY_FLOOR) * reciprocal_total / frame_count)
    return [np.log(mean + DENSITY_FLOOR), intermittency]


def _compute_short_frame_features(samples: NDArray[np.float32], sample_rate_hz: float) -> list[Doubles]:
    frame_length = get_frame_length(sample_rate_hz) // SHORT_FRAME_DIVISOR
    total, square_total, change_total = np.zeros((3, len(samples), COARSE_BAND_COUNT))
    previous, frame_count = None, 0
    for densities in _iterate_densities(samples, sample_rate_hz, frame_length, COARSE_BAND_COUNT):
        levels = np.log(densities + DENSITY_FLOOR)
        total += levels.sum(1)
        square_total += (levels**2).sum(1)
        change_total += np.abs(np.diff(levels, axis=1)).sum(1)
        if previous is not None:
            change_total += np.abs(levels[:, 0] - previous)
        previous, frame_count = levels[:, -1], frame_count + levels.shape[1]
    variance = np.maximum(square_total / frame_count - (total / frame_count) ** 2, 0)
    return [np.sqrt(variance), change_total / (frame_count - 1)]


def extract_features(waveforms: NDArray[np.floating], sample_rate_hz: float) -> NDArray[np.float32]:
    """Map waveforms float[n, sample_count] to float32[n, FEATURE_COUNT].

    A clip shorter than one long frame is repeated to fill it. Samples after the last whole frame are unused.
    """
    samples = np.asarray(waveforms, np.float32)
    frame_length = get_frame_length(sample_rate_hz)
    if samples.shape[1] < frame_length:
        padding = ((0, 0), (0, frame_length - samples.shape[1]))
        samples = np.pad(samples, padding, "wrap") if samples.shape[1] else np.pad(samples, padding)
    parts = _compute_long_frame_features(samples, sample_rate_hz)
    parts += _compute_short_frame_features(samples, sample_rate_hz)
    return np.concatenate(parts, axis=1, dtype=np.float32)
