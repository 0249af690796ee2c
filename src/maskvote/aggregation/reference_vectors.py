"""What honest votes look like, estimated from the trusted clips before each deadline."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probe_clips import draw_benefit_clips, repeat_hardest_clips
from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.mask import Publication
from maskvote.model.network import Floats, compute_probabilities
from maskvote.model.settings import TrainingSettings
from maskvote.model.views import flatten_views
from maskvote.training.augmentation import vary_materials
from maskvote.training.local_training import compute_clip_votes
from maskvote.training.vote import NOISE_VARIANCE

MAX_CLIP_COUNT = 400  # per round; a larger set is used in turns
# A small network gets a smaller basis, so that most of each vote lies outside it.
BITS_PER_BASIS_VECTOR = 8
NEWTON_STEP_COUNT = 6
# A vote has 8 fractional bits, and its product with a unit vector is below 2 sqrt(V) <= 2**13.
BASIS_SCALE = 2.0**32


@dataclass(frozen=True)
class ReferenceVectors:
    """An honest vote lies mostly in the span of the orthonormal `basis` float32[k, V], and its expected mean
    square is at most `max_mean_square`.

    `trusted_vote` float32[V] lowers the loss on variations of the trusted clips that no sensor receives, and
    `shared_vote` on those of the others. Only their directions matter.

    `substitute_votes` float32[m, V] are the honest votes on the hardest shared clips. `varied_vote`
    float32[V] is from both halves on synthetic materials alone, so it favors no material of the clips.
    """

    basis: Floats
    trusted_vote: Floats
    shared_vote: Floats
    max_mean_square: float
    substitute_votes: Floats
    varied_vote: Floats
    # `basis` in multiples of 1 / BASIS_SCALE. Its product with a vote has 53 bits, in any order.
    fixed_point_basis: NDArray[np.float64] = field(init=False)

    def __post_init__(self) -> None:
        """Round the basis while the round is prepared, which is not on the commit's path."""
        rounded = np.rint(self.basis.astype(np.float64) * BASIS_SCALE) / BASIS_SCALE
        object.__setattr__(self, "fixed_point_basis", rounded)

    def remove_basis(self, vectors: Floats) -> Floats:
        """Return the part of vectors[..., V] that is orthogonal to the basis."""
        return vectors - vectors @ self.basis.T @ self.basis


def find_basis(votes: Floats, size: int) -> tuple[Floats, Floats]:
    """Return the top k <= size right singular vectors [k, V] of the single-clip votes[n, V], and their
    squared singular values [k].

    An honest vote is a weighted sum of such votes; a clip's label sets only the sign and size of its term.
    """
    squares, vectors = np.linalg.eigh(votes @ votes.T)
    kept = np.flatnonzero(squares > 1e-4 * squares[-1] + 1e-9)[::-1][:size]
    return np.asarray((vectors[:, kept] / np.sqrt(squares[kept])).T @ votes, np.float32), squares[kept]


def _damp_main_directions(config: RuleConfig, vote: Floats, basis: Floats, squares: Floats) -> Floats:
    """Damp the directions of `vote` [V] in which honest votes vary most, as a linear discriminant does."""
    damping = config.benefit_damping * squares.sum() / max(1, len(squares))
    return np.asarray(vote - (vote @ basis.T * squares / (squares + damping)) @ basis, np.float32)


def sum_clip_votes(
    margins: Floats, labels: NDArray[np.bool_], votes: Floats, clip_weights: Floats | float = 1.0
) -> Floats:
    """Return the class-balanced vote float32[V] of n clips, divided by the RMS of a sum with random signs.

    The errors are taken at the intercept where they sum to 0. The threshold absorbs a common shift of all
    scores, so a vote for such a shift must not change a sensor's reputation.
    """
    weights = (1 / np.maximum(np.bincount(labels), 1))[labels.astype(np.intp)].astype(np.float32)
    weights *= clip_weights
    for _ in range(NEWTON_STEP_COUNT):
        probabilities = compute_probabilities(margins)
        errors = weights * (probabilities - labels)
        slope = weights @ (probabilities * (1 - probabilities))
        margins = margins - np.clip(errors.sum() / (slope + np.float32(1e-6)), -1, 1)
    noise_rms = np.sqrt(np.square(errors) @ np.vecdot(votes, votes) / votes.shape[1])
    return np.asarray(errors @ votes / (noise_rms + np.float32(1e-20)), np.float32)


def _select_rows(labels: NDArray[np.bool_], step: int) -> NDArray[np.intp]:
    """Return at most MAX_CLIP_COUNT rows for `step`. A rare class keeps all of its clips."""
    order = np.random.default_rng(step).permutation(len(labels))
    class_ranks = np.where(labels[order], np.cumsum(labels[order]), np.cumsum(~labels[order]))
    return np.sort(order[np.argsort(class_ranks, kind="stable")[:MAX_CLIP_COUNT]])


def compute_reference_vectors(
    config: RuleConfig, settings: TrainingSettings, publication: Publication, trusted: LabelledClips
) -> ReferenceVectors:
    rows = _select_rows(trusted.labels, publication.step)
    clips, is_shared = trusted.select_rows(rows), np.isin(rows, list_training_rows(trusted))
    max_basis_size = settings.vote_bit_count // BITS_PER_BASIS_VECTOR
    varied_count = max(8, min(config.varied_clip_count, max_basis_size))

    def compute_votes(features: Floats) -> tuple[Floats, Floats]:
        logits, votes = compute_clip_votes(settings, publication, features)
        return (logits - publication.threshold) / config.benefit_temperature, votes

    margins, votes = compute_votes(clips.features)
    basis, squares = find_basis(votes, min(config.basis_size, max_basis_size))

    def compute_benefit_directions(is_used: NDArray[np.bool_]) -> Floats:
        """Return float32[2, V]: the vote of the varied and the original clips, and that of the materials."""
        # A class with a single clip is in both halves, as for the release gate.
        is_used = is_used | (len(np.unique(clips.labels[is_used])) < 2)
        source, rng = clips.select_rows(is_used), np.random.default_rng(publication.step)
        varied = draw_benefit_clips(settings.scaling, source, varied_count, config.material_share, rng)
        varied_margins, varied_votes = compute_votes(varied.features)
        vote = sum_clip_votes(varied_margins, varied.labels, varied_votes)
        original_vote = sum_clip_votes(margins[is_used], source.labels, votes[is_used])
        moved = slice(int(config.material_share * len(varied)))
        material_margins = varied_margins[moved] * (config.benefit_temperature / config.majority_temperature)
        material_vote = sum_clip_votes(material_margins, varied.labels[moved], varied_votes[moved])
        material_basis = find_basis(varied_votes[moved], min(config.basis_size, max_basis_size))
        return np.array(
            [
                _damp_main_directions(config, vote + config.original_weight * original_vote, basis, squares),
                _damp_main_directions(config, material_vote, *material_basis),
            ]
        )

    rng = np.random.default_rng(publication.step)
    materials = vary_materials(settings.scaling, rng.choice(flatten_views(clips.features), varied_count), rng)
    logits = config.benefit_temperature * margins + publication.threshold
    substitutes = repeat_hardest_clips(
        clips.select_rows(is_shared), logits[is_shared], config.substitute_clip_count
    )
    residuals = compute_votes(materials)[1]
    residuals -= residuals @ basis.T @ basis
    extension = find_basis(residuals, min(config.basis_size, max_basis_size - len(basis)))[0]
    secret_votes, shared_votes = map(compute_benefit_directions, (~is_shared, is_shared))
    return ReferenceVectors(
        np.vstack([basis, extension]),
        secret_votes[0],
        shared_votes[0],
        settings.vote_rms**2 + NOISE_VARIANCE,
        compute_votes(substitutes.features)[1]
        * np.where(substitutes.labels, -1, 1).astype(np.float32)[:, None],
        secret_votes[1] + shared_votes[1],
    )
