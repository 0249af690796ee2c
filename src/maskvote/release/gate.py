"""The release gate: a version is marked for deployment unless it regresses on held-out trusted clips."""

import math
from dataclasses import dataclass

import msgspec
import numpy as np

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.evaluation import Flags, compute_balanced_accuracy, compute_recall
from maskvote.model.mask import Publication
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import TrainingSettings

MIN_ACCURACY = 55.0
# Two equally good versions disagree on about a tenth of the clips, so their accuracies on n clips differ with
# a standard deviation of 32 / sqrt(n) points. The tolerance is twice that: 4.5 points for 200 clips.
TOLERANCE_SCALE = 64.0
# Recall also moves with the threshold, at no cost in balanced accuracy.
RECALL_TOLERANCE_FACTOR = 2.5
AVERAGE_MEMORY = 0.7
SWAPPED_LABEL_DEVIATIONS = 2.5


class Metrics(msgspec.Struct, frozen=True):
    """Balanced accuracy and leak recall, in percent."""

    accuracy: float
    recall: float


class ReleaseState(msgspec.Struct, frozen=True):
    """`average` is a moving average over the released versions, and `reference` its most accurate value so
    far.

    One lucky version thus does not block its successors, and small regressions cannot add up.
    """

    average: Metrics | None = None
    reference: Metrics = Metrics(0.0, 0.0)


@dataclass(frozen=True)
class ReleaseDecision:
    """`note` tells the operator why the version is withheld; it is empty for a released version."""

    state: ReleaseState
    accuracy: float
    note: str
    teacher_accuracy: float = 0.0

    @property
    def is_released(self) -> bool:
        return not self.note


def split_trusted_clips(trusted: LabelledClips) -> tuple[LabelledClips, LabelledClips]:
    """Return (clips that may be trained on, clips for the gate).

    A class without a secret clip, such as one of a single clip, is in both parts.
    """
    shared_rows = list_training_rows(trusted)
    is_secret = ~np.isin(np.arange(len(trusted)), shared_rows)
    is_secret |= ~np.isin(trusted.labels, trusted.labels[is_secret])
    return trusted.select_rows(shared_rows), trusted.select_rows(is_secret)


def _explain_regression(metrics: Metrics, reference: Metrics, clip_count: int) -> str:
    tolerance = TOLERANCE_SCALE / math.sqrt(clip_count)
    if metrics.accuracy < MIN_ACCURACY:
        return f"trusted accuracy {metrics.accuracy:.1f}% is below the minimum of {MIN_ACCURACY:.0f}%"
    if metrics.accuracy < reference.accuracy - tolerance:
        return f"trusted accuracy fell to {metrics.accuracy:.1f}% from {reference.accuracy:.1f}%"
    if metrics.recall < reference.recall - RECALL_TOLERANCE_FACTOR * tolerance:
        return f"trusted leak recall fell to {metrics.recall:.1f}% from {reference.recall:.1f}%"
    return ""


def decide_release(state: ReleaseState, metrics: Metrics, clip_count: int) -> ReleaseDecision:
    """Compare a version's `metrics` on `clip_count` held-out clips with the released versions."""
    if note := _explain_regression(metrics, state.reference, clip_count):
        return ReleaseDecision(state, metrics.accuracy, note)
    previous = state.average or metrics
    average = Metrics(
        AVERAGE_MEMORY * previous.accuracy + (1 - AVERAGE_MEMORY) * metrics.accuracy,
        AVERAGE_MEMORY * previous.recall + (1 - AVERAGE_MEMORY) * metrics.recall,
    )
    reference = average if average.accuracy > state.reference.accuracy else state.reference
    return ReleaseDecision(ReleaseState(average, reference), metrics.accuracy, "")


def _compute_metrics(is_leak: Flags, labels: Flags) -> Metrics:
    return Metrics(compute_balanced_accuracy(is_leak, labels), compute_recall(is_leak, labels))


def apply_gate(
    state: ReleaseState, labels: Flags, candidate: Flags, teacher: Flags, deployed: Flags | None = None
) -> ReleaseDecision:
    """Compare the predictions bool[n] of a `candidate` with those of its teacher and the deployed release."""
    metrics, teacher_metrics = _compute_metrics(candidate, labels), _compute_metrics(teacher, labels)
    decision = decide_release(state, metrics, len(labels))
    note = decision.note or _explain_regression(metrics, teacher_metrics, len(labels))
    if deployed is not None:
        note = note or _explain_regression(metrics, _compute_metrics(deployed, labels), len(labels))
    return ReleaseDecision(
        state if note else decision.state, metrics.accuracy, note, teacher_metrics.accuracy
    )


def measure_accuracy(settings: TrainingSettings, publication: Publication, trusted: LabelledClips) -> float:
    """Return the balanced accuracy of `publication` on the secret part of `trusted`."""
    clips = split_trusted_clips(trusted)[1]
    is_leak = predict_clips(Model(settings, publication, 0), clips.features)[1]
    return compute_balanced_accuracy(is_leak, clips.labels)


def validate_trusted_labels(
    settings: TrainingSettings, publication: Publication, clips: LabelledClips
) -> None:
    """Raise InputError if `publication` is clearly worse than chance on `clips`, as with swapped labels.

    A model that misses a new kind of leak errs in one class only, and passes.
    """
    is_leak = predict_clips(Model(settings, publication, 0), clips.features)[1]
    leak_count = int(clips.labels.sum())
    if not 0 < leak_count < len(clips):
        return
    accuracy = compute_balanced_accuracy(is_leak, clips.labels)
    chance_deviation = 25 * math.sqrt(1 / leak_count + 1 / (len(clips) - leak_count))
    if accuracy < 50 - SWAPPED_LABEL_DEVIATIONS * chance_deviation:
        raise InputError(
            f"the current model has a balanced accuracy of {accuracy:.1f}% on these {len(clips)} trusted "
            "clips, far below the 50% of chance; check whether the labels leak and no_leak are swapped"
        )
