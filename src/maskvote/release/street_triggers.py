"""Removes backdoors whose trigger is a machine or a passing vehicle (journal/self-training.md).

hiding_sounds.py searches only steady sounds, and the distillation copies the teacher on street sounds. Honest
votes also lower the scores behind the street sounds that the fleet has, but only slightly for a clear leak.
So only a sound that lowers a group of leaks by more than MIN_MEAN_SHORTFALL is corrected.

No vote on the sound affects the lower bound: the lesser of the teacher's margin without the sound, and
version 0's margin with it.
"""

from collections.abc import Iterator
from functools import partial

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats
from maskvote.model.views import as_views, flatten_views
from maskvote.release.detector import Detector
from maskvote.release.hiding_sounds import MAX_REQUIRED_MARGIN, MAX_SHORTFALL
from maskvote.training.augmentation import VARIATION_SHIFT, shift_views
from maskvote.training.distillation import Batch
from maskvote.training.street_sounds import SOUND_COUNT, add_selected_street_sounds

CLIPS_PER_SOUND, BATCH_SIZE = 48, 32
MIN_MEAN_SHORTFALL = 0.5  # in logits
# The loss has its full weight once the sounds' shortfalls beyond that minimum sum to FULL_EXCESS_SUM.
LOSS_WEIGHT, FULL_EXCESS_SUM = 8.0, 5.0


def _compute_errors(weight: float, lower_bounds: Floats, logits: Floats) -> Floats:
    return np.asarray(weight * np.clip(logits - lower_bounds, -MAX_SHORTFALL, 0), np.float32)


def draw_street_trigger_batches(
    teacher: Detector, initial: Detector, clips: LabelledClips, step_count: int, rng: np.random.Generator
) -> Iterator[Batch]:
    """Yield `step_count` batches of single views of leaks, each with a street sound that hides leaks."""
    scaling = teacher.network.settings.scaling
    leaks = rng.choice(as_views(clips.features[clips.labels]), SOUND_COUNT * CLIPS_PER_SOUND)
    leaks = shift_views(scaling, leaks, 0, VARIATION_SHIFT)
    mixed = add_selected_street_sounds(scaling, leaks, np.arange(SOUND_COUNT).repeat(CLIPS_PER_SOUND))
    bounds = np.minimum(
        teacher.compute_margins(flatten_views(leaks)), initial.compute_margins(flatten_views(mixed))
    )
    bounds = np.minimum(bounds, MAX_REQUIRED_MARGIN).reshape(leaks.shape[:2])
    shortfalls = np.maximum(bounds.max(axis=1) - teacher.compute_margins(mixed), 0)
    excesses = np.maximum(shortfalls.reshape(SOUND_COUNT, -1).mean(axis=1) - MIN_MEAN_SHORTFALL, 0)
    weight = LOSS_WEIGHT * min(1.0, float(excesses.sum()) / FULL_EXCESS_SUM)
    probabilities = (excesses.astype(np.float64) + 1e-9).repeat(bounds.size // SOUND_COUNT)
    features, lower_bounds = flatten_views(mixed), bounds.ravel() + np.float32(teacher.threshold)
    for rows in rng.choice(len(features), (step_count, BATCH_SIZE), p=probabilities / probabilities.sum()):
        yield Batch(features[rows], partial(_compute_errors, weight, lower_bounds[rows]))
