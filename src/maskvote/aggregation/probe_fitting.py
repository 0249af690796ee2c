"""Fits the probes on the round's revealed votes.

A harmful attack needs many votes that push one way, so it raises the second moment along that direction
(Diakonikolas et al., "Sever: A Robust Meta-Algorithm for Stochastic Optimization", ICML 2019). Colluders can
make one round's votes pairwise uncorrelated, but must still follow earlier rounds: that is the drift.
"""

from dataclasses import dataclass, replace

import numpy as np

from maskvote.aggregation.calibration import (
    Sample,
    add_fixed_probe,
    calibrate_components,
    compute_forfeited_allowances,
    compute_weighted_quantiles,
    remove_majority_influence,
)
from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probes import (
    BENEFIT_PROBE,
    DRIFT_PROBE,
    FIXED_PROBE_COUNT,
    Assessment,
    Probes,
    RowPriors,
    assess_projections,
    compute_majority_risk,
    compute_outlier_trust,
    compute_trust,
)
from maskvote.aggregation.quantization import round_directions
from maskvote.aggregation.redundancy import compute_redundancy_trust
from maskvote.aggregation.reference_vectors import ReferenceVectors
from maskvote.aggregation.tolerance import Tolerance
from maskvote.model.network import Floats
from maskvote.training.cohort import STRATUM_COUNT

ITERATION_COUNT = 4


@dataclass(frozen=True)
class ProbeFit:
    """`gateway_probes` depend on no secret clip's label, because a gateway could evade what it knows."""

    sample: Sample
    probes: Probes
    gateway_probes: Probes
    priors: RowPriors
    assessment: Assessment


def _find_components(
    sample: Sample, references: ReferenceVectors, count: int, secret: int
) -> tuple[Floats, Floats]:
    """Return (directions [count, V], self terms [n, count]) of the top components outside the basis.

    The subspace iteration leaves out each vote's product with itself, which would otherwise dominate.
    """
    matrix, coordinates, roots = sample.matrix, sample.matrix.coordinates, np.sqrt(sample.weights)[:, None]
    energies = (matrix.square_sums - np.vecdot(coordinates, coordinates))[:, None]
    projections = np.random.default_rng(secret).standard_normal((len(roots), count), np.float32)
    coefficients = np.zeros_like(projections)
    for iteration in range(1, ITERATION_COUNT + 1):
        coefficients[:, : len(roots)] = roots * np.linalg.qr(roots * projections)[0]
        sums = matrix.combine_rows(coefficients)
        if iteration < ITERATION_COUNT:
            basis_terms = coordinates @ (coordinates.T @ coefficients)
            projections = matrix.project_rows(sums) - basis_terms - energies * coefficients
    directions = references.remove_basis(sums)
    rms = np.sqrt(np.square(directions).mean(axis=1)) + np.float32(1e-9)
    return directions, energies * coefficients / rms


def _measure_coverage_gap(config: RuleConfig, tolerance: Tolerance) -> float:
    """Return, from 0 to 1, how clearly widespread harm or drift shows that the trusted clips lack a sound."""
    return float(np.interp(tolerance.allowances.max(), config.coverage_gap_allowances, (0, 1)))


def _limit_penalized_share(
    config: RuleConfig,
    probes: Probes,
    sample: Sample,
    projections: Floats,
    priors: RowPriors,
    tolerance: Tolerance,
) -> Probes:
    """Return `probes` with the offset at which few more sensors lose trust than could be attackers.

    With a coverage gap, the floor also rises to the share of those sensors that must be honest.
    """
    if (share := config.penalized_factor * probes.attacker_vote_share) >= 1:
        return probes
    reputations = assess_projections(
        config, probes, projections, sample.matrix.square_sums, priors
    ).reputations
    quantile = compute_weighted_quantiles(reputations[:, None], sample.sensor_counts, share).item()
    low_share = float(np.average(reputations < config.low_reputation, weights=sample.sensor_counts))
    honest_share = 1 - probes.attacker_vote_share / max(low_share, 1e-9)
    floor = np.float32(_measure_coverage_gap(config, tolerance) * honest_share)
    floors = np.where(tolerance.is_small_stratum, probes.min_trust, np.maximum(probes.min_trust, floor))
    return replace(probes, reputation_offset=max(0.0, -quantile), min_trust=floors)


def fit_probes(
    config: RuleConfig,
    sample: Sample,
    references: ReferenceVectors,
    drift: Floats,
    tolerance: Tolerance,
    participation: float,
    secret: int,
    attacker_vote_share: float,
) -> ProbeFit:
    """Find the outliers first, and calibrate the benefit and the drift on the other votes."""
    majority_risk = compute_majority_risk(config, attacker_vote_share)
    (vote_count, bit_count), probe_count = sample.votes.shape, FIXED_PROBE_COUNT + config.component_count
    fitted = slice(FIXED_PROBE_COUNT, None)
    directions = np.zeros((probe_count, bit_count), np.float32)
    centers, gains = np.zeros((2, STRATUM_COUNT, probe_count), np.float32)
    self_terms = np.zeros((vote_count, probe_count), np.float32)
    priors = RowPriors(np.eye(STRATUM_COUNT, dtype=np.float32)[sample.strata], self_terms, sample.reputations)
    # The attackers' share of the votes grows as participation falls, so both the floor and the allowances
    # shrink. With a coverage gap, that would cost more than an attack.
    gap_floor = config.max_floor * (1 - majority_risk) * _measure_coverage_gap(config, tolerance)
    min_trust = min(config.max_floor, max(participation**config.floor_exponent, gap_floor))
    harm_allowance, drift_allowance = min_trust / config.max_floor * tolerance.allowances
    allowances = np.zeros((STRATUM_COUNT, FIXED_PROBE_COUNT), np.float32)
    allowances[:, DRIFT_PROBE] = config.drift_allowance + drift_allowance
    probes = Probes(
        directions,
        centers,
        gains,
        allowances,
        np.inf,
        np.full(STRATUM_COUNT, min_trust, np.float32),
        attacker_vote_share,
    )
    if not vote_count:
        return ProbeFit(sample, probes, probes, priors, compute_trust(config, probes, sample.votes, priors))

    directions[fitted], self_terms[:, fitted] = _find_components(
        sample, references, config.component_count, secret
    )
    # Against a majority, the accuracy of both halves of the clips matters more than the secrecy of one.
    cloud_vote = (1 - majority_risk) * references.trusted_vote + majority_risk * references.varied_vote
    # The cloud's directions, and then the one that gateways have instead of BENEFIT_PROBE, share one product.
    candidates = np.vstack([directions, references.shared_vote], dtype=np.float32)
    candidates[BENEFIT_PROBE], candidates[DRIFT_PROBE] = cloud_vote, references.remove_basis(drift)
    candidates = round_directions(candidates) * candidates.any(axis=1, keepdims=True)
    directions[fitted], products = candidates[FIXED_PROBE_COUNT:-1], sample.matrix.project_rows(candidates)
    projections, gateway_projections = products[:, :-1], products[:, :-1].copy()
    gateway_projections[:, BENEFIT_PROBE] = products[:, -1]
    square_sums = sample.matrix.square_sums
    mean_squares = square_sums[:, None] / np.float32(bit_count)
    usual = compute_weighted_quantiles(mean_squares, sample.weights, config.scale_quantile).item()
    # The mean square of a vote has a standard deviation of about 1 / sqrt(bit_count).
    limit = (
        max(references.max_mean_square, (1 - majority_risk) * usual) + config.outlier_score / bit_count**0.5
    )
    probes = replace(probes, max_mean_square=limit)

    centers[:, fitted], gains[:, fitted] = calibrate_components(
        config, sample, (projections - self_terms)[:, fitted], attacker_vote_share
    )
    gains *= directions.any(axis=1)
    deviations = assess_projections(config, probes, projections, square_sums, priors).deviations
    inliers = replace(sample, weights=sample.weights * compute_outlier_trust(config, deviations))
    is_small = tolerance.is_small_stratum
    probes = add_fixed_probe(
        config, probes, DRIFT_PROBE, candidates[DRIFT_PROBE], products[:, [DRIFT_PROBE]], inliers, is_small
    )
    gateway_probes, probes = (
        add_fixed_probe(config, probes, BENEFIT_PROBE, candidates[row], products[:, [row]], inliers, is_small)
        for row in (-1, BENEFIT_PROBE)
    )
    probes.allowances[:, BENEFIT_PROBE] += harm_allowance
    gateway_probes, probes = (
        remove_majority_influence(config, entry, sample, values - self_terms, majority_risk)
        for entry, values in ((gateway_probes, gateway_projections), (probes, projections))
    )
    self_terms[:, BENEFIT_PROBE] = majority_risk * compute_forfeited_allowances(config, sample, references)
    # Gateways have no reputations, and their offset must not depend on the secret clips.
    gateway_priors = replace(priors, reputations=np.zeros_like(priors.reputations))
    gateway_probes = _limit_penalized_share(
        config, gateway_probes, sample, gateway_projections, gateway_priors, tolerance
    )
    probes = _limit_penalized_share(config, probes, sample, projections, priors, tolerance)
    assessment = assess_projections(config, probes, projections, square_sums, priors)
    trust = assessment.trust * compute_redundancy_trust(config, sample.votes, attacker_vote_share)
    return ProbeFit(sample, probes, gateway_probes, priors, replace(assessment, trust=trust))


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
