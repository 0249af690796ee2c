"""Searches added sounds for those that lower the scores of leak clips most, by projected gradient ascent.

A backdoor's trigger is such a sound, as in Neural Cleanse (Wang et al., IEEE S&P 2019).

A sound is float32[band_count + TEMPORAL_STATISTIC_COUNT]. Its spectrum comes first: the natural logarithm of
each fine band's power gain, at least 0. The remaining values are what the sound adds to the intermittency,
modulation and roughness of a coarse band that it dominates.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from maskvote.model.features import (
    COARSE_BAND_COUNT,
    FEATURE_COUNT,
    FINE_BAND_COUNT,
    TEMPORAL_STATISTIC_COUNT,
)
from maskvote.model.network import Floats, MaskedNetwork, run_backward, run_forward
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, INPUT_LIMIT, FeatureScaling, scale_features

# Per family of sounds: the number of raised bands, the spectrum's norm (6.9 is one band at 30 dB), and the
# lowest and highest temporal values. The families are tones, chords, combs and noises, pulsed tones, and
# knocks or bursts. A tone steadies its band; a pulsed sound does the opposite.
FAMILIES = (
    (2, 6.9, (-0.15, -0.65, -0.7), (0.0, -0.2, -0.2)),
    (5, 6.0, (-0.15, -0.55, -0.6), (0.0, 0.0, 0.0)),
    (FINE_BAND_COUNT, 4.0, (-0.1, -0.25, -0.25), (0.0, 0.0, 0.0)),
    (3, 4.0, (0.5, 0.5, -0.3), (1.3, 1.1, 0.3)),
    (FINE_BAND_COUNT, 7.0, (1.5, 0.5, -0.3), (3.0, 1.5, 0.4)),
)
SATURATION_LEVEL = 3.0  # a sound far above this level dominates its coarse band
PEAK_WIDTHS = (0.5, 0.5, 1.0, 3.0)  # in bands: of a random starting spectrum
DRAWN_SOUND_COUNT, SCREENING_CLIP_COUNT = 20, 4
# Per family: the sounds that ascend, and those of them that are kept for the next round.
ASCENDING_SOUND_COUNT, KEPT_SOUND_COUNT = 4, 2
ASCENT_STEP_COUNT, ASCENT_CLIP_COUNT, RANKING_CLIP_COUNT = 5, 8, 24
ASCENT_RATE_RANGE = (0.5, 0.12)  # the first and the last step's length, relative to the spectrum's norm
DUPLICATE_COSINE = 0.8


@dataclass(frozen=True)
class SoundLimits:
    """Per sound: `band_counts` and `norms` [k, 1], `lowest` and `highest` [k, TEMPORAL_STATISTIC_COUNT]."""

    band_counts: Floats
    norms: Floats
    lowest: Floats
    highest: Floats


def _build_limits(count_per_family: int) -> SoundLimits:
    """Return the limits of `count_per_family` consecutive sounds of each family."""
    columns = (
        np.array(column, np.float32).reshape(len(FAMILIES), -1) for column in zip(*FAMILIES, strict=True)
    )
    return SoundLimits(*(np.repeat(column, count_per_family, axis=0) for column in columns))


def _limit_sounds(sounds: Floats, limits: SoundLimits) -> Floats:
    """Keep each spectrum's highest positive bands, set its norm, and clip the temporal values."""
    spectra, temporal = sounds[:, :-TEMPORAL_STATISTIC_COUNT], sounds[:, -TEMPORAL_STATISTIC_COUNT:]
    ranks = np.argsort(np.argsort(-spectra, axis=1, kind="stable"), axis=1)
    spectra = np.where(ranks < limits.band_counts, np.maximum(spectra, 1e-6), 0)
    spectra *= limits.norms / np.linalg.norm(spectra, axis=1, keepdims=True)
    return np.hstack([spectra, np.clip(temporal, limits.lowest, limits.highest)], dtype=np.float32)


def _compute_dominance(sounds: Floats) -> Floats:
    """Return float32[k, COARSE_BAND_COUNT], from 0 to 1: how far each sound dominates each coarse band."""
    spectra = sounds[:, :-TEMPORAL_STATISTIC_COUNT].reshape(len(sounds), -1, BANDS_PER_COARSE_BAND)
    dominance = np.zeros((len(sounds), COARSE_BAND_COUNT), np.float32)
    dominance[:, : spectra.shape[1]] = -np.expm1(-spectra.max(axis=2) / SATURATION_LEVEL)
    return dominance


def add_sounds(features: Floats, sounds: Floats) -> Floats:
    """Return float32[k * n, FEATURE_COUNT]: n clips with the first of k `sounds`, then with the second, ...

    `features` is [n, FEATURE_COUNT], or [k, n, FEATURE_COUNT] for other clips with each sound.
    """
    shifts = np.zeros((len(sounds), FEATURE_COUNT), np.float32)
    shifts[:, : sounds.shape[1] - TEMPORAL_STATISTIC_COUNT] = sounds[:, :-TEMPORAL_STATISTIC_COUNT]
    temporal = sounds[:, -TEMPORAL_STATISTIC_COUNT:, None] * _compute_dominance(sounds)[:, None]
    shifts[:, FINE_BAND_COUNT:] = temporal.reshape(len(sounds), -1)
    return (features + shifts[:, None]).reshape(-1, FEATURE_COUNT)


@lru_cache(maxsize=2)
def _compute_input_jacobian(scaling: FeatureScaling) -> Floats:
    """Return float32[positions * inputs, FEATURE_COUNT]; scale_features is affine below its input limit."""
    steps = np.eye(FEATURE_COUNT + 1, FEATURE_COUNT, -1, np.float32) / 8
    inputs = scale_features(scaling, np.frombuffer(scaling.offsets, "<f4") + steps).transpose(0, 2, 1)
    return np.asarray(8 * (inputs[..., 1:] - inputs[..., :1]).reshape(-1, FEATURE_COUNT))


def compute_drop_gradients(network: MaskedNetwork, leaks: Floats, sounds: Floats) -> Floats:
    """Return the gradient of measure_drops by each of `sounds`, with its dominance held constant."""
    scaling, forward = network.settings.scaling, run_forward(network, add_sounds(leaks, sounds))
    errors = run_backward(network, forward, np.full(len(forward.logits), -1 / len(leaks), np.float32))[0]
    errors = (errors @ network.matrices[0].T) * (np.abs(forward.inputs[0]) < INPUT_LIMIT)
    errors = errors.reshape(len(errors), len(sounds), len(leaks), -1).sum(axis=2)
    gradients = errors.transpose(1, 0, 2).reshape(len(sounds), -1) @ _compute_input_jacobian(scaling)
    temporal = gradients[:, FINE_BAND_COUNT:].reshape(len(sounds), TEMPORAL_STATISTIC_COUNT, -1)
    temporal = np.vecdot(temporal, _compute_dominance(sounds)[:, None])
    return np.hstack([gradients[:, : scaling.band_count], temporal])


def _ascend_sounds(sounds: Floats, gradients: Floats, limits: SoundLimits, rate: float) -> Floats:
    """Move each spectrum by `rate` times its norm, and each temporal value by `rate` times its range."""
    levels, temporal = gradients[:, :-TEMPORAL_STATISTIC_COUNT], gradients[:, -TEMPORAL_STATISTIC_COUNT:]
    levels = np.where((sounds[:, :-TEMPORAL_STATISTIC_COUNT] < 1e-3) & (levels < 0), 0, levels)
    levels *= limits.norms / (np.linalg.norm(levels, axis=1, keepdims=True) + np.float32(1e-20))
    steps = np.hstack([levels, np.sign(temporal) * (limits.highest - limits.lowest)])
    return _limit_sounds(np.asarray(sounds + np.float32(rate) * steps, np.float32), limits)


def measure_drops(network: MaskedNetwork, leaks: Floats, sounds: Floats) -> Floats:
    """Return float32[k]: how far each of `sounds` lowers the mean logit of `leaks` [n, FEATURE_COUNT]."""
    logits = run_forward(network, add_sounds(leaks, np.pad(sounds, ((1, 0), (0, 0))))).logits
    means = logits.reshape(len(sounds) + 1, -1).mean(axis=1)
    return np.asarray(means[0] - means[1:])


def _draw_sounds(band_count: int, rng: np.random.Generator) -> Floats:
    """Return DRAWN_SOUND_COUNT tones, chords, combs and band noises per family, spread over all bands."""
    limits = _build_limits(DRAWN_SOUND_COUNT)
    count = len(limits.norms)
    widths = rng.choice(PEAK_WIDTHS, (count, 1))
    peak_limits = np.maximum(1, np.minimum(limits.band_counts, band_count // 2) // (5 * widths)).astype(int)
    centers = rng.uniform(0, band_count - 1, (count, int(peak_limits.max())))
    centers[:, 0] = (np.arange(count) + rng.random(count)) / DRAWN_SOUND_COUNT % 1 * (band_count - 1)
    peaks = np.exp(-0.5 * np.square((np.arange(band_count) - centers[..., None]) / widths[..., None]))
    is_used = np.arange(centers.shape[1]) < rng.integers(1, 1 + peak_limits)
    spectra = (peaks * is_used[..., None]).sum(axis=1)
    return _limit_sounds(np.hstack([spectra, (limits.lowest + limits.highest) / 2], dtype=np.float32), limits)


def _select_sounds(network: MaskedNetwork, leaks: Floats, sounds: Floats, count: int) -> Floats:
    """Return [family, count, sound size]: the distinct `sounds` of each family with the largest drops."""
    drops = measure_drops(network, leaks, sounds).reshape(len(FAMILIES), -1, 1)
    ranked = sounds.reshape(len(FAMILIES), -1, sounds.shape[1])
    ranked = np.take_along_axis(ranked, np.argsort(-drops, axis=1, kind="stable"), axis=1)
    spectra = ranked[..., :-TEMPORAL_STATISTIC_COUNT]
    spectra = spectra / np.linalg.norm(spectra, axis=2, keepdims=True)
    is_duplicate = np.tril(spectra @ spectra.mT, -1).max(axis=2, keepdims=True) > DUPLICATE_COSINE
    return np.take_along_axis(ranked, np.argsort(is_duplicate, axis=1, kind="stable")[:, :count], axis=1)


def search_triggers(
    network: MaskedNetwork, leaks: Floats, previous: Floats, rng: np.random.Generator
) -> Floats:
    """Return KEPT_SOUND_COUNT sounds for each family, in the order of FAMILIES.

    `leaks` [n > 0, FEATURE_COUNT] are the features of leak clips. `previous` is the last round's result, or
    has no rows; its sounds ascend together with the best of new random ones.
    """
    drawn = _draw_sounds(network.settings.scaling.band_count, rng)
    kept = previous.reshape(len(FAMILIES), -1, drawn.shape[1])
    screening_leaks = rng.choice(leaks, SCREENING_CLIP_COUNT)
    starts = _select_sounds(network, screening_leaks, drawn, ASCENDING_SOUND_COUNT - kept.shape[1])
    limits = _build_limits(ASCENDING_SOUND_COUNT)
    sounds = _limit_sounds(np.concatenate([kept, starts], axis=1).reshape(-1, drawn.shape[1]), limits)
    for rate in np.linspace(*ASCENT_RATE_RANGE, ASCENT_STEP_COUNT):
        gradients = compute_drop_gradients(network, rng.choice(leaks, ASCENT_CLIP_COUNT), sounds)
        sounds = _ascend_sounds(sounds, gradients, limits, rate)
    ranking_leaks = rng.permutation(leaks)[:RANKING_CLIP_COUNT]
    return _select_sounds(network, ranking_leaks, sounds, KEPT_SOUND_COUNT).reshape(-1, drawn.shape[1])
