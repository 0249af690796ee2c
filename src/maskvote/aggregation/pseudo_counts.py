"""Beta pseudo-counts of weighted votes (Isik et al., "Sparse Random Networks for Communication-Efficient
Federated Learning", ICLR 2023)."""

from dataclasses import dataclass

import numpy as np

from maskvote.model.network import Floats

PRIOR_COUNT = 1.0  # the uniform prior Beta(1, 1)


@dataclass(frozen=True)
class PseudoCounts:
    """Per voted weight, alpha counts the requests to keep it and beta those to drop it. `difference`
    float32[V] is alpha - beta, and `total` is alpha + beta."""

    difference: Floats
    total: float

    def __add__(self, other: "PseudoCounts") -> "PseudoCounts":
        return PseudoCounts(self.difference + other.difference, self.total + other.total)

    def compute_mean_vote(self) -> Floats:
        """Return (alpha - beta) / (alpha + beta), or 0 without votes."""
        return np.asarray(self.difference / np.float32(max(self.total, 1e-20)), np.float32)

    def compute_posterior_mean(self) -> Floats:
        """Return the mean of Beta(alpha + prior, beta + prior), or 1/2 without votes."""
        shifts = self.difference / np.float32(2 * (self.total + 2 * PRIOR_COUNT))
        return np.asarray(np.clip(0.5 + shifts, 0, 1), np.float32)


def count_votes(rows: Floats, weights: Floats) -> PseudoCounts:
    """`rows` float32[n, V] are votes at a gateway, and the districts' mean votes in the cloud."""
    return PseudoCounts(weights @ rows, float(weights.sum()))
