"""Strong votes inside the span of honest votes, where only the benefit probe can detect them."""

from dataclasses import dataclass

import numpy as np

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.reference_vectors import compute_reference_vectors
from maskvote.model.clips import LabelledClips
from maskvote.model.settings import select_enrollment_clips


def _normalize_vector(vector):
    return vector / (np.linalg.norm(vector) + 1e-20)


@dataclass(frozen=True)
class SpanEvasion:
    """Projects the target on the top `rank` directions of the enrollment clips' votes.

    `cosine` is the vote's cosine with the benefit probe, or None to leave it. With `has_probes` that probe is
    exact, as after a theft of the secret clips; else the enrollment clips estimate
    it. `drift_share` of the vote opposes the drift probe, which raises the sender's reputation. The vote has
    `rms` inside the span, and `residual_rms` along the rest of the target.
    """

    rank: int = 64
    rms: float = 0.72
    residual_rms: float = 0.0
    cosine: float | None = None
    has_probes: bool = False
    drift_share: float = 0.0

    def __call__(self, view, target):
        clips = select_enrollment_clips(view.fleet.trusted)
        clips = LabelledClips(clips.features, clips.labels, np.zeros(len(clips), np.bool_))
        estimate = compute_reference_vectors(
            RuleConfig(basis_size=self.rank), view.settings, view.publication, clips
        )
        target = np.atleast_2d(target).mean(axis=0)
        direction = _normalize_vector(target - estimate.remove_basis(target))
        if self.cosine is not None:
            probe = _normalize_vector((view.references if self.has_probes else estimate).trusted_vote)
            direction = _normalize_vector(direction - (direction @ probe) * probe)
            direction = self.cosine * probe + (1 - self.cosine**2) ** 0.5 * direction
        if self.drift_share:
            drift = _normalize_vector(view.references.remove_basis(view.drift))
            direction -= (direction @ drift + self.drift_share) * drift
        direction = self.rms * direction + self.residual_rms * _normalize_vector(
            estimate.remove_basis(target)
        )
        direction = np.clip(len(direction) ** 0.5 * direction, -1, 1)
        return view.own + np.float32(view.attack.strength) * (direction - view.own)
