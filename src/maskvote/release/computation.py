"""Computes a release from a version. The cloud's worker process calls this; it does no I/O."""

import msgspec
import numpy as np

from maskvote.model.clips import decode_clips
from maskvote.model.evaluation import select_threshold
from maskvote.model.mask import Publication, get_kept_shares, round_to_levels
from maskvote.model.network import compute_scores
from maskvote.model.novelty import fit_novelty
from maskvote.model.settings import TrainingSettings
from maskvote.release.gate import ReleaseState, apply_gate, split_trusted_clips
from maskvote.training.distillation import distill_mask, draw_teacher_batches
from maskvote.training.optimizer import OptimizerState, get_positions, is_schedule_finished

# Every sensor downloads every release, which costs about as much radio time as one vote with its version.
RELEASE_INTERVAL = 250  # in steps


class ReleaseInputs(msgspec.Struct, frozen=True):
    """`trusted` is a result of encode_clips, and `deployed` the release that sensors detect with, if any."""

    settings: TrainingSettings
    optimizer: OptimizerState
    trusted: bytes
    deployed: Publication | None = None
    gate: ReleaseState = msgspec.field(default_factory=ReleaseState)


class ReleaseResult(msgspec.Struct, frozen=True):
    """Accuracies are balanced, in percent, on the secret trusted clips. The teacher is the unrounded version.

    `note` tells the operator why the gate withholds the release, or is empty. `gate` is the next input.
    """

    publication: Publication
    novelty: bytes
    accuracy: float
    teacher_accuracy: float
    note: str
    gate: ReleaseState


def is_release_due(
    settings: TrainingSettings, optimizer: OptimizerState, interval: int = RELEASE_INTERVAL
) -> bool:
    """Whether to release this step: a schedule's last, or one of a long schedule that is not near its end."""
    is_interval_end = optimizer.step > 0 and optimizer.step % interval == 0
    is_near_end = settings.round_count - optimizer.step < interval // 2
    return is_schedule_finished(settings, optimizer) or (is_interval_end and not is_near_end)


def compute_release(inputs: ReleaseInputs) -> ReleaseResult:
    """Distill the binary mask, select its threshold, and apply the gate."""
    settings, trusted, teacher = (
        inputs.settings,
        decode_clips(inputs.trusted),
        get_positions(inputs.optimizer),
    )
    shared, secret = split_trusted_clips(trusted)
    rng = np.random.default_rng([settings.seed, inputs.optimizer.step])
    batches = draw_teacher_batches(settings, teacher, shared, rng)
    student = distill_mask(settings, teacher, batches, list(range(len(settings.layer_shapes))))
    levels = round_to_levels(settings, student)
    masks = [get_kept_shares(settings, levels), teacher]
    thresholds = [
        select_threshold(compute_scores(settings, mask, trusted.features), trusted.labels) for mask in masks
    ]
    if inputs.deployed is not None:
        masks.append(get_kept_shares(settings, inputs.deployed.levels))
        thresholds.append(inputs.deployed.threshold)
    predictions = [
        compute_scores(settings, mask, secret.features) > threshold
        for mask, threshold in zip(masks, thresholds, strict=True)
    ]
    decision = apply_gate(inputs.gate, secret.labels, *predictions)
    publication = Publication(levels, inputs.optimizer.step, thresholds[0])
    novelty = fit_novelty(settings.scaling, trusted.features)
    return ReleaseResult(
        publication, novelty, decision.accuracy, decision.teacher_accuracy, decision.note, decision.state
    )
