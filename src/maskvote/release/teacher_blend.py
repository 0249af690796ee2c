"""Averages a reviewed version with its teacher before the distillation (journal/review-rounds.md).

Labelled rounds favor the sensors with a leak, and review rounds do not, so the two masks make different
errors. A weighted mean of them is more accurate than either, unless the teacher is poisoned.

After review rounds, the distillation starts from 0.65 of the version plus 0.35 of the teacher. The teacher
gets no weight if attackers could have been the labelled majority, or if it is clearly worse on augmented
trusted clips.
"""

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.held_out import mark_held_out
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.model.views import as_views
from maskvote.release.detector import fit_detector
from maskvote.release.gate import measure_loss_increase
from maskvote.training.optimizer import OptimizerState, get_mean_risk, retract_positions
from maskvote.training.pretraining import augment_clips

MAX_TEACHER_WEIGHT = 0.35
# The weight falls to 0 while the teacher's cross-entropy exceeds the version's by these amounts.
LOSS_INCREASE_RANGE = (0.04, 0.08)
VARIATION_COUNT_PER_LABEL = 600


def _draw_variations(
    settings: TrainingSettings, trusted: LabelledClips, rng: np.random.Generator
) -> LabelledClips:
    """Return augmented clips, which expose harm that is hidden from the `trusted` clips themselves."""
    clips = trusted.select_rows(~mark_held_out(settings, trusted))
    classes = [np.flatnonzero(clips.labels == label) for label in (False, True)]
    drawn = clips.select_rows(
        np.concatenate([np.resize(rng.permutation(rows), VARIATION_COUNT_PER_LABEL) for rows in classes])
    )
    no_leak_views = as_views(drawn.features[~drawn.labels])
    return LabelledClips(
        augment_clips(settings.scaling, drawn.features, no_leak_views, 0, 0, rng), drawn.labels
    )


def blend_teacher(settings: TrainingSettings, optimizer: OptimizerState, trusted: LabelledClips) -> Floats:
    """Return the kept shares float32[W] to release. The held-out clips have no influence.

    The teacher has no weight if no labelled round trained it, or if attackers could have dominated those.
    A version that no review round has followed is retracted as a teacher is.
    """
    positions, teacher = retract_positions(settings, optimizer), optimizer.teacher
    if teacher is None or not teacher.step or (risk := get_mean_risk(optimizer)) >= 1:
        return positions
    teacher_shares = get_kept_shares(settings, teacher.levels)
    # No sensor knows the unrounded positions.
    clips = _draw_variations(settings, trusted, np.random.default_rng(list(optimizer.positions)))
    teacher_margins, margins = (
        fit_detector(settings, shares, clips).compute_margins(clips.features)
        for shares in (teacher_shares, positions)
    )
    increase = measure_loss_increase(clips.labels, teacher_margins, margins)
    weight = (1 - risk) * np.interp(increase, LOSS_INCREASE_RANGE, (MAX_TEACHER_WEIGHT, 0))
    return positions + np.float32(weight) * (teacher_shares - positions)
