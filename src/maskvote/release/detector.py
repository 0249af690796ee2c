"""A masked network with its decision threshold."""

from dataclasses import dataclass

from maskvote.model.clips import LabelledClips
from maskvote.model.evaluation import select_threshold
from maskvote.model.network import Floats, MaskedNetwork, apply_mask, compute_logits, compute_scores
from maskvote.model.settings import TrainingSettings
from maskvote.model.views import as_views, combine_view_scores, flatten_views


@dataclass(frozen=True)
class Detector:
    network: MaskedNetwork
    threshold: float

    def compute_margins(self, features: Floats) -> Floats:
        """Return float32[n]: each clip's or single view's score less the threshold. Positive means leak."""
        views = as_views(features)
        logits = compute_logits(self.network, flatten_views(views))
        return combine_view_scores(logits.reshape(views.shape[:2])) - self.threshold


def fit_threshold(settings: TrainingSettings, shares: Floats, trusted: LabelledClips) -> float:
    return select_threshold(compute_scores(settings, shares, trusted.features), trusted.labels)


def fit_detector(settings: TrainingSettings, shares: Floats, trusted: LabelledClips) -> Detector:
    return Detector(apply_mask(settings, shares), fit_threshold(settings, shares, trusted))
