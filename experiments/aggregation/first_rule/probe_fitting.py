"""Finds the directions in which a group of rows stands apart, and the fleet's center and scale on each.

A harmful attack needs many rows that push one way, so it raises the variance along that direction
(Diakonikolas et al., "Sever: A Robust Meta-Algorithm for Stochastic Optimization", ICML 2019).
"""

from dataclasses import dataclass

import numpy as np

from experiments.aggregation.first_rule.history import FIXED_PROBE_COUNT, PROBE_COUNT, SCORE_UNIT, History
from experiments.aggregation.first_rule.whitening import (
    MAD_TO_STANDARD_DEVIATION,
    WhitenedRows,
    compute_orthonormalizer,
)
from maskvote.aggregation.quantization import round_directions
from maskvote.model.network import Floats

ITERATION_COUNT = 3
START_NOISE = 0.3


@dataclass(frozen=True)
class ProbeFit:
    """`directions` float32[P, W] have an RMS of 1. A fitted row projects on them to `self_terms` float32[n,
    P], its own sampling noise, plus `centers` [P] plus `deviations` [n, P], whose `scales` [P] are signed."""

    directions: Floats
    self_terms: Floats
    centers: Floats
    deviations: Floats
    scales: Floats

    def compute_gains(self, min_scale: float | Floats) -> Floats:
        """Return 1 / scales, with a floor of `min_scale` (in units of a unit-length probe) on each
        scale."""
        floor = np.sqrt(self.directions.shape[1]) * min_scale
        return np.asarray(np.copysign(1 / np.maximum(np.abs(self.scales), floor), self.scales), np.float32)


def compute_weighted_median(values: Floats, weights: Floats) -> Floats:
    """Return the weighted median of each column of values[n, k], n > 0; a tie gives the midpoint."""
    order = np.argsort(values, axis=0)
    cumulative = np.cumsum(weights[order], axis=0, dtype=np.float64)
    half, last = cumulative[-1] / 2, len(values) - 1
    ranks = np.stack([(cumulative < half).sum(axis=0), np.minimum((cumulative <= half).sum(axis=0), last)])
    middle = np.take_along_axis(values, np.take_along_axis(order, ranks, axis=0), axis=0)
    return np.asarray(middle.mean(axis=0), np.float32)


def _find_components(whitened: WhitenedRows, prior: Floats) -> tuple[Floats, Floats]:
    """Return the row coefficients [n, m] of the top weighted principal components, and the rows' echoes [n,
    m].

    Each subspace iteration adds the rows' earlier scores `prior` [n, m]. A group that deviates in every round
    is thus found even when one round's evidence is too weak, and it stays on the same probe.

    A row's noise shifts the other rows' coefficients, and returns through them to its own projection. Unless
    this echo is subtracted (the Onsager term of approximate message passing), a chance score confirms itself.
    """
    shares, noise_energies = whitened.shares[:, None], whitened.noise_energies[:, None]
    coupling = noise_energies * (whitened.shares @ noise_energies) / whitened.rows.shape[1]
    projections = START_NOISE * np.random.default_rng(0).standard_normal(prior.shape, np.float32)
    sources = np.zeros_like(prior)
    for iteration in range(ITERATION_COUNT):
        estimates = prior + projections
        estimates -= whitened.shares @ estimates
        mixing = compute_orthonormalizer(estimates.T @ (shares * estimates)).T
        coefficients = np.asarray(shares * (estimates @ mixing), np.float32)
        echoes = coupling * (sources @ mixing)
        if iteration < ITERATION_COUNT - 1:
            projections = whitened.multiply_gram(coefficients) - echoes
            spreads = np.sqrt(whitened.shares @ np.square(projections)) + np.float32(1e-6)
            projections, sources = projections / spreads, coefficients / spreads
    return coefficients, echoes


def fit_probes(whitened: WhitenedRows, history: History, trusted_vote: Floats, drift: Floats) -> ProbeFit:
    """Fit the probes: `trusted_vote` and the whitened `drift`, both float32[W], then the top principal
    components and the mean of the whitened rows."""
    rows, shares, noise_energies = whitened.rows, whitened.shares, whitened.noise_energies
    previous = np.float32(SCORE_UNIT) * history["scores"]
    coefficients, echoes = _find_components(whitened, previous[:, FIXED_PROBE_COUNT:-1])
    adjusted = whitened.compute_directions(np.vstack([drift, coefficients.T @ rows, whitened.mean]))
    directions = round_directions(np.vstack([trusted_vote, adjusted]))

    self_terms = np.zeros((len(rows), PROBE_COUNT), np.float32)
    own_parts = np.column_stack([noise_energies[:, None] * coefficients + echoes, noise_energies * shares])
    self_terms[:, FIXED_PROBE_COUNT:] = own_parts / (
        np.sqrt(np.square(adjusted[1:]).mean(axis=1)) + np.float32(1e-9)
    )
    projections = rows @ directions.T - self_terms
    centers = compute_weighted_median(projections, shares)
    deviations = projections - centers
    scales = MAD_TO_STANDARD_DEVIATION * compute_weighted_median(np.abs(deviations), shares)
    # The sign of a fitted direction is arbitrary; each one takes the sign that agrees with the score history.
    is_reversed = (shares @ (deviations * previous) < 0) & (np.arange(PROBE_COUNT) >= FIXED_PROBE_COUNT)
    signed_scales = np.where(is_reversed, -scales, scales)
    return ProbeFit(directions, self_terms, centers + directions @ whitened.mean, deviations, signed_scales)
