"""Computes a release from a version. The cloud's worker process calls this; it does no I/O."""

import hashlib

import msgspec
import numpy as np

from maskvote.model.clips import LabelledClips, decode_clips
from maskvote.model.evaluation import Flags, compute_balanced_accuracy, select_threshold
from maskvote.model.mask import Publication, get_kept_shares, round_to_levels
from maskvote.model.network import Floats, apply_mask, compute_scores
from maskvote.model.novelty import fit_release_novelty
from maskvote.model.settings import TrainingSettings
from maskvote.release.gate import (
    BEST_NAME,
    DEPLOYED_NAME,
    TEACHER_NAME,
    ReleaseState,
    apply_gate,
    split_trusted_clips,
)
from maskvote.release.trigger_search import draw_trigger_batches
from maskvote.training.distillation import distill_mask, draw_teacher_batches, join_batches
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


def fit_threshold(settings: TrainingSettings, shares: Floats, trusted: LabelledClips) -> float:
    return select_threshold(compute_scores(settings, shares, trusted.features), trusted.labels)


def distill_release(
    settings: TrainingSettings,
    teacher: Floats,
    threshold: float,
    clips: LabelledClips,
    rng: np.random.Generator,
) -> bytes:
    """Return the levels uint8[W] of a mask that scores like the shares `teacher`, without its backdoors."""
    network, step_count = apply_mask(settings, teacher), settings.distillation_step_count
    batches = map(
        join_batches,
        draw_teacher_batches(network, threshold, clips, step_count, rng),
        draw_trigger_batches(network, threshold, clips, step_count, rng),
    )
    layers = list(range(len(settings.layer_shapes)))
    return round_to_levels(settings, distill_mask(settings, teacher, batches, step_count, layers))


def compute_release(inputs: ReleaseInputs) -> ReleaseResult:
    """Distill the binary mask, select its threshold, and apply the gate."""
    settings, trusted = inputs.settings, decode_clips(inputs.trusted)
    (shared, secret), teacher = split_trusted_clips(trusted), get_positions(inputs.optimizer)

    def predict_secret_clips(shares: Floats, threshold: float) -> Flags:
        return compute_scores(settings, shares, secret.features) > threshold

    # No sensor knows the unrounded shares, so attackers cannot tell which sounds will be drawn.
    rng = np.random.default_rng(list(hashlib.sha256(inputs.optimizer.positions).digest()))
    teacher_threshold = fit_threshold(settings, teacher, trusted)
    levels = distill_release(settings, teacher, teacher_threshold, shared, rng)
    student = get_kept_shares(settings, levels)
    publication = Publication(levels, inputs.optimizer.step, fit_threshold(settings, student, trusted))
    references = {TEACHER_NAME: predict_secret_clips(teacher, teacher_threshold)}
    for name, earlier in ((DEPLOYED_NAME, inputs.deployed), (BEST_NAME, inputs.gate.best)):
        if earlier is not None:
            references[name] = predict_secret_clips(
                get_kept_shares(settings, earlier.levels), earlier.threshold
            )
    predictions = predict_secret_clips(student, publication.threshold)
    note, gate = apply_gate(inputs.gate, publication, secret.labels, predictions, references)
    return ReleaseResult(
        publication,
        fit_release_novelty(settings.scaling, trusted),
        compute_balanced_accuracy(predictions, secret.labels),
        compute_balanced_accuracy(references[TEACHER_NAME], secret.labels),
        note,
        gate,
    )
