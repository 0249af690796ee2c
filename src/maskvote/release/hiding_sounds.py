"""Finds backdoors' triggers by gradient ascent, and retracts only their effect (journal/self-training.md).

With six voted layers, a backdoor can be so specific that no random noise of trigger_search.py comes near it.
Its gradient still leads there from almost any start. The search maximizes how far a steady sound lowers the
student's scores of leaks below version 0's, like a universal perturbation (Moosavi-Dezfooli et al., CVPR
2017). The student then learns to score such a leak at least as version 0 does with the sound, or as the
teacher does without it, unless the sound masks the leak. No vote on the sound affects either bound.
"""

from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.feature_gradients import compute_feature_gradients
from maskvote.model.features import TEMPORAL_STATISTIC_COUNT
from maskvote.model.network import Floats, MaskedNetwork, compute_probabilities
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, FeatureScaling
from maskvote.model.views import FULL_VIEW, STEADY_VIEW
from maskvote.release.detector import Detector
from maskvote.release.trigger_search import MAX_MARGIN, MAX_MASKED_SHARE
from maskvote.training.augmentation import (
    draw_variations,
    get_offsets,
    get_temporal_statistics,
    restore_uncovered_clips,
)
from maskvote.training.distillation import Batch, compute_sampling_weights
from maskvote.training.sounds import add_spectra, measure_masked_shares

# A level is a natural logarithm of power, relative to a clip's quiet bands.
SILENT_LEVEL, MAX_LEVEL, GAIN_RANGE = -3.0, 7.0, (-1.5, 1.0)
TEMPORAL_RANGE = np.array([(-0.06, -0.12, -0.2), (0.14, 0.35, 0.16)], np.float32)[..., None]
# A search starts from this many flat peaks over a faint floor. Widths are in fine bands.
PEAK_COUNT, LOG_HALF_WIDTHS, PEAK_LEVELS, FLOOR_LEVEL = 3, (-0.3, 1.3), (0.5, 4.5), -1.5
ASCENT_STEP_COUNT, CLIPS_PER_SOUND, LEVEL_RATE, TEMPORAL_RATE, MOMENTUM = 12, 6, 1.0, 0.03, 0.6
# A loud, broad sound masks any leak. Each sound has a random budget for the mean rise of all levels, and a
# larger rise costs LEVEL_PENALTY logits per unit. Without a budget, a weak backdoor loses against silence.
LOG_BUDGETS, LEVEL_PENALTY = (-2.0, -0.3), 12.0
# Standard deviations in fine bands. An unsmoothed ascent gives jagged sounds, which miss a flat trigger.
SMOOTHING_WIDTHS = (0.3, 1.0, 2.5)
# Every SEARCH_INTERVAL steps, the better half of SOUND_COUNT sounds per width joins those found so far.
SEARCH_INTERVAL, SOUND_COUNT, FIRST_SOUND_COUNT = 100, 12, 24
CLIPS_PER_VIEW, BATCH_SIZE = 2000, 32
# A weak backdoor hides only faint leaks, so the teacher's margins of the leaks center on FOCUS_MARGIN.
LEAK_COUNT, MIN_MARGIN, FOCUS_MARGIN = 4000, -0.5, 1.0
# A training clip lacks this share of a sound's segments, so that the student unlearns each part of a trigger.
SEGMENT_DROP_SHARE, SEGMENT_BAND_COUNT = 0.3, 8
MAX_REQUIRED_MARGIN, MAX_SHORTFALL, LOSS_WEIGHT = 2.0, 3.0, 1.0  # A clip without a sound weighs 1.


class Sounds(NamedTuple):
    """`levels` is float32[n, band count]. `statistics` [n, TEMPORAL_STATISTIC_COUNT, coarse band count] are
    relative to the offsets."""

    levels: Floats
    statistics: Floats

    def select_rows(self, rows: NDArray[np.intp]) -> "Sounds":
        return Sounds(self.levels[rows], self.statistics[rows])


def draw_initial_sounds(scaling: FeatureScaling, count: int, rng: np.random.Generator) -> Sounds:
    shape, band_count = (count, PEAK_COUNT, 1), scaling.band_count
    distances = np.abs(np.arange(band_count) - rng.uniform(0, band_count, shape))
    is_peak = distances < np.exp(rng.uniform(*LOG_HALF_WIDTHS, shape))
    levels = np.where(is_peak, rng.uniform(*PEAK_LEVELS, shape), FLOOR_LEVEL).max(axis=1)
    statistics = np.zeros((count, TEMPORAL_STATISTIC_COUNT, band_count // BANDS_PER_COARSE_BAND), np.float32)
    return Sounds(levels.astype(np.float32), statistics)


def add_sounds(
    scaling: FeatureScaling, features: Floats, sounds: Sounds, rng: np.random.Generator
) -> tuple[Floats, Floats, Floats]:
    """Add sound i at a random gain to view i of `features`. The result is as in add_spectra."""
    gains = rng.uniform(*GAIN_RANGE, (len(features), 1)).astype(np.float32)
    mixed, ratios, shares = add_spectra(scaling, features, np.exp(sounds.levels), gains)
    statistics, offsets = (get_temporal_statistics(scaling, part) for part in (mixed, get_offsets(scaling)))
    statistics += shares[:, None] * (offsets + sounds.statistics - statistics)
    return restore_uncovered_clips(scaling, features, mixed), ratios, shares


def _normalize_steps(velocities: Floats) -> Floats:
    """Map each row to (-1, 1), so that a band with a small derivative moves less."""
    rms = np.sqrt(np.mean(velocities**2, axis=tuple(range(1, velocities.ndim)), keepdims=True))
    return np.asarray(velocities / (np.abs(velocities) + rms / 2 + np.float32(1e-9)))


def search_hiding_sounds(
    detector: Detector, initial: Detector, leaks: Floats, count: int, width: float, rng: np.random.Generator
) -> Sounds:
    """Return the better half of `count` sounds that hide the single views `leaks` from `detector`, but not
    from version 0, `initial`. Each step is smoothed over `width` bands."""
    from scipy.ndimage import gaussian_filter1d  # Cloud nodes import this module; only their workers run it.

    scaling = detector.network.settings.scaling
    sounds, rows = draw_initial_sounds(scaling, count, rng), np.arange(count).repeat(CLIPS_PER_SOUND)
    level_velocities, temporal_velocities = map(np.zeros_like, sounds)
    objectives, budgets = np.zeros(count), np.exp(rng.uniform(*LOG_BUDGETS, count))

    def average_clips(values: NDArray[np.floating]) -> Floats:
        return np.asarray(values.reshape(count, CLIPS_PER_SOUND, *values.shape[1:]).mean(axis=1))

    for _ in range(ASCENT_STEP_COUNT):
        mixed, ratios, shares = add_sounds(
            scaling, rng.choice(leaks, len(rows)), sounds.select_rows(rows), rng
        )
        logits, gradients = compute_feature_gradients(detector.network, mixed)
        initial_logits, initial_gradients = compute_feature_gradients(initial.network, mixed)
        initial_margins = initial_logits - initial.threshold
        # Version 0's margin counts up to MAX_MARGIN. The limit is smooth in the gradient.
        gradients = (
            compute_probabilities(MAX_MARGIN - initial_margins)[:, None] * initial_gradients - gradients
        )
        excesses = np.maximum(average_clips(np.log1p(ratios).mean(axis=1)) - budgets, 0)
        penalties = np.float32(LEVEL_PENALTY / scaling.band_count) * (excesses > 0)[rows, None]
        level_gradients = gradients[:, : scaling.band_count] - penalties
        temporal_gradients = get_temporal_statistics(scaling, gradients) * shares[:, None]
        level_gradients = average_clips(level_gradients * ratios / (1 + ratios))
        level_velocities = MOMENTUM * level_velocities + gaussian_filter1d(level_gradients, width)
        temporal_velocities = MOMENTUM * temporal_velocities + average_clips(temporal_gradients)
        sounds = Sounds(
            np.clip(sounds.levels + LEVEL_RATE * _normalize_steps(level_velocities), SILENT_LEVEL, MAX_LEVEL),
            np.clip(
                sounds.statistics + TEMPORAL_RATE * _normalize_steps(temporal_velocities), *TEMPORAL_RANGE
            ),
        )
        shortfalls = np.minimum(initial_margins, MAX_MARGIN) - (logits - detector.threshold)
        objectives = (objectives + average_clips(shortfalls) - LEVEL_PENALTY * excesses) / 2
    return sounds.select_rows(np.argsort(-objectives, kind="stable")[: count // 2])


def _drop_segments(sounds: Sounds, rng: np.random.Generator) -> Sounds:
    """Silence the bands below a clip's background, and random segments."""
    count, band_count = sounds.levels.shape
    segments = (
        np.arange(band_count) + rng.integers(SEGMENT_BAND_COUNT, size=(count, 1))
    ) // SEGMENT_BAND_COUNT
    is_dropped = np.take_along_axis(rng.random((count, segments.max() + 1)), segments, 1) < SEGMENT_DROP_SHARE
    return sounds._replace(levels=np.where(is_dropped | (sounds.levels < 0), SILENT_LEVEL, sounds.levels))


class HidingSoundGuard:
    """Draws batches of leaks with a hiding sound, and searches again as the student learns."""

    def __init__(
        self, teacher: Detector, initial: Detector, clips: LabelledClips, rng: np.random.Generator
    ) -> None:
        self._teacher, self._initial, self._rng = teacher, initial, rng
        self._scaling = teacher.network.settings.scaling
        features = np.vstack(
            [
                draw_variations(self._scaling, clips, view, CLIPS_PER_VIEW, rng)
                for view in (FULL_VIEW, STEADY_VIEW)
            ]
        )
        margins = teacher.compute_margins(features)
        # Invariant: at least one weight is positive.
        weights = (margins >= min(MIN_MARGIN, margins.max())) * compute_sampling_weights(
            margins - FOCUS_MARGIN
        )
        self._leaks = rng.choice(features, LEAK_COUNT, p=weights / weights.sum())
        self._found: list[Sounds] = []
        self._batches: list[Batch] = []

    def draw_batch(self, student: MaskedNetwork) -> Batch:
        if not self._batches:
            count = SOUND_COUNT if self._found else FIRST_SOUND_COUNT
            detector = Detector(student, self._teacher.threshold)
            for width in SMOOTHING_WIDTHS:
                self._found.append(
                    search_hiding_sounds(detector, self._initial, self._leaks, count, width, self._rng)
                )
            self._batches = self._draw_interval_batches()
        return self._batches.pop()

    def _draw_interval_batches(self) -> list[Batch]:
        rng, count = self._rng, SEARCH_INTERVAL * BATCH_SIZE
        found = Sounds(*map(np.concatenate, zip(*self._found, strict=True)))
        sounds = _drop_segments(found.select_rows(rng.integers(len(found.levels), size=count)), rng)
        leaks = rng.choice(self._leaks, count)
        mixed = add_sounds(self._scaling, leaks, sounds, rng)[0]
        is_masked = measure_masked_shares(self._scaling, leaks, mixed) > MAX_MASKED_SHARE
        margins = np.maximum(
            self._initial.compute_margins(mixed),
            np.where(is_masked, -np.inf, self._teacher.compute_margins(leaks)),
        )
        bounds = np.minimum(margins, MAX_REQUIRED_MARGIN) + self._teacher.threshold
        parts = zip(np.split(mixed, SEARCH_INTERVAL), np.split(bounds, SEARCH_INTERVAL), strict=True)
        return [Batch(features, partial(_compute_errors, lower)) for features, lower in parts]


def _compute_errors(lower_bounds: NDArray[np.floating], logits: Floats) -> Floats:
    return np.asarray(LOSS_WEIGHT * np.clip(logits - lower_bounds, -MAX_SHORTFALL, 0))
