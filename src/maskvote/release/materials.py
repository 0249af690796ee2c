"""Synthetic clips of pipe materials and sounds that the trusted clips lack.

The votes teach a version about every material in the fleet, but its student keeps only what the student's
inputs cover (journal/release-distillation.md).
"""

from collections.abc import Iterator

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats, compute_probabilities
from maskvote.model.scaling import FeatureScaling
from maskvote.model.views import flatten_views
from maskvote.release.detector import Detector
from maskvote.training.augmentation import (
    SYNTHESIS_SHIFT,
    VARIATION_SHIFT,
    mix_clips,
    restore_uncovered_clips,
    shift_views,
)
from maskvote.training.distillation import (
    Batch,
    compute_sampling_weights,
    draw_batches,
    draw_material_inputs,
    draw_student_inputs,
)
from maskvote.training.pretraining import draw_street_inputs
from maskvote.training.street_sounds import add_street_sounds

BATCH_SIZE, MATERIAL_CLIPS_PER_STEP = 160, 24
# Self-training teaches all layers about pumps, traffic and faint leaks, which the trusted clips may lack.
STREET_CLIPS_PER_STEP, FAINT_LEAKS_PER_STEP = 8, 12
# The no-leak clip's background is up to this far above the leak's, as a natural logarithm of power.
MAX_NOISE_LEVEL, GAIN_DEVIATION, STREET_SOUND_INTERVAL = 3.0, 0.5, 3
# A clip's sampling weight grows by this multiple of the change of its leak probability since version 0.
LEARNED_CHANGE_WEIGHT = 0.6


def draw_faint_leaks(
    scaling: FeatureScaling, clips: LabelledClips, count: int, rng: np.random.Generator
) -> Floats:
    """Return the views of `count` leaks of `clips` under a louder no-leak clip, some with a street sound."""
    leaks, noises = (
        shift_views(scaling, rng.choice(clips.features[clips.labels == label], count), 0, max_shift)
        for label, max_shift in ((True, SYNTHESIS_SHIFT), (False, VARIATION_SHIFT))
    )
    levels = rng.uniform(0, MAX_NOISE_LEVEL, (count, 1)).astype(np.float32)
    gains = rng.normal(0, GAIN_DEVIATION, (count, 1))
    for view in range(leaks.shape[1]):
        mixed = mix_clips(scaling, leaks[:, view], noises[:, view], levels)
        mixed[:, : scaling.band_count] += gains
        leaks[:, view] = restore_uncovered_clips(scaling, leaks[:, view], mixed)
    leaks[::STREET_SOUND_INTERVAL] = add_street_sounds(scaling, leaks[::STREET_SOUND_INTERVAL], rng)
    return flatten_views(leaks)


def draw_teacher_batches(
    teacher: Detector, initial: Detector, clips: LabelledClips, step_count: int, rng: np.random.Generator
) -> Iterator[Batch]:
    """Return `step_count` batches that match the logits of `teacher` on variations of `clips`.

    Most random materials occur in no district. Those that do are where the votes have changed the scores, so
    clips on which `teacher` differs from version 0, `initial`, are drawn more often.
    """
    scaling = teacher.network.settings.scaling
    views = draw_material_inputs(scaling, clips, MATERIAL_CLIPS_PER_STEP * step_count, rng)
    features = np.vstack([draw_student_inputs(scaling, clips, step_count, rng), views])
    if teacher.network.settings.is_self_trained:
        street_views = draw_street_inputs(scaling, clips, STREET_CLIPS_PER_STEP * step_count, rng)
        faint_views = draw_faint_leaks(scaling, clips, FAINT_LEAKS_PER_STEP * step_count, rng)
        features = np.vstack([features, street_views, faint_views])
    margins = teacher.compute_margins(features)
    changes = compute_probabilities(margins) - compute_probabilities(initial.compute_margins(features))
    weights = compute_sampling_weights(margins) + LEARNED_CHANGE_WEIGHT * np.abs(changes)
    return draw_batches(features, margins + teacher.threshold, weights, (step_count, BATCH_SIZE), rng)
