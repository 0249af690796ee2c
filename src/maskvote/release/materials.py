"""Synthetic clips of pipe materials that the trusted clips lack.

The votes teach a version about every material in the fleet, but its student keeps only what the student's
inputs cover (journal/release-distillation.md).
"""

from collections.abc import Iterator

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import compute_probabilities
from maskvote.release.detector import Detector
from maskvote.training.distillation import (
    Batch,
    compute_sampling_weights,
    draw_batches,
    draw_material_inputs,
    draw_student_inputs,
)

BATCH_SIZE, MATERIAL_CLIPS_PER_STEP = 160, 24
# A clip's sampling weight grows by this multiple of the change of its leak probability since version 0.
LEARNED_CHANGE_WEIGHT = 0.6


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
    margins = teacher.compute_margins(features)
    changes = compute_probabilities(margins) - compute_probabilities(initial.compute_margins(features))
    weights = compute_sampling_weights(margins) + LEARNED_CHANGE_WEIGHT * np.abs(changes)
    return draw_batches(features, margins + teacher.threshold, weights, (step_count, BATCH_SIZE), rng)
