"""Fits the probes on the round's revealed votes.

A harmful attack needs many votes that push one way, so it raises the second moment along that direction
(Diakonikolas et al., "Sever: A Robust Meta-Algorithm for Stochastic Optimization", ICML 2019). Colluders can
make one round's votes pairwise uncorrelated, but must still follow earlier rounds: that is the drift.
"""

from dataclasses import dataclass, replace
from statistics import NormalDist

import numpy as np

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probes import (
    BENEFIT_PROBE,
    FIXED_PROBE_COUNT,
    Assessment,
    Probes,
    RowPriors,
    compute_outlier_trust,
    compute_trust,
)
from maskvote.aggregation.quantization import round_directions
from maskvote.aggregation.reference_vectors import ReferenceVectors
from maskvote.model.network import Floats
from maskvote.training.cohort import STRATUM_COUNT, UNCONFIRMED_STRATUM, Indexes
from maskvote.training.vote import NOISE_VARIANCE

ITERATION_COUNT = 4


@dataclass(frozen=True)
class Sample:
    """The revealed `votes` float32[n, V], with their senders' indexes, strata, weights and reputations."""

    sensor_indexes: Indexes
    strata: Indexes
    weights: Floats
    reputations: Floats
    votes: Floats


@dataclass(frozen=True)
class ProbeFit:
    sample: Sample
    probes: Probes
    priors: RowPriors
    assessment: Assessment


def compute_weighted_quantiles(values: Floats, weights: Floats, share: float) -> Floats:
    """Return the `share` quantile of each column of values[n, k]. `weights` [n] has a positive sum."""
    return np.asarray(np.quantile(values, share, axis=0, weights=weights, method="inverted_cdf"), np.float32)


def _estimate_scales(deviations: Floats, weights: Floats, share: float) -> Floats:
    """Return the standard deviations [k] of normal columns with the same `share` quantile of magnitudes."""
    quantiles = compute_weighted_quantiles(np.abs(deviations), weights, share)
    return quantiles / np.float32(NormalDist().inv_cdf((1 + share) / 2))


def _find_components(
    sample: Sample, references: ReferenceVectors, count: int, secret: int
) -> tuple[Floats, Floats]:
    """Return (directions [count, V], self terms [n, count]) of the top components outside the basis.

    The subspace iteration leaves out each vote's product with itself, which would otherwise dominate.
    """
    votes, roots = sample.votes, np.sqrt(sample.weights)[:, None]
    coordinates = votes @ references.basis.T
    energies = (np.vecdot(votes, votes) - np.vecdot(coordinates, coordinates))[:, None]
    projections = np.random.default_rng(secret).standard_normal((len(votes), count), np.float32)
    coefficients = np.zeros_like(projections)
    for _ in range(ITERATION_COUNT):
        coefficients[:, : len(votes)] = roots * np.linalg.qr(roots * projections)[0]
        directions = references.remove_basis(coefficients.T @ votes)
        projections = votes @ directions.T - energies * coefficients
    rms = np.sqrt(np.square(directions).mean(axis=1)) + np.float32(1e-9)
    return directions, energies * coefficients / rms


def _list_stratum_weights(config: RuleConfig, strata: Indexes, weights: Floats) -> list[Floats]:
    """Return the weights [n] that calibrate each stratum. The other strata count as a few votes.

    The unconfirmed stratum has the whole fleet's calibration, since all of its voters may be attackers.
    """
    stratum_weights = []
    for stratum in range(STRATUM_COUNT):
        is_other = (strata != stratum) & (stratum != UNCONFIRMED_STRATUM)
        factor = config.prior_vote_count / max(config.prior_vote_count, float(weights[is_other].sum()))
        stratum_weights.append(np.where(is_other, factor * weights, weights) + np.float32(1e-9))
    return stratum_weights


def fit_probes(
    config: RuleConfig,
    sample: Sample,
    references: ReferenceVectors,
    drift: Floats,
    participation: float,
    secret: int,
) -> ProbeFit:
    """Find the outliers first, and calibrate the benefit and the drift on the other votes."""
    (vote_count, bit_count), probe_count = sample.votes.shape, FIXED_PROBE_COUNT + config.component_count
    fixed, fitted = slice(FIXED_PROBE_COUNT), slice(FIXED_PROBE_COUNT, None)
    directions = np.zeros((probe_count, bit_count), np.float32)
    centers, gains = np.zeros((2, STRATUM_COUNT, probe_count), np.float32)
    self_terms = np.zeros((vote_count, probe_count), np.float32)
    priors = RowPriors(np.eye(STRATUM_COUNT, dtype=np.float32)[sample.strata], self_terms, sample.reputations)
    min_trust = min(config.max_floor, participation**config.floor_exponent)
    probes = Probes(directions, centers, gains, references.benefit_weight, np.inf, min_trust)
    if not vote_count:
        return ProbeFit(sample, probes, priors, compute_trust(config, probes, sample.votes, priors))

    directions[fixed] = references.trusted_vote, references.remove_basis(drift)
    directions[fitted], self_terms[:, fitted] = _find_components(
        sample, references, config.component_count, secret
    )
    directions[:] = round_directions(directions) * directions.any(axis=1, keepdims=True)
    projections = sample.votes @ directions.T - self_terms
    mean_squares = np.vecdot(sample.votes, sample.votes)[:, None] / np.float32(bit_count)
    usual = compute_weighted_quantiles(mean_squares, sample.weights, config.scale_quantile).item()
    # The mean square of a vote has a standard deviation of about 1 / sqrt(bit_count).
    limit = max(references.max_mean_square, usual) + config.outlier_score / bit_count**0.5
    probes = replace(probes, max_mean_square=limit)

    confidence = (vote_count / (vote_count + config.prior_vote_count)) ** 0.5 * directions.any(axis=1)
    noise_scale = (NOISE_VARIANCE * bit_count) ** 0.5
    for stratum, weights in enumerate(_list_stratum_weights(config, sample.strata, sample.weights)):
        # Honest votes nearly cancel outside the basis, so a median far from 0 lies among colluders.
        bounds = compute_weighted_quantiles(np.abs(projections[:, fitted]), weights, config.scale_quantile)
        medians = compute_weighted_quantiles(projections[:, fitted], weights, 0.5)
        centers[stratum, fitted] = np.clip(medians, -bounds, bounds)
        offsets = projections[:, fitted] - centers[stratum, fitted]
        scales = _estimate_scales(offsets, weights, config.scale_quantile)
        gains[stratum, fitted] = confidence[fitted] / np.maximum(scales, noise_scale)
    deviations = compute_trust(config, probes, sample.votes, priors).deviations
    inlier_weights = sample.weights * compute_outlier_trust(config, deviations)
    for stratum, weights in enumerate(_list_stratum_weights(config, sample.strata, inlier_weights)):
        centers[stratum, fixed] = compute_weighted_quantiles(projections[:, fixed], weights, 0.5)
        offsets = projections[:, fixed] - centers[stratum, fixed]
        scales = np.maximum(_estimate_scales(offsets, weights, 0.5), noise_scale)
        gains[stratum, fixed] = confidence[fixed] / scales
    # Attackers can be the majority of a small stratum, so a harmful median is no reference.
    centers[:, BENEFIT_PROBE] = np.maximum(centers[:, BENEFIT_PROBE], 0)
    return ProbeFit(sample, probes, priors, compute_trust(config, probes, sample.votes, priors))


def update_drift(
    config: RuleConfig, references: ReferenceVectors, drift: Floats, fit: ProbeFit, mean_vote: Floats
) -> Floats:
    """Decay drift[V], and add the gateways' mean_vote[V] and the shift of the votes that follow the drift.

    The second term is a power iteration across rounds. Outliers are left out, so that they are no decoys.
    """
    shares = fit.sample.weights * compute_outlier_trust(config, fit.assessment.deviations)
    shares /= shares.sum() + np.float32(1e-9)
    gains = config.follower_gain * np.maximum(fit.assessment.drifts, 0)
    push = mean_vote + (shares * (gains - shares @ gains)) @ fit.sample.votes
    return config.drift_memory * drift + references.remove_basis(np.asarray(push, np.float32))
