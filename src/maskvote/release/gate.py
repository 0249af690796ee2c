"""The release gate: a release is withheld if it regresses on the held-out trusted clips, and awaits
the operator's approval where they cannot decide (journal/release-gate.md).

Every reference is scored again on the current clips, so the comparison stays valid when they are replaced.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from maskvote.errors import InputError
from maskvote.model.clip_copies import mark_near_copies
from maskvote.model.clips import LabelledClips, list_training_rows, subsample_clips
from maskvote.model.evaluation import Flags, Scores, compute_balanced_accuracy, compute_recall
from maskvote.model.held_out import select_held_out_clips
from maskvote.model.mask import Publication
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import TrainingSettings
from maskvote.release.advice import describe_missing_clips

MIN_ACCURACY = 55.0
# Two equally good versions disagree on about a tenth of the clips, so their accuracies on n clips differ with
# a standard deviation of 32 / sqrt(n) points. The tolerance is twice that: 4.5 points for 200 clips.
TOLERANCE_SCALE = 64.0
# Recall also moves with the threshold, at no cost in balanced accuracy: 11.3 points for 100 leak clips.
RECALL_TOLERANCE_SCALE = 113.0
SWAPPED_LABEL_DEVIATIONS, SWAPPED_LABEL_LEVEL = 2.5, 0.01
MAX_ERROR_RATE = 0.3  # of a usable model, in one class
# A smaller rise of the cross-entropy, about 2 points of accuracy, always passes: it may be the cost of
# learning materials that the trusted clips lack. A larger one gets a one-sided paired t-test.
ALLOWED_LOSS_INCREASE, PAIRED_TEST_CONFIDENCE = 0.05, 0.99
# On version 0's training clips a good model's loss rises a little, and a bad one's far more. The sum of the
# rises on those and on the held-out clips is limited. A fall on the held-out clips always passes, and one on
# the training clips, which attackers know, counts as 0.
ALLOWED_SUM_OF_INCREASES = 0.16
REQUIRED_CLIP_COUNT = 120  # trusted clips of each label
# Clips of distinct recordings reach these shares of near copies, by label. Beyond that, version 0 has been
# trained on the secret clips in effect, and leads a better model by up to this loss and these points.
USUAL_NEAR_COPY_SHARES, MEMORIZED_LOSS, MEMORIZED_POINTS = (0.6, 0.3), 0.4, 20.0
MAX_NEAR_COPY_CLIP_COUNT = 800
_MARGIN_SCALES = np.geomspace(0.1, 4, 30)
INITIAL_NAME, DEPLOYED_NAME, BEST_NAME = "version 0", "the deployed release", "an earlier release"


class ReleaseState(msgspec.Struct, frozen=True):
    """`best` is the most accurate release that has passed, in any schedule, so that small regressions cannot
    add up."""

    best: Publication | None = None


@dataclass(frozen=True)
class Evidence:
    """What limits a comparison. `memorized_share`, from 0 to 1, is how far the secret clips repeat the shared
    ones. `has_few_voters`: attackers could have cast most labelled votes, or most with a leak.
    `missing_counts` is the result of count_missing_clips. `training_increase` is the rise of the
    cross-entropy on the clips that version 0 was trained on, or None if the gate has no others."""

    memorized_share: float = 0.0
    has_few_voters: bool = False
    missing_counts: tuple[int, int] = (0, 0)
    training_increase: float | None = None


FULL_EVIDENCE = Evidence()


class Verdict(NamedTuple):
    """`note` says why a release is withheld, or else `approval_reason` why it awaits approval."""

    note: str = ""
    approval_reason: str = ""


def count_missing_clips(trusted: LabelledClips) -> tuple[int, int]:
    """Return how many more (no-leak, leak) clips P5 needs where attackers could be most labelled voters."""
    no_leak_count, leak_count = np.maximum(REQUIRED_CLIP_COUNT - np.bincount(trusted.labels, minlength=2), 0)
    return int(no_leak_count), int(leak_count)


def measure_memorized_share(settings: TrainingSettings, trusted: LabelledClips) -> float:
    """Return Evidence.memorized_share, which is high if the clips are cut from a few recordings."""
    shared = split_trusted_clips(trusted)[0]
    secret = split_trusted_clips(subsample_clips(trusted, MAX_NEAR_COPY_CLIP_COUNT))[1]
    is_near_copy = mark_near_copies(secret, shared, settings.scaling.band_count)
    excesses = [
        (float(is_near_copy[secret.labels == label].mean()) - usual_share) / (1 - usual_share)
        for label, usual_share in enumerate(USUAL_NEAR_COPY_SHARES)
    ]
    return max(0.0, *excesses)


def split_trusted_clips(trusted: LabelledClips) -> tuple[LabelledClips, LabelledClips]:
    """Return (clips that may be trained on, clips for the gate).

    A class without a secret clip, such as one of a single clip, is in both parts.
    """
    shared_rows = list_training_rows(trusted)
    is_secret = ~np.isin(np.arange(len(trusted)), shared_rows)
    is_secret |= ~np.isin(trusted.labels, trusted.labels[is_secret])
    return trusted.select_rows(shared_rows), trusted.select_rows(is_secret)


def _explain_regression(
    labels: Flags, predictions: Flags, references: Mapping[str, Flags], evidence: Evidence
) -> str:
    if (accuracy := compute_balanced_accuracy(predictions, labels)) < MIN_ACCURACY:
        return f"trusted accuracy {accuracy:.1f}% is below the minimum of {MIN_ACCURACY:.0f}%"
    leak_count, no_leak_count = (max(1, int((labels == label).sum())) for label in (True, False))
    for metric, compute_metric, tolerance in (
        (
            "accuracy",
            compute_balanced_accuracy,
            TOLERANCE_SCALE * math.sqrt(1 / leak_count + 1 / no_leak_count) / 2,
        ),
        ("leak recall", compute_recall, RECALL_TOLERANCE_SCALE / math.sqrt(leak_count)),
    ):
        value = compute_metric(predictions, labels)
        for name, reference in references.items():
            # An earlier release can retain more of what version 0 memorized.
            bias = MEMORIZED_POINTS * evidence.memorized_share
            if value < (expected := compute_metric(reference, labels)) - tolerance - bias:
                return f"trusted {metric} fell to {value:.1f}% from {expected:.1f}% of {name}"
    return ""


def compute_calibrated_losses(margins: Scores, labels: Flags) -> Scores:
    """Return each clip's term of the class-balanced cross-entropy, at the scale of `margins` that minimizes
    it. A model thus gains nothing by being more or less confident."""
    weights = 0.5 / np.bincount(labels)[labels.astype(np.intp)]
    losses = weights * np.logaddexp(0, np.outer(_MARGIN_SCALES, np.where(labels, -margins, margins)))
    return np.asarray(losses[losses.sum(axis=1).argmin()])


def measure_loss_increase(labels: Flags, candidate: Scores, reference: Scores) -> float:
    return float(
        (compute_calibrated_losses(candidate, labels) - compute_calibrated_losses(reference, labels)).sum()
    )


def _compute_sampling_error(differences: Scores, labels: Flags) -> float:
    """Return how far the sum of `differences` exceeds its expectation at most, at PAIRED_TEST_CONFIDENCE."""
    from scipy.special import stdtrit  # Gateways import this module, and SciPy takes 18 MB.

    if (clip_count := np.bincount(labels, minlength=2).min()) < 2:
        return math.inf
    variance = sum(rows.sum() * differences[rows].var(ddof=1) for rows in (labels, ~labels))
    return float(stdtrit(clip_count - 1, PAIRED_TEST_CONFIDENCE)) * math.sqrt(variance)


def _compare_losses(
    labels: Flags, candidate: Scores, references: Mapping[str, Scores], evidence: Evidence
) -> Verdict:
    """Compare `candidate` with version 0 and the deployed release. Arrays [n] are scores less the threshold.

    Paired losses detect a smaller regression than accuracies do. A gain on the deployed release passes.
    """
    losses, verdict = compute_calibrated_losses(candidate, labels), Verdict()
    for name in (name for name in (DEPLOYED_NAME, INITIAL_NAME) if name in references):
        expected = compute_calibrated_losses(references[name], labels)
        increase, allowance = (losses - expected).sum(), ALLOWED_LOSS_INCREASE
        if name == DEPLOYED_NAME and increase <= 0:
            break
        if name == INITIAL_NAME and evidence.training_increase is not None:
            allowance = max(0.0, ALLOWED_SUM_OF_INCREASES - max(0.0, evidence.training_increase))
        limit = allowance
        if any(evidence.missing_counts) or not evidence.has_few_voters:
            limit = max(limit, _compute_sampling_error(losses - expected, labels))
        finding = f"trusted cross-entropy rose to {losses.sum():.3f} from {expected.sum():.3f} of {name}"
        if increase > limit + MEMORIZED_LOSS * evidence.memorized_share:
            return Verdict(finding)
        if increase > allowance:
            cause = "trusted clips that are cut from the same recordings" if increase > limit else "chance"
            verdict = Verdict(approval_reason=f"{finding}, which {cause} can explain")
    return verdict


def apply_gate(
    state: ReleaseState,
    candidate: Publication,
    labels: Flags,
    margins: Scores,
    references: Mapping[str, Scores],
    evidence: Evidence = FULL_EVIDENCE,
) -> tuple[Verdict, ReleaseState]:
    """Return (the verdict on `candidate`, the state if it is deployed). `margins` [n] are its scores less its
    threshold, and `references` those of other masks by name, with BEST_NAME for `state.best`."""
    note = _explain_regression(
        labels,
        margins > 0,
        {name: values > 0 for name, values in references.items() if name != INITIAL_NAME},
        evidence,
    )
    verdict = Verdict(note) if note else _compare_losses(labels, margins, references, evidence)
    if (
        not verdict.note
        and evidence.has_few_voters
        and (advice := describe_missing_clips(evidence.missing_counts))
    ):
        reason = (
            f"attackers could be most of the labelled voters, and the trusted clips are too few; {advice}"
        )
        verdict = Verdict(approval_reason="; ".join(filter(None, (verdict.approval_reason, reason))))
    accuracy, best_accuracy = (
        compute_balanced_accuracy(values > 0, labels)
        for values in (margins, references.get(BEST_NAME, margins))
    )
    return verdict, state if verdict.note or accuracy < best_accuracy else ReleaseState(candidate)


def measure_accuracy(
    settings: TrainingSettings, publication: Publication, trusted: LabelledClips
) -> float | None:
    """Return the balanced accuracy of `publication` on the held-out part of `trusted`, if there is one."""
    if (clips := select_held_out_clips(settings, trusted)) is None:
        return None
    is_leak = predict_clips(Model(settings, publication, 0), clips.features)[1]
    return compute_balanced_accuracy(is_leak, clips.labels)


def validate_trusted_labels(
    settings: TrainingSettings, publication: Publication, clips: LabelledClips
) -> None:
    """Raise InputError if `publication` is clearly worse than chance on `clips`, as with swapped labels.

    A model that misses a new kind of leak errs in one class only, and passes. That takes enough clips of
    the other class to show that the model is right about them.
    """
    from scipy.special import bdtrc

    is_leak = predict_clips(Model(settings, publication, 0), clips.features)[1]
    leak_count = int(clips.labels.sum())
    if not 0 < leak_count < len(clips):
        return
    is_wrong, accuracy = is_leak != clips.labels, compute_balanced_accuracy(is_leak, clips.labels)
    chance_deviation = 25 * math.sqrt(1 / leak_count + 1 / (len(clips) - leak_count))
    is_below_chance = accuracy < 50 - SWAPPED_LABEL_DEVIATIONS * chance_deviation
    is_mostly_wrong = is_wrong.mean() > 0.5 + SWAPPED_LABEL_DEVIATIONS * 0.5 / math.sqrt(len(clips))
    rare_rows = clips.labels == (2 * leak_count < len(clips))
    # The model itself errs on some clips, so a few that agree with their label do not rule out a swap.
    agreement_probability = bdtrc(np.count_nonzero(~is_wrong[rare_rows]) - 1, rare_rows.sum(), MAX_ERROR_RATE)
    is_rare_label_confirmed = agreement_probability < SWAPPED_LABEL_LEVEL
    if is_below_chance or (is_mostly_wrong and not is_rare_label_confirmed):
        raise InputError(
            f"the current model contradicts the labels of {np.count_nonzero(is_wrong)} of these {len(clips)} "
            "trusted clips, far more than by chance; check whether the labels leak and no_leak are swapped"
        )
