"""The figures that the release gate has compared, as the log keeps them for an audit."""

from collections.abc import Mapping

import msgspec

from maskvote.model.evaluation import (
    Flags,
    Scores,
    compute_balanced_accuracy,
    compute_false_positive_rate,
    compute_recall,
)
from maskvote.release.gate import compute_calibrated_losses

CANDIDATE_NAME = "the candidate"


class MaskFigures(msgspec.Struct, frozen=True):
    """`accuracy` is balanced. It and the next two are in percent."""

    mask: str
    accuracy: float
    leak_recall: float
    false_positive_rate: float
    cross_entropy: float


class GateFigures(msgspec.Struct, frozen=True):
    """`masks` has the candidate and then its references, each on the same secret trusted clips."""

    leak_clip_count: int
    no_leak_clip_count: int
    masks: list[MaskFigures]


def summarize_margins(labels: Flags, margins: Scores, references: Mapping[str, Scores]) -> GateFigures:
    """The arguments are those of `apply_gate`."""
    metrics = compute_balanced_accuracy, compute_recall, compute_false_positive_rate

    def summarize_mask(name: str, values: Scores) -> MaskFigures:
        accuracy, recall, rate = (round(metric(values > 0, labels), 2) for metric in metrics)
        loss = float(compute_calibrated_losses(values, labels).sum())
        return MaskFigures(name, accuracy, recall, rate, round(loss, 4))

    masks = [summarize_mask(*item) for item in {CANDIDATE_NAME: margins, **references}.items()]
    return GateFigures(int(labels.sum()), int((~labels).sum()), masks)
