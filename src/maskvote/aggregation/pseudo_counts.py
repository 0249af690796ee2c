"""Beta pseudo-counts of weighted votes (Isik et al., "Sparse Random Networks for Communication-Efficient
Federated Learning", ICLR 2023), and the two kinds of rows that produce them."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.quantization import NIBBLE_STEP_PER_RMS
from maskvote.aggregation.vote_matrix import Doubles, VoteMatrix

PRIOR_COUNT = 1.0  # the uniform prior Beta(1, 1)

Floats = NDArray[np.float32]


@dataclass(frozen=True)
class PseudoCounts:
    """Per-bit counts as `difference` = alpha - beta and `total` = alpha + beta, both float32[W]."""

    difference: Floats
    total: Floats

    def compute_mean_vote(self) -> Floats:
        """Return (alpha - beta) / (alpha + beta); 0 for a bit without votes."""
        return np.asarray(self.difference / np.maximum(self.total, np.float32(1e-20)), np.float32)

    def compute_posterior_mean(self) -> Floats:
        """Return the mean of Beta(alpha + prior, beta + prior); 1/2 for a bit without votes."""
        alpha = (self.total + self.difference) / 2
        return np.asarray(np.clip((alpha + PRIOR_COUNT) / (self.total + 2 * PRIOR_COUNT), 0, 1), np.float32)


class Rows(Protocol):
    """n centered votes of W bits."""

    def project(self, directions: Floats) -> tuple[Floats, Doubles | None]:
        """Return rows @ directions[k, W].T as float32[n, k], and for single votes their squared norms [n]."""

    def count_votes(self, weights: Floats) -> PseudoCounts:
        """Return the pseudo-counts of the rows with the non-negative `weights` float32[n]."""


@dataclass(frozen=True)
class SensorRows:
    """The votes of a district's sensors."""

    votes: VoteMatrix

    def project(self, directions: Floats) -> tuple[Floats, Doubles]:
        """`directions` are a result of round_directions. As integer levels, they give exact products."""
        unit = NIBBLE_STEP_PER_RMS / 2
        projections, energies = self.votes.project_with_energies(np.rint(directions / np.float32(unit)))
        return (unit * projections).astype(np.float32), energies

    def count_votes(self, weights: Floats) -> PseudoCounts:
        difference, total = self.votes.sum_rows(weights[None])[0], self.votes.count_sent(weights)
        return PseudoCounts(difference.astype(np.float32), total.astype(np.float32))


@dataclass(frozen=True)
class DistrictRows:
    """The districts' `mean_votes` float32[n, W]. `group_shares` float32[n, G] is the share of each district's
    weight that voted on each weight group, and `column_groups` int[W] is the group of each bit."""

    mean_votes: Floats
    group_shares: Floats
    column_groups: NDArray[np.intp]

    def project(self, directions: Floats) -> tuple[Floats, None]:
        return self.mean_votes @ directions.T, None

    def count_votes(self, weights: Floats) -> PseudoCounts:
        group_weights = self.group_shares.T * weights
        sums = group_weights @ self.mean_votes
        difference = np.take_along_axis(sums, self.column_groups[None], axis=0)[0]
        return PseudoCounts(difference, group_weights.sum(axis=1)[self.column_groups])
