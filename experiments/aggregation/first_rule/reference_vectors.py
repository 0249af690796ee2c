"""What honest votes look like, estimated from the trusted clips before each deadline."""

from dataclasses import dataclass

import numpy as np

from maskvote.aggregation.reference_vectors import sum_clip_votes
from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.mask import Publication
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.training.local_training import compute_clip_votes

MAX_CLIP_COUNT = 400
MAX_ANCHOR_COUNT, OVERSAMPLING = 48, 16
# A small network gets fewer anchors, so that most of each vote lies outside their span.
BITS_PER_ANCHOR = 8
# The recovery vote starts at this mean square of the trusted vote, and tends to this RMS.
RECOVERY_THRESHOLD, RECOVERY_WEIGHT = 1.05, 0.12


@dataclass(frozen=True)
class ReferenceVectors:
    """An honest vote lies mostly in the span of `anchors` float32[k, W].

    `trusted_vote` float32[W] lowers the loss on the half of the trusted clips that no sensor receives. Its
    RMS is 1 while their errors are unrelated, and up to 2 when many share a cause, such as an attack. The
    cloud then adds `recovery_vote` float32[W], from the other half, to the tally; otherwise that is 0.
    """

    anchors: Floats
    trusted_vote: Floats
    recovery_vote: Floats


def _find_anchors(settings: TrainingSettings, votes: Floats) -> Floats:
    """Return float32[k, W]: the top right singular vectors, unnormalized, of the single-clip votes[n, W].

    An honest vote is a weighted sum of such single-clip gradients; a clip's label sets only their sign and
    size.
    """
    anchor_count = settings.vote_bit_count // BITS_PER_ANCHOR
    anchor_count = min(MAX_ANCHOR_COUNT, max(1, anchor_count))
    gram = votes @ votes.T
    subspace = gram[:, :: max(1, len(gram) // (anchor_count + OVERSAMPLING))]
    for _ in range(2):
        subspace = np.linalg.qr(gram @ subspace)[0]
    vectors = subspace @ np.linalg.eigh(subspace.T @ gram @ subspace)[1][:, ::-1][:, :anchor_count]
    return np.asarray(vectors.T @ votes, np.float32)


def compute_reference_vectors(
    settings: TrainingSettings, publication: Publication, trusted: LabelledClips
) -> ReferenceVectors:
    rows = np.arange(0, len(trusted), -(-len(trusted) // MAX_CLIP_COUNT))
    logits, votes = compute_clip_votes(settings, publication, trusted.features[rows])
    margins, labels = logits - np.float32(publication.threshold), trusted.labels[rows]
    is_shared = np.isin(rows, list_training_rows(trusted))
    # A class with a single clip is in both halves, as for the release gate.
    is_secret = ~is_shared if len(np.unique(labels[~is_shared])) == 2 else np.ones_like(is_shared)
    trusted_vote = sum_clip_votes(margins[is_secret], labels[is_secret], votes[is_secret])
    recovery_vote, mean_square = np.zeros_like(trusted_vote), float(np.mean(np.square(trusted_vote)))
    if mean_square > RECOVERY_THRESHOLD:
        recovery_vote = sum_clip_votes(margins[is_shared], labels[is_shared], votes[is_shared])
        # The share of the trusted vote that is not sampling noise (James and Stein, 1961).
        weight = RECOVERY_WEIGHT * (1 - RECOVERY_THRESHOLD / mean_square)
        recovery_vote *= np.float32(weight / (np.sqrt(np.mean(np.square(recovery_vote))) + 1e-20))
    return ReferenceVectors(_find_anchors(settings, votes), trusted_vote, recovery_vote)
