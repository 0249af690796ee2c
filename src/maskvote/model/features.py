"""Data-independent features of a waveform: band levels and their variation over time.

The bands have fixed edges in hertz, so clips of different sample rates and lengths are comparable. Every
statistic takes one pass over the frames. Layout of a feature vector, with natural logarithms of the power
spectral density in full scale squared per hertz:

    FINE_BAND_COUNT    level: log of the mean density, in long frames
    COARSE_BAND_COUNT  intermittency: log of (arithmetic mean / harmonic mean) of the density, in long frames
    COARSE_BAND_COUNT  modulation: standard deviation of the log density, in short frames
    COARSE_BAND_COUNT  roughness: mean absolute change of the log density between consecutive short frames

Specification 1 has one such vector, of the whole waveform. Specification 2 has two views, each the weighted
mean over blocks of about a second. The full view lacks only a recorder's artifacts. The steady view also
lacks transients and pure tones, and its levels favor the quiet frames.

Each view has these features:

- Level has 128 bands: log of the long frames' mean power density.
- Intermittency has 32 bands: log of their arithmetic over their harmonic mean.
- Modulation has 32 bands: standard deviation of the short frames' log density.
- Roughness has 32 bands: mean absolute change between short frames.

Bands are evenly spaced in log(frequency + 150 Hz) from 10 Hz to 24 kHz. Long frames last 128 ms and short
ones 16 ms. No bin counts as more than 100 dB below its block's mean density (in specification 1, its
frame's), where rounding errors dominate. The scaling, fitted once on the trusted clips, subtracts their mean
and turns each window of 16 bands into 21 whitened inputs of the network.

Runs of equal samples are dropped. The rest is processed in blocks of about 1 s, whose features are averaged.
The steady view lacks whatever exceeds 6 times its band's 30th percentile over time.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model import filters
from maskvote.model.blocks import remove_digital_silence, split_blocks
from maskvote.model.views import FEATURE_VERSION, FULL_VIEW, STEADY_VIEW, VIEW_COUNTS

FINE_BAND_COUNT = 128
COARSE_BAND_COUNT = 32
TEMPORAL_STATISTIC_COUNT = 3
FEATURE_COUNT = FINE_BAND_COUNT + TEMPORAL_STATISTIC_COUNT * COARSE_BAND_COUNT
LOWEST_HZ, HIGHEST_HZ, WARP_HZ = 10.0, 24_000.0, 150.0
FRAME_S = 0.128
FRAME_LENGTH_BITS = 4
SHORT_FRAME_DIVISOR = 8
DENSITY_FLOOR = 1e-18  # added before each logarithm and division; the level of a band above Nyquist
# Of a bin's density to the mean density: of the unfiltered block, or in specification 1 of the frame. Lower
# values are below the noise of 16-bit audio, and depend on rounding errors.
MIN_DENSITY_RATIO = 1e-10
BLOCK_FRAME_COUNT = 8  # a block has this many times the samples of a long frame
MIN_BLOCK_FRAME_COUNT = 1  # a shorter remainder after a whole block is unused
QUIET_WINDOW_BANDS = 5  # a steady level weights each frame by 1 / its density in this many fine bands
_BATCH_SAMPLE_COUNT = 1 << 17  # bounds the temporary arrays

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]


@dataclass(frozen=True)
class ClipAnalysis:
    features: Floats  # [n, view count, FEATURE_COUNT]
    usable_shares: Floats  # [n]: the samples that are neither digital silence nor in a dropout
    saturated_shares: Floats  # [n]: the nonzero samples that repeat the clip's highest or lowest value


def concatenate_analyses(parts: Sequence[ClipAnalysis], feature_version: int) -> ClipAnalysis:
    no_features = np.empty((0, VIEW_COUNTS[feature_version], FEATURE_COUNT), np.float32)
    return ClipAnalysis(
        np.concatenate([no_features, *(part.features for part in parts)]),
        np.concatenate([no_features.ravel(), *(part.usable_shares for part in parts)]),
        np.concatenate([no_features.ravel(), *(part.saturated_shares for part in parts)]),
    )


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


@lru_cache(maxsize=32)
def _build_frame_tables(sample_rate_hz: float, frame_length: int, band_count: int) -> tuple[Floats, Floats]:
    """Return (Hann window scaled to densities, the columns of build_band_matrix that are not all 0)."""
    window = np.sin(np.pi * np.arange(frame_length) / frame_length) ** 2
    window *= np.sqrt(2 / (sample_rate_hz * np.sum(window**2)))
    bands = build_band_matrix(sample_rate_hz, frame_length, band_count)
    return window.astype(np.float32), np.ascontiguousarray(bands[:, bands.any(0)])


@lru_cache(maxsize=8)
def build_merge_matrices(fine_count: int) -> tuple[Doubles, Doubles]:
    """Return the maps from the first `fine_count` fine bands to (coarse bands, their quiet windows)."""
    widths = np.diff(get_band_edges(FINE_BAND_COUNT))[:, None]
    coarse = np.eye(COARSE_BAND_COUNT).repeat(FINE_BAND_COUNT // COARSE_BAND_COUNT, axis=0) * widths
    distances = np.abs(np.arange(fine_count) - np.arange(fine_count)[:, None])
    return (coarse / coarse.sum(0))[:fine_count], (distances <= QUIET_WINDOW_BANDS // 2).astype(np.float64)


def _spread_frames(samples: Floats, length: int) -> Floats:
    """Return the fewest evenly spaced frames that cover every sample and overlap by at least half."""
    last_start = samples.shape[1] - length
    step_count = -(-2 * last_start // length)
    starts = np.arange(step_count + 1) * last_start // max(1, step_count)
    return filters.slice_frames(samples, length, 1)[:, starts]


def _iterate_densities(
    frames: Floats, window: Floats, bands: Floats, mean_densities: Floats | None = None
) -> Iterator[Floats]:
    """Map frames float32[n, frame_count, length] to batches [n, frames in the batch, band count].

    `mean_densities` is float32[n, 1, 1], or None for that of each frame.
    """
    from scipy.fft import rfft  # deferred: gateways and cloud nodes import this module only for its constants

    batch_size = max(1, _BATCH_SAMPLE_COUNT // len(window))
    for start in range(0, frames.shape[1], batch_size):
        batch = frames[:, start : start + batch_size].copy()
        batch -= batch @ np.full((len(window), 1), 1 / len(window), np.float32)
        batch *= window
        squares = rfft(batch).view(np.float32).ravel()
        squares *= squares
        densities = (squares[::2] + squares[1::2]).reshape(*batch.shape[:2], -1)
        means = densities.mean(2, keepdims=True) if mean_densities is None else mean_densities
        yield np.maximum(densities, means * np.float32(MIN_DENSITY_RATIO), out=densities) @ bands


def compute_frame_densities(frames: Floats, sample_rate_hz: float) -> Floats:
    """Map long frames float32[n, frame length] to float32[n, fine bands below the Nyquist frequency]."""
    window, bands = _build_frame_tables(sample_rate_hz, frames.shape[1], FINE_BAND_COUNT)
    return next(_iterate_densities(frames[:, None], window, bands))[:, 0]


def _sum_frames(values: NDArray[np.floating]) -> NDArray[np.floating]:
    """Sum [n, frame_count, band_count] over the frames; a product is faster than `sum` for few bands."""
    return np.asarray(np.ones(values.shape[1], values.dtype) @ values)


def _compute_long_frame_features(
    frames: Floats, sample_rate_hz: float, is_steady: bool, mean_densities: Floats | None
) -> list[Doubles]:
    window, bands = _build_frame_tables(sample_rate_hz, get_frame_length(sample_rate_hz), FINE_BAND_COUNT)
    to_coarse, to_window = build_merge_matrices(bands.shape[1])
    total, weighted_total, weight_total = np.zeros((3, len(frames), bands.shape[1]))
    reciprocal_total, frame_count = np.zeros((len(frames), COARSE_BAND_COUNT)), 0
    for densities in _iterate_densities(frames, window, bands, mean_densities):
        fine = densities.astype(np.float64)
        total += _sum_frames(fine)
        reciprocal_total += _sum_frames(1 / (fine @ to_coarse + DENSITY_FLOOR))
        frame_count += fine.shape[1]
        if is_steady:
            weights = 1 / (fine @ to_window + DENSITY_FLOOR)
            weight_total += _sum_frames(weights)
            weighted_total += _sum_frames(weights * fine)
    mean, levels = total / frame_count, np.zeros((len(frames), FINE_BAND_COUNT))
    levels[:, : bands.shape[1]] = weighted_total / weight_total if is_steady else mean
    coarse_mean = (mean[:, None] @ to_coarse)[:, 0] + DENSITY_FLOOR
    return [np.log(levels + DENSITY_FLOOR), np.log(coarse_mean * reciprocal_total / frame_count)]


def _compute_short_frame_features(
    samples: Floats, sample_rate_hz: float, mean_densities: Floats | None
) -> list[Doubles]:
    frame_length = get_frame_length(sample_rate_hz) // SHORT_FRAME_DIVISOR
    window, bands = _build_frame_tables(sample_rate_hz, frame_length, COARSE_BAND_COUNT)
    totals = np.zeros((3, len(samples), COARSE_BAND_COUNT))
    total, square_total, change_total = totals[:, :, : bands.shape[1]]
    first, previous, frame_count = None, np.zeros(1, np.float32), 0
    frames = filters.slice_frames(samples, frame_length, frame_length // 2)
    for densities in _iterate_densities(frames, window, bands, mean_densities):
        levels = np.log(densities + np.float32(DENSITY_FLOOR))
        first = levels[:, :1].copy() if first is None else first
        levels -= first  # keeps the variance accurate in float32
        total += _sum_frames(levels)
        square_total += _sum_frames(levels * levels)
        change_total += _sum_frames(np.abs(levels[:, 1:] - levels[:, :-1])) + np.abs(levels[:, 0] - previous)
        previous, frame_count = levels[:, -1], frame_count + levels.shape[1]
    variance = np.maximum(totals[1] / frame_count - (totals[0] / frame_count) ** 2, 0)
    return [np.sqrt(variance), totals[2] / (frame_count - 1)]


def _compute_view(
    samples: Floats, sample_rate_hz: float, view: int | None = None, mean_densities: Floats | None = None
) -> Doubles:
    """Map float32[n, sample_count] to float64[n, FEATURE_COUNT].

    Rows shorter than one long frame are repeated to fill it. Without a `view`, as in specification 1, long
    frames overlap by exactly half, and the samples after the last one are unused.
    """
    frame_length = get_frame_length(sample_rate_hz)
    if samples.shape[1] < frame_length:
        samples = np.array([np.resize(row, frame_length) for row in samples])
    if view is None:
        frames = filters.slice_frames(samples, frame_length, frame_length // 2)
    else:
        frames = _spread_frames(samples, frame_length)
    parts = _compute_long_frame_features(frames, sample_rate_hz, view == STEADY_VIEW, mean_densities)
    parts += _compute_short_frame_features(samples, sample_rate_hz, mean_densities)
    return np.concatenate(parts, axis=1)


def get_hop_length(sample_rate_hz: float) -> int:
    """Return half of a short frame in samples: about 8 ms."""
    return get_frame_length(sample_rate_hz) // (2 * SHORT_FRAME_DIVISOR)


def _analyze_blocks(blocks: Floats, sample_rate_hz: float) -> tuple[Doubles, Doubles, NDArray[np.intp]]:
    """Return (features [n, 2, FEATURE_COUNT], weights [n], the number of samples in dropouts [n]).

    A block's weight is its length times the amplitude of its background, so a muted block does not count.
    """
    features, lengths = np.empty((len(blocks), 2, FEATURE_COUNT)), np.empty(len(blocks), np.intp)
    blocks, frame_length = blocks - blocks.mean(1, keepdims=True), get_frame_length(sample_rate_hz)
    densities = np.square(blocks).mean(1)[:, None, None] * np.float32(2 / sample_rate_hz)
    with np.errstate(over="ignore"):  # an infinite ratio to POWER_FLOOR is clipped like any large one
        original = filters.compute_spectrogram(blocks, get_hop_length(sample_rate_hz))
        for rows, repaired, spectrogram in filters.repair_blocks(blocks, original):
            steady = filters.limit_tones(filters.limit_transients(spectrogram), frame_length)
            features[rows, FULL_VIEW] = _compute_view(repaired, sample_rate_hz, FULL_VIEW, densities[rows])
            features[rows, STEADY_VIEW] = _compute_view(steady, sample_rate_hz, STEADY_VIEW, densities[rows])
            lengths[rows] = repaired.shape[1]
    backgrounds = np.exp(np.log(original.get_percentile(50)[:, :, 0], dtype=np.float64).mean(1) / 2)
    return features, lengths * backgrounds, blocks.shape[1] - lengths


@dataclass
class _ClipTotals:
    features: Doubles  # [view count, FEATURE_COUNT], times `weight`
    weight: float = 0.0
    sample_count: int = 0
    usable_count: int = 0
    highest: tuple[float, int] = (-np.inf, 0)  # the value, and how often it occurs
    negated_lowest: tuple[float, int] = (-np.inf, 0)

    def count_samples(self, chunk: Floats) -> Floats:
        def update_peak(peak: tuple[float, int], value: float, sign: int) -> tuple[float, int]:
            count = int(np.count_nonzero(chunk == value)) + (peak[1] if sign * value == peak[0] else 0)
            return max(peak, (sign * value, count))

        if len(chunk):
            self.sample_count += len(chunk)
            self.highest = update_peak(self.highest, float(chunk.max()), 1)
            self.negated_lowest = update_peak(self.negated_lowest, float(chunk.min()), -1)
        return chunk

    def get_counts(self) -> tuple[int, int, int]:
        """Return the numbers of (usable, saturated, all) samples."""
        peaks = self.highest, self.negated_lowest
        saturated_count = sum(count - 1 for value, count in peaks if value and count)
        return self.usable_count, saturated_count, max(1, self.sample_count)


class ClipAnalyzer:
    """Analyzes clips of any lengths and sample rates, in batches of equally long blocks.

    A clip's result depends neither on the other clips nor on its chunk boundaries. With specification 2, the
    memory does not depend on its length.
    """

    def __init__(self, feature_version: int = FEATURE_VERSION) -> None:
        self._feature_version = feature_version
        self._shape = VIEW_COUNTS[feature_version], FEATURE_COUNT
        self._clips: list[_ClipTotals] = []
        self._batches: dict[tuple[float, int], list[tuple[_ClipTotals, Floats]]] = {}
        self._batched_count = 0

    def add_clip(self, chunks: Iterable[Floats], sample_rate_hz: float) -> None:
        """Append the clip whose samples are the concatenated `chunks`, unless iterating them raises."""
        totals = _ClipTotals(np.zeros(self._shape))
        chunks, hop = map(totals.count_samples, chunks), get_hop_length(sample_rate_hz)
        if self._feature_version == 1:
            self._add_block(totals, np.concatenate(list(chunks)), sample_rate_hz)
            totals.usable_count += totals.sample_count
        else:
            frame_length, has_blocks = get_frame_length(sample_rate_hz), False
            for block in split_blocks(remove_digital_silence(chunks, hop), BLOCK_FRAME_COUNT * frame_length):
                totals.usable_count += len(block)
                if len(block) >= (MIN_BLOCK_FRAME_COUNT * frame_length if has_blocks else 2 * hop):
                    self._add_block(totals, block[: len(block) - len(block) % hop], sample_rate_hz)
                    has_blocks = True
            if not has_blocks:
                self._add_block(totals, np.zeros(frame_length, np.float32), sample_rate_hz)
        self._clips.append(totals)

    def finish_analysis(self) -> ClipAnalysis:
        self._analyze_batches()
        features = np.array([clip.features / clip.weight for clip in self._clips], np.float32)
        counts = np.array([clip.get_counts() for clip in self._clips], np.float32)
        usable, saturated, total = counts.reshape(-1, 3).T
        return ClipAnalysis(features.reshape(-1, *self._shape), usable / total, saturated / total)

    def _add_block(self, totals: _ClipTotals, block: Floats, sample_rate_hz: float) -> None:
        self._batches.setdefault((sample_rate_hz, len(block)), []).append((totals, block))
        self._batched_count += len(block)
        if self._batched_count >= _BATCH_SAMPLE_COUNT:
            self._analyze_batches()

    def _analyze_batches(self) -> None:
        for (sample_rate_hz, _), batch in self._batches.items():
            blocks = np.array([block for _, block in batch])
            if self._feature_version == 1:
                features = _compute_view(blocks, sample_rate_hz)[:, None]
                weights, cut_counts = np.ones(len(blocks)), np.zeros(len(blocks), np.intp)
            else:
                features, weights, cut_counts = _analyze_blocks(blocks, sample_rate_hz)
            features *= weights[:, None, None]
            for row, (totals, _) in enumerate(batch):
                totals.features += features[row]
                totals.weight += weights[row]
                totals.usable_count -= cut_counts[row]
        self._batches, self._batched_count = {}, 0


def analyze_waveforms(
    waveforms: Iterable[NDArray[np.floating]], sample_rate_hz: float, feature_version: int = FEATURE_VERSION
) -> ClipAnalysis:
    """Analyze mono waveforms with full scale 1, such as the rows of float[n, sample_count]."""
    analyzer = ClipAnalyzer(feature_version)
    for waveform in waveforms:
        analyzer.add_clip([np.asarray(waveform, np.float32)], sample_rate_hz)
    return analyzer.finish_analysis()


def extract_features(
    waveforms: Iterable[NDArray[np.floating]], sample_rate_hz: float, feature_version: int = FEATURE_VERSION
) -> Floats:
    """Return the features float32[n, view count, FEATURE_COUNT] of analyze_waveforms."""
    return analyze_waveforms(waveforms, sample_rate_hz, feature_version).features
