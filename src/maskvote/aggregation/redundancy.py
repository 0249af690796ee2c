"""Counts nearly equal votes as one, as FoolsGold does (Fung et al., RAID 2020).

Honest sensors hold different clips, so their votes are far from parallel. Unlike the probes' scales, that
does not depend on who casts the majority of the votes.
"""

import numpy as np

from maskvote.aggregation.config import RuleConfig
from maskvote.model.network import Floats
from maskvote.training.vote import NOISE_VARIANCE

MIN_MEAN_SQUARE = 0.05  # of an expected vote; the direction of a weaker one is mostly sampling noise


def compute_redundancy_trust(config: RuleConfig, votes: Floats, attacker_vote_share: float) -> Floats:
    """Return float32[n]: about 1 / the number of `votes` [n, V] that are nearly parallel to each."""
    strength = float(np.interp(attacker_vote_share, config.redundancy_vote_shares, (0, 1)))
    if not strength:
        return np.ones(len(votes), np.float32)
    products = votes @ votes.T / votes.shape[1]
    norms = np.sqrt(np.maximum(products.diagonal() - NOISE_VARIANCE, MIN_MEAN_SQUARE))
    similarities = np.interp(products / np.outer(norms, norms), config.redundant_cosines, (0, 1))
    np.fill_diagonal(similarities, 0)
    group_size = max(1.0, config.honest_group_share * len(votes))
    return np.asarray(1 / (1 + strength * similarities.sum(axis=1) / group_size), np.float32)
