"""The drift: a moving sum of the direction in which votes push outside the span of honest votes.

Colluders can make their votes of one round pairwise uncorrelated, or too weak for a principal component.
To do harm they must still push one way for many rounds, so their votes correlate with earlier ones.
"""

import numpy as np
from numpy.typing import NDArray

from experiments.aggregation.first_rule.history import DRIFT_PROBE, SCORE_UNIT, History, accumulate_scores
from experiments.aggregation.first_rule.outlier_filter import compute_trust
from experiments.aggregation.first_rule.whitening import WhitenedRows
from maskvote.model.network import Floats

DRIFT_MEMORY = 0.7
# Rows that already follow the drift count more, up to this averaged score: a power iteration across rounds.
FOLLOWER_GAIN, MAX_FOLLOWER_SCORE = 2.0, 2.0


def decode_drift(data: bytes, weight_count: int) -> Floats:
    """Return a new float32[weight_count]; empty `data` is no drift."""
    return np.frombuffer(data or bytes(2 * weight_count), "<f2").astype(np.float32)


def encode_drift(drift: Floats) -> bytes:
    return drift.astype("<f2").tobytes()


def add_followers(
    drift: Floats, whitened: WhitenedRows, history: History, scores: NDArray[np.int8], strictness: float
) -> Floats:
    """Decay drift[W], and add the shift of the sampled rows that follow it; `scores` is int8[n, P].

    Rows that the other tests remove are left out, so that they cannot serve as decoys.
    """
    shares = whitened.shares * compute_trust(history, scores, strictness, tests_drift=False)
    shares /= shares.sum() + np.float32(1e-9)
    drift_scores = SCORE_UNIT * accumulate_scores(history, scores)[:, DRIFT_PROBE]
    gains = FOLLOWER_GAIN * np.clip(drift_scores, 0, MAX_FOLLOWER_SCORE)
    push = (shares * (gains - shares @ gains)) @ whitened.rows
    return np.asarray(DRIFT_MEMORY * drift + whitened.compute_directions(push[None])[0], np.float32)


def add_tally(drift: Floats, mean_vote: Floats, anchors: Floats) -> Floats:
    """Add the part of the accepted mean_vote[W] outside the orthogonal anchors[k, W] to drift[W].

    Unlike the sample, the tally has every vote at its final weight, and whatever a gateway has forged.
    """
    coordinates = anchors @ mean_vote / (np.vecdot(anchors, anchors) + np.float32(1e-20))
    return np.asarray(drift + mean_vote - coordinates @ anchors, np.float32)
