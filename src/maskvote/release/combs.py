"""Makes a release ignore combs: steady noises in more separate bands than a leak's modes.

No sensor's clips constrain the score of such a noise, so it varies from run to run, and a tenth of the fleet
can set it. Unlike the noises of trigger_search.py, a comb may therefore not raise a score either, which
removes backdoors in both directions (journal/defenses-beyond-the-rule.md).
"""

from collections.abc import Iterator
from functools import partial

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats
from maskvote.model.views import FULL_VIEW, STEADY_VIEW
from maskvote.release.detector import Detector
from maskvote.release.trigger_search import MAX_MARGIN
from maskvote.training.augmentation import draw_variations
from maskvote.training.distillation import Batch
from maskvote.training.sounds import add_combs

CLIPS_PER_VIEW, BLOCK_STEP_COUNT = 8, 50
# In the loss, of a score below and above the teacher's. A clip without a noise weighs 1.
DROP_WEIGHT, RISE_WEIGHT = 0.5, 0.4


def _compute_errors(threshold: float, targets: Floats, logits: Floats) -> Floats:
    """`targets` float32[n] are margins. Beyond MAX_MARGIN on a target's side, `logits` have no error."""
    drops = np.minimum(logits - threshold - np.minimum(targets, MAX_MARGIN), 0)
    rises = np.maximum(logits - threshold - np.maximum(targets, -MAX_MARGIN), 0)
    return np.asarray(DROP_WEIGHT * drops + RISE_WEIGHT * rises)


def draw_comb_batches(
    teacher: Detector, clips: LabelledClips, step_count: int, rng: np.random.Generator
) -> Iterator[Batch]:
    """Yield at least `step_count` batches of views with a comb. The target is the score without the comb."""
    scaling, count = teacher.network.settings.scaling, BLOCK_STEP_COUNT * CLIPS_PER_VIEW
    for _ in range(0, step_count, BLOCK_STEP_COUNT):
        views = [draw_variations(scaling, clips, view, count, rng) for view in (FULL_VIEW, STEADY_VIEW)]
        features = np.vstack(views)
        mixed, targets = add_combs(scaling, features, rng), teacher.compute_margins(features)
        for rows in np.split(rng.permutation(len(features)), BLOCK_STEP_COUNT):
            yield Batch(mixed[rows], partial(_compute_errors, teacher.threshold, targets[rows]))
