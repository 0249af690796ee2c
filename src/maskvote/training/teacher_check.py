"""Replaces a teacher that is too poisoned for the review rounds to repair (journal/review-rounds.md)."""

import msgspec

from maskvote.model.clips import LabelledClips
from maskvote.model.evaluation import compute_balanced_accuracy, select_threshold
from maskvote.model.held_out import mark_held_out
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.settings import TrainingSettings
from maskvote.training.optimizer import OptimizerState, get_start_levels, restart_optimizer

# Version 0 has memorized some of the compared clips, so an honest teacher also trails it there.
MAX_LOSS_POINTS, MAX_MEMORIZED_CLIP_COUNT = 4.0, 2


def discard_broken_teacher(
    settings: TrainingSettings, state: OptimizerState, trusted: LabelledClips
) -> OptimizerState:
    """Return `state` with the schedule's first mask if it ends labelled rounds that attackers could have
    dominated, and is far worse than that mask. The held-out clips have no influence."""
    is_teacher = (
        settings.review_round_count and state.step == settings.round_count - settings.review_round_count
    )
    start_levels = get_start_levels(settings, state)
    if not (is_teacher and state.teacher is None and state.risk_sum and start_levels):
        return state
    clips = trusted.select_rows(~mark_held_out(settings, trusted))

    def measure_accuracy(levels: bytes) -> float:
        scores = compute_scores(settings, get_kept_shares(settings, levels), clips.features)
        return compute_balanced_accuracy(scores > select_threshold(scores, clips.labels), clips.labels)

    loss = measure_accuracy(start_levels) - measure_accuracy(state.levels)
    if loss <= MAX_LOSS_POINTS + 100 * MAX_MEMORIZED_CLIP_COUNT / len(clips):
        return state
    start = restart_optimizer(settings, state, start_levels)
    return msgspec.structs.replace(state, levels=start.levels, positions=start.positions, velocity=b"")
