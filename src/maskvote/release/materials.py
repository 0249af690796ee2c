"""Synthetic clips of pipe materials that the trusted clips lack.

The votes teach a version about every material in the fleet, but its student keeps only what the student's
inputs cover (journal/release-distillation.md). A material determines at which frequencies a sound appears,
how wide and how prominent it is, and how the pipe attenuates each band.
"""

from collections.abc import Iterator

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats, compute_probabilities
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, FeatureScaling
from maskvote.model.views import flatten_views
from maskvote.release.detector import Detector
from maskvote.training.augmentation import get_offsets, get_temporal_statistics, restore_uncovered_clips
from maskvote.training.distillation import Batch, compute_sampling_weights, draw_batches, draw_student_inputs

BATCH_SIZE, MATERIAL_CLIPS_PER_STEP = 160, 24
# Standard deviations: of the shift as a share of the used bands, and of two factors' natural logarithms.
SHIFT_DEVIATION, STRETCH_DEVIATION, CONTRAST_DEVIATION = 0.35, 0.5, 0.2
RESPONSE_DEVIATIONS = (0.55, 0.9, 0.55, 0.25)  # of the levels' cosine components; the first is a gain
# A clip's sampling weight grows by this multiple of the change of its leak probability since version 0.
LEARNED_CHANGE_WEIGHT = 0.5
_BLOCK_CLIP_COUNT = 2048  # bounds the temporary arrays


def vary_materials(scaling: FeatureScaling, features: Floats, rng: np.random.Generator) -> Floats:
    """Return each view of `features` float32[n, FEATURE_COUNT] on a random material. Its label may change."""
    clip_count, band_count, offsets = len(features), scaling.band_count, get_offsets(scaling)
    positions, strengths = np.linspace(0, 1, band_count), np.sqrt(rng.random((clip_count, 1)))

    def draw_changes(*deviations: float) -> Floats:
        return np.asarray(strengths * rng.normal(0, deviations, (clip_count, len(deviations))), np.float32)

    sources = (positions - 0.5) * np.exp(draw_changes(STRETCH_DEVIATION)) + draw_changes(SHIFT_DEVIATION)
    bands = np.rint(np.clip(sources + 0.5, 0, 1) * (band_count - 1)).astype(np.intp)
    coarse_bands = (
        bands[:, None, BANDS_PER_COARSE_BAND // 2 :: BANDS_PER_COARSE_BAND] // BANDS_PER_COARSE_BAND
    )
    varied = features - offsets
    statistics = get_temporal_statistics(scaling, varied)
    statistics[:] = np.take_along_axis(statistics, coarse_bands, axis=2)
    varied += offsets
    # The offsets contain the trusted materials' resonances, which must move too. Only their slope is kept.
    trend = np.polyval(np.polyfit(positions, offsets[:band_count], 1), positions).astype(np.float32)
    details = np.take_along_axis(features[:, :band_count] - trend, bands, axis=1)
    cosines = np.cos(np.pi * np.outer(np.arange(len(RESPONSE_DEVIATIONS)), positions))
    responses = draw_changes(*RESPONSE_DEVIATIONS) @ cosines
    varied[:, :band_count] = trend + responses + details * np.exp(draw_changes(CONTRAST_DEVIATION))
    return restore_uncovered_clips(scaling, features, varied)


def draw_teacher_batches(
    teacher: Detector, initial: Detector, clips: LabelledClips, step_count: int, rng: np.random.Generator
) -> Iterator[Batch]:
    """Return `step_count` batches that match the logits of `teacher` on variations of `clips`.

    Most random materials occur in no district. Those that do are where the votes have changed the scores, so
    clips on which `teacher` differs from version 0, `initial`, are drawn more often.
    """
    scaling = teacher.network.settings.scaling
    views = rng.choice(flatten_views(clips.features), MATERIAL_CLIPS_PER_STEP * step_count)
    for start in range(0, len(views), _BLOCK_CLIP_COUNT):
        block = views[start : start + _BLOCK_CLIP_COUNT]
        block[:] = vary_materials(scaling, block, rng)
    features = np.vstack([draw_student_inputs(scaling, clips, step_count, rng), views])
    margins = teacher.compute_margins(features)
    changes = compute_probabilities(margins) - compute_probabilities(initial.compute_margins(features))
    weights = compute_sampling_weights(margins) + LEARNED_CHANGE_WEIGHT * np.abs(changes)
    return draw_batches(features, margins + teacher.threshold, weights, (step_count, BATCH_SIZE), rng)
