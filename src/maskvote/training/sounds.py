"""Adds sounds to clips of which the cloud holds only the features, float32[n, FEATURE_COUNT] of one view.

Powers add. A sound's prominence is its level above the clip's quiet bands, and a level of 1 is 4.3 dB. A clip
that does not cover all used bands stays unchanged.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.features import FINE_BAND_COUNT, FRAME_S, TEMPORAL_STATISTIC_COUNT, get_band_edges
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, FeatureScaling
from maskvote.model.views import FULL_VIEW, as_views
from maskvote.training.augmentation import (
    estimate_backgrounds,
    get_offsets,
    get_temporal_statistics,
    restore_uncovered_clips,
)

Floats = NDArray[np.float32]

LOWEST_PITCH_HZ, HARMONIC_COUNT, MAX_HARMONIC_DECAY = 20.0, 16, 3.0
MIN_HUM_TONE_COUNT = 5  # fewer tones may be a whistling leak, so they need not keep a clip's label
TONE_PROMINENCES = (1.0, 7.0)
SHORT_FRAME_LEAKAGE_HZ = 40.0  # the standard deviation of a short frame's main lobe
# A Hann window spreads a tone's power over three bins: (offset in hertz, share).
_TONE_SPREAD = ((-1 / FRAME_S, 1 / 6), (0.0, 2 / 3), (1 / FRAME_S, 1 / 6))

# A noise has up to PEAK_COUNT flat peaks. Its parameters, each in [0, 1], are every peak's center, relative
# width and attenuation; the peak count, total width, skirt slope and prominence; its temporal statistics; and
# its residue's strength, then the residue's share of each of MAX_RESIDUE.
PEAK_COUNT = 4
_GROUP_SIZES = (PEAK_COUNT, PEAK_COUNT, PEAK_COUNT, 4, TEMPORAL_STATISTIC_COUNT, 2 + TEMPORAL_STATISTIC_COUNT)
NOISE_PARAMETER_COUNT = sum(_GROUP_SIZES)
NOISE_HALF_WIDTHS, NOISE_SLOPES, NOISE_PROMINENCES = (0.3, 12.0), (0.5, 6.0), (1.0, 7.0)  # in fine bands
STEADY_NOISE_SLOPES = (0.04, 6.0)  # includes broad, smooth noises, which the novelty score cannot flag
PEAK_WIDTH_FACTORS, MAX_PEAK_ATTENUATION = (0.6, 1.6), 1.5
# The lowest and highest temporal statistics of a sound, less their offsets. The steady view limits them. The
# full view also has tones, which steady a band, and pulses, which do the opposite.
STEADY_TEMPORAL_RANGE = ((-0.06, -0.12, -0.16), (0.14, 0.28, 0.16))
FULL_TEMPORAL_RANGE = ((-0.15, -0.65, -0.7), (2.5, 1.5, 0.4))
# What the steady view's limiters leave of a siren or of bursts: a lower level, and changed temporal
# statistics.
RESIDUE_SHARE, MAX_RESIDUE, RESIDUE_ATTENUATION = 0.4, (-1.0, 3.5, 1.4, -0.6), 2.0
# Of the interfering sounds, this share is a noise with temporal parameters of at least MIN_PULSATION.
PULSED_SHARE, MIN_PULSATION = 0.35, (0.7, 0.7, 0.15)
# The lowest and highest parameters of a single peak's count, width, slope and prominence. A broad peak is
# faint and smooth, and a narrow one loud and steep. STATIONARY_RANGE is that of their temporal parameters.
BROAD_PEAK_SHAPES = ((0.0, 0.65, 0.0, 0.0), (0.0, 1.0, 0.45, 0.52))
NARROW_PEAK_SHAPES = ((0.0, 0.45, 0.6, 0.3), (0.0, 0.8, 1.0, 0.86))
STATIONARY_RANGE = (0.35, 0.65)
# A comb is a steady noise in separate bands. Fewer of them may be the modes of a resonant leak.
COMB_TOOTH_COUNTS, COMB_DUTY_CYCLES, COMB_PROMINENCES = (5.0, 24.0), (0.1, 0.6), (1.0, 6.0)
MAX_COMB_START, MIN_COMB_END = 0.35, 0.65  # as shares of the used bands
COMB_TILT_DEVIATION, COMB_LEAKAGE = 1.5, 0.01
MASKING_TEMPORAL_CHANGE = 1 / 3  # hides what a band held, as a level change of 1 does
LEVEL_DEVIATION, TEMPORAL_DEVIATION = 0.15, 0.05  # sampling errors of a clip of about one second


def _interpolate_logarithmically(bounds: tuple[float, float], fractions: Floats) -> Floats:
    return np.asarray(bounds[0] * (bounds[1] / bounds[0]) ** fractions, np.float32)


def _average_fine_bands(values: Floats) -> Floats:
    """Map [n, fine bands] to [n, coarse bands]."""
    parts = [values[:, start::BANDS_PER_COARSE_BAND] for start in range(BANDS_PER_COARSE_BAND)]
    return np.asarray(np.mean(parts, axis=0))


def compute_power_shares(ratios: Floats) -> Floats:
    """Map a sound's powers relative to a clip's, [n, fine bands], to its share of each coarse band."""
    return np.asarray(1 - 1 / (1 + _average_fine_bands(ratios)), np.float32)


def add_spectra(
    scaling: FeatureScaling, features: Floats, spectra: Floats, prominences: Floats
) -> tuple[Floats, Floats, Floats]:
    """Add `spectra` [n, band_count], which are relative to the offsets, at the levels `prominences`.

    Return (the new features, the sound's powers relative to the clip's, its share of each coarse band).
    """
    bands, mixed = slice(scaling.band_count), features.copy()
    levels = get_offsets(scaling)[bands] + estimate_backgrounds(scaling, features) + prominences
    ratios = spectra * np.exp(levels - features[:, bands])
    mixed[:, bands] += np.log1p(ratios)
    return mixed, ratios, compute_power_shares(ratios)


@lru_cache(maxsize=4)
def _build_leakage_matrix(band_count: int) -> Floats:
    """Return float32[fine bands, coarse bands]: the power that a density adds to each band of a short
    frame."""
    edges = get_band_edges(FINE_BAND_COUNT)[: band_count + 1]
    centers, coarse_edges = (edges[1:, None] + edges[:-1, None]) / 2, edges[::BANDS_PER_COARSE_BAND]
    distances = centers - np.clip(centers, coarse_edges[:-1], coarse_edges[1:])
    gains = np.exp(-np.minimum(0.5 * (distances / SHORT_FRAME_LEAKAGE_HZ) ** 2, 20))
    return np.asarray(gains * np.diff(edges)[:, None], np.float32)


def add_tones(
    scaling: FeatureScaling, features: Floats, rng: np.random.Generator, min_tone_count: int = 1
) -> Floats:
    """Add a random harmonic series, such as hum, a pump or a whistle, to each full view."""
    clip_count, band_count = len(features), scaling.band_count
    edges, orders = get_band_edges(FINE_BAND_COUNT)[: band_count + 1], np.arange(1, HARMONIC_COUNT + 1)
    pitches, decays, counts, prominences = rng.random((4, clip_count, 1), np.float32)
    frequencies_hz = (
        _interpolate_logarithmically((LOWEST_PITCH_HZ, edges[-2] / min_tone_count), pitches) * orders
    )
    powers = orders ** (-MAX_HARMONIC_DECAY / min_tone_count**0.5 * decays) * rng.exponential(
        1, frequencies_hz.shape
    )
    powers *= (orders <= min_tone_count * (4 * HARMONIC_COUNT) ** counts) & (frequencies_hz < edges[-1])
    spectra = np.zeros((clip_count, band_count))
    for offset_hz, share in _TONE_SPREAD:
        bands = np.clip(edges.searchsorted(frequencies_hz + offset_hz) - 1, 0, band_count - 1)
        np.add.at(spectra, (np.arange(clip_count)[:, None], bands), share * powers)
    spectra /= np.diff(edges) * np.exp(get_offsets(scaling)[:band_count])
    spectra /= spectra.max(axis=1, keepdims=True)
    prominences = np.interp(prominences, (0, 1), TONE_PROMINENCES).astype(np.float32)
    mixed, ratios, shares = add_spectra(scaling, features, spectra.astype(np.float32), prominences)

    # A constant tone with a share s of a band's power leaves 1 - s**2 of the power's relative variance.
    densities, leakage = np.exp(features[:, :band_count]), _build_leakage_matrix(band_count)
    short_frame_shares = 1 - densities @ leakage / (densities * (1 + ratios) @ leakage)
    statistics = get_temporal_statistics(scaling, mixed)
    statistics[:, 0] *= 1 - shares**2
    statistics[:, 1:] *= np.sqrt(1 - short_frame_shares[:, None] ** 2)
    return restore_uncovered_clips(scaling, features, mixed)


def _split_parameters(parameters: Floats) -> list[Floats]:
    """Return a view [n, group size, 1] of each group."""
    return np.split(parameters[:, :, None], np.cumsum(_GROUP_SIZES[:-1]), axis=1)


def draw_single_peaks(is_broad: NDArray[np.bool_], rng: np.random.Generator) -> Floats:
    """Return the parameters of stationary noises with one peak and no residue. `is_broad` is [n, 1]."""
    parameters = rng.random((len(is_broad), NOISE_PARAMETER_COUNT), np.float32)
    _, _, attenuations, shape, temporal, residue = _split_parameters(parameters)
    lowest, highest = np.where(is_broad, *np.array([BROAD_PEAK_SHAPES, NARROW_PEAK_SHAPES])[:, :, None])
    shape[:, :, 0] = rng.uniform(lowest, highest)
    temporal[:] = rng.uniform(*STATIONARY_RANGE, temporal.shape)
    attenuations[:], residue[:, 0] = 0, 1
    return parameters


def add_noise(
    scaling: FeatureScaling, features: Floats, parameters: Floats, is_steady: bool, rng: np.random.Generator
) -> Floats:
    """Add to each view the noise that its row of `parameters` float32[n, NOISE_PARAMETER_COUNT] describes."""
    centers, widths, attenuations, shape, temporal, residue = _split_parameters(parameters)
    count, width, slope, prominence = np.split(shape, 4, axis=1)
    peak_counts = np.minimum(np.floor((PEAK_COUNT + 1) ** count**2), PEAK_COUNT)
    half_widths = _interpolate_logarithmically(PEAK_WIDTH_FACTORS, widths) / peak_counts
    half_widths *= _interpolate_logarithmically(NOISE_HALF_WIDTHS, width)
    distances = np.abs(np.arange(scaling.band_count, dtype=np.float32) - centers * scaling.band_count)
    slopes = _interpolate_logarithmically(STEADY_NOISE_SLOPES if is_steady else NOISE_SLOPES, slope)
    losses = np.clip((distances - half_widths) * slopes, 0, 40)
    peaks = np.exp(-losses - MAX_PEAK_ATTENUATION * attenuations)
    spectra = (peaks * (np.arange(PEAK_COUNT)[:, None] < peak_counts)).sum(axis=1)
    prominences = LEVEL_DEVIATION * rng.standard_normal(spectra.shape, np.float32)
    prominences += _interpolate_logarithmically(NOISE_PROMINENCES, prominence[:, 0])
    strengths = np.maximum(0, 1 - residue[:, 0] / RESIDUE_SHARE) * is_steady
    prominences -= RESIDUE_ATTENUATION * (strengths > 0)
    mixed, _, shares = add_spectra(scaling, features, spectra, prominences)

    lowest, highest = np.array(STEADY_TEMPORAL_RANGE if is_steady else FULL_TEMPORAL_RANGE, np.float32)[
        ..., None
    ]
    statistics, extents = get_temporal_statistics(scaling, mixed), 2 * temporal - 1
    values = TEMPORAL_DEVIATION * rng.standard_normal(statistics.shape, np.float32)
    values += get_temporal_statistics(scaling, get_offsets(scaling))
    values += np.where(extents < 0, lowest, highest) * np.abs(extents) ** (1 if is_steady else 2)
    statistics += shares[:, None] * (values - statistics)

    changes = np.array(MAX_RESIDUE, np.float32)[:, None] * residue[:, 1:]
    profiles = strengths * np.sqrt(spectra / spectra.max(axis=1, keepdims=True))
    mixed[:, : scaling.band_count] += changes[:, 0] * profiles
    statistics += changes[:, 1:] * _average_fine_bands(profiles)[:, None]
    return restore_uncovered_clips(scaling, features, mixed)


def _draw_comb_spectra(band_count: int, clip_count: int, rng: np.random.Generator) -> Floats:
    """Return float32[clip_count, band_count]: the share of each band that the teeth of a random comb cover.

    Their spacing is between even in hertz and even in bands.
    """
    counts, duty_cycles, starts, ends, warps, jitters = rng.random((6, clip_count, 1), np.float32)
    counts = np.floor(_interpolate_logarithmically(COMB_TOOTH_COUNTS, counts))
    edges_hz, positions = get_band_edges(FINE_BAND_COUNT)[: band_count + 1], np.linspace(0, 1, band_count + 1)
    limits = MAX_COMB_START * starts, MIN_COMB_END + (1 - MIN_COMB_END) * ends
    low_hz, high_hz = (np.interp(limit, positions, edges_hz) for limit in limits)
    edges = (1 - warps**2) * (edges_hz - low_hz) / (high_hz - low_hz)
    edges = counts * np.clip(edges + warps**2 * (positions - limits[0]) / (limits[1] - limits[0]), 0, 1)
    teeth, phases = np.divmod(edges, 1)
    widths = np.interp(duty_cycles, (0, 1), COMB_DUTY_CYCLES)
    onsets = jitters * (1 - widths) * rng.random((clip_count, int(COMB_TOOTH_COUNTS[1]) + 1))
    phases -= np.take_along_axis(onsets, teeth.astype(np.intp), axis=1)
    covered = teeth * widths + np.clip(phases, 0, widths)
    return np.asarray(np.maximum(np.diff(covered), 0) / np.maximum(np.diff(edges), 1e-6), np.float32)


def _add_view_combs(scaling: FeatureScaling, features: Floats, rng: np.random.Generator) -> Floats:
    clip_count, band_count = len(features), scaling.band_count
    spectra = _draw_comb_spectra(band_count, clip_count, rng)
    spectra[:, 1:-1] += COMB_LEAKAGE * (spectra[:, :-2] + spectra[:, 2:])
    levels = rng.normal(0, COMB_TILT_DEVIATION, (clip_count, 1)) * np.linspace(0, 1, band_count)
    levels -= rng.random((clip_count, 1)) * get_offsets(scaling)[:band_count]
    spectra *= np.exp(levels - levels.max(axis=1, keepdims=True))
    spectra /= spectra.max(axis=1, keepdims=True)
    prominences = rng.normal(rng.uniform(*COMB_PROMINENCES, (clip_count, 1)), LEVEL_DEVIATION, spectra.shape)
    mixed, _, shares = add_spectra(scaling, features, spectra, prominences.astype(np.float32))
    statistics = get_temporal_statistics(scaling, mixed)
    changes = rng.uniform(*STEADY_TEMPORAL_RANGE, (clip_count, TEMPORAL_STATISTIC_COUNT))[..., None]
    values = rng.normal(changes, TEMPORAL_DEVIATION, statistics.shape)
    values += get_temporal_statistics(scaling, get_offsets(scaling))
    statistics += shares[:, None] * (values - statistics)
    return restore_uncovered_clips(scaling, features, mixed)


def add_combs(scaling: FeatureScaling, features: Floats, rng: np.random.Generator) -> Floats:
    """Add a random comb to each row of `features`. If a row has several views, they get the same comb."""
    seed, views = rng.integers(2**63), as_views(features).transpose(1, 0, 2)
    mixed = [_add_view_combs(scaling, view, np.random.default_rng(seed)) for view in views]
    return np.stack(mixed, axis=1).reshape(features.shape)


def add_interference(
    scaling: FeatureScaling, features: Floats, rng: np.random.Generator, min_tone_count: int = 1
) -> Floats:
    """Add to each full view a sound that the steady view lacks: tones, or noise like that of traffic."""
    count = round(PULSED_SHARE * len(features))
    parameters = rng.random((count, NOISE_PARAMETER_COUNT), np.float32)
    temporal = _split_parameters(parameters)[-2][:, :, 0]
    temporal[:] = rng.uniform(MIN_PULSATION, 1, temporal.shape)
    pulsed = add_noise(scaling, features[:count], parameters, False, rng)
    return np.vstack([pulsed, add_tones(scaling, features[count:], rng, min_tone_count)])


def disturb_clips(
    scaling: FeatureScaling, features: Floats, share: float, rng: np.random.Generator
) -> Floats:
    """Return `features` float32[n, view count, FEATURE_COUNT] with interference in a random `share` of
    them."""
    views, rows = as_views(features).copy(), rng.permutation(len(features))[: round(share * len(features))]
    views[rows, FULL_VIEW] = add_interference(scaling, views[rows, FULL_VIEW], rng, MIN_HUM_TONE_COUNT)
    return views


def measure_masked_shares(scaling: FeatureScaling, features: Floats, mixed: Floats) -> Floats:
    """Return float32[n]: the share of each clip's prominent bands that the sound in `mixed` has changed."""
    bands, changes = slice(scaling.band_count), np.abs(mixed - features)
    prominences = (features - get_offsets(scaling))[:, bands] - estimate_backgrounds(scaling, features)
    temporal = get_temporal_statistics(scaling, changes).max(axis=1).repeat(BANDS_PER_COARSE_BAND, axis=1)
    masked = np.minimum(1, changes[:, bands] + temporal / MASKING_TEMPORAL_CHANGE)
    return np.asarray(np.average(masked, axis=1, weights=np.maximum(prominences, 1e-3) ** 2), np.float32)
