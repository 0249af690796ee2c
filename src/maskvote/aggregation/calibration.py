"""The center and scale of each probe in each stratum, from quantiles of the revealed votes."""

from copy import deepcopy
from dataclasses import dataclass, replace
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probes import BENEFIT_PROBE, Probes
from maskvote.aggregation.reference_vectors import ReferenceVectors
from maskvote.aggregation.vote_matrix import VoteMatrix
from maskvote.model.network import Floats
from maskvote.training.cohort import STRATUM_COUNT, UNCONFIRMED_STRATUM, Indexes
from maskvote.training.vote import NOISE_VARIANCE


@dataclass(frozen=True)
class Sample:
    """The n revealed votes, with their senders' indexes, strata, weights and reputations.

    `sensor_counts` float32[n] is proportional to the number of sensors that each vote represents. Unlike
    `weights`, it favors no stratum or district, so attackers cannot raise it by their placement.
    """

    sensor_indexes: Indexes
    strata: Indexes
    weights: Floats
    reputations: Floats
    matrix: VoteMatrix
    sensor_counts: Floats

    @property
    def votes(self) -> Floats:
        return self.matrix.values


def compute_weighted_quantiles(values: Floats, weights: Floats, share: float) -> Floats:
    """Return the `share` quantile of each column of values[n, k]. `weights` [n] has a positive sum.

    It is np.quantile's method "inverted_cdf" for 0 < `share` <= 1, in a third of its time.
    """
    order, columns = values.T.argsort(), np.arange(values.shape[1])
    sums = weights[order].cumsum(axis=1, dtype=np.float64)
    ranks = ((sums / sums[:, -1:]).astype(np.float32) >= np.float32(share)).argmax(axis=1)
    return np.asarray(values[order[columns, ranks], columns], np.float32)


def _estimate_scales(deviations: Floats, weights: Floats, share: float) -> Floats:
    """Return the standard deviations [k] of normal columns with the same `share` quantile of magnitudes."""
    quantiles = compute_weighted_quantiles(np.abs(deviations), weights, share)
    return quantiles / np.float32(NormalDist().inv_cdf((1 + share) / 2))


def _compute_gains(config: RuleConfig, sample: Sample, scales: Floats) -> Floats:
    """Invert `scales`, which are at least the sampling noise. A small sample lowers the gains."""
    vote_count, bit_count = sample.votes.shape
    confidence = (vote_count / (vote_count + config.prior_vote_count)) ** 0.5
    return np.asarray(confidence / np.maximum(scales, (NOISE_VARIANCE * bit_count) ** 0.5), np.float32)


def _list_stratum_weights(
    config: RuleConfig, sample: Sample, attacker_vote_share: float = 0.0
) -> list[Floats]:
    """Return the weights [n] that calibrate each stratum. The other strata count as a few votes, or as many
    as limit the attackers to `max_calibration_share`, since all of them could be in this stratum.

    The unconfirmed stratum has the whole fleet's calibration, since all of its voters may be attackers.
    """
    stratum_weights, weights = [], sample.weights
    required_weight = attacker_vote_share * weights.sum() / config.max_calibration_share
    for stratum in range(STRATUM_COUNT):
        is_other = (sample.strata != stratum) & (stratum != UNCONFIRMED_STRATUM)
        added_weight = max(config.prior_vote_count, float(required_weight - weights[~is_other].sum()))
        factor = added_weight / max(added_weight, float(weights[is_other].sum()))
        stratum_weights.append(np.where(is_other, factor * weights, weights) + np.float32(1e-9))
    return stratum_weights


def calibrate_components(
    config: RuleConfig, sample: Sample, projections: Floats, attacker_vote_share: float
) -> tuple[Floats, Floats]:
    """Return (centers, gains), both [STRATUM_COUNT, k], for the votes' `projections` [n, k].

    A small stratum has its own center but not its own scale, which colluders could widen to include them.
    """
    centers, scales = np.empty((2, STRATUM_COUNT, projections.shape[1]), np.float32)
    for stratum, weights in enumerate(_list_stratum_weights(config, sample)):
        # Honest votes nearly cancel outside the basis, so a median far from 0 lies among colluders.
        bounds = compute_weighted_quantiles(np.abs(projections), weights, config.scale_quantile)
        centers[stratum] = np.clip(compute_weighted_quantiles(projections, weights, 0.5), -bounds, bounds)
    deviations = projections - centers[sample.strata]
    for stratum, weights in enumerate(_list_stratum_weights(config, sample, attacker_vote_share)):
        scales[stratum] = _estimate_scales(deviations, weights, config.scale_quantile)
    return centers, _compute_gains(config, sample, scales)


def add_fixed_probe(
    config: RuleConfig,
    probes: Probes,
    index: int,
    direction: Floats,
    projections: Floats,
    sample: Sample,
    is_small: NDArray[np.bool_],
) -> Probes:
    """Copy `probes`, with the rounded `direction` [V] at `index`, on which `sample` has `projections` [n, 1].

    Attackers may own the strata that `is_small` marks.
    """
    probes, scales = deepcopy(probes), np.empty(STRATUM_COUNT, np.float32)
    if not direction.any():
        return probes
    probes.directions[index] = direction
    for stratum, weights in enumerate(_list_stratum_weights(config, sample)):
        (probes.centers[stratum, index],) = median = compute_weighted_quantiles(projections, weights, 0.5)
        (scales[stratum],) = _estimate_scales(projections - median, weights, 0.5)
    gains = _compute_gains(config, sample, scales)
    probes.gains[:, index] = np.maximum(gains, is_small * gains[~is_small].max() / config.max_scale_ratio)
    if index != BENEFIT_PROBE:
        return probes
    # Harm counts from 0, or from the harmful median of a large stratum. That of a small one lowers its floor.
    medians = probes.centers[:, index] * probes.gains[:, index]
    harms = is_small * np.maximum(-medians, 0)
    probes.allowances[:, index] += np.maximum(medians, 0) - harms
    return replace(probes, min_trust=probes.min_trust * np.maximum(1 - harms / config.harm_score, 0))


def compute_forfeited_allowances(config: RuleConfig, sample: Sample, references: ReferenceVectors) -> Floats:
    """Return float32[n]: the part of `majority_harm_allowance` that a vote loses for its low strength, as a
    projection. The optimizer normalizes the tally, so weak votes would otherwise do full harm within it.

    White noise adds no strength, since only the energy in `references.basis` beyond an even spread counts.
    """
    basis_size, bit_count = references.basis.shape
    mean_squares, coordinates = sample.matrix.square_sums / bit_count, sample.matrix.coordinates
    basis_excesses = np.vecdot(coordinates, coordinates) - basis_size * mean_squares
    energies = np.minimum(
        mean_squares - NOISE_VARIANCE, basis_excesses / (bit_count - basis_size) / config.min_basis_share
    )
    full_energy = config.full_strength_share * (references.max_mean_square - NOISE_VARIANCE)
    allowance = (
        config.majority_harm_allowance * config.majority_benefit_scale * (NOISE_VARIANCE * bit_count) ** 0.5
    )
    return np.asarray(allowance * (1 - np.clip(energies / full_energy, 0, 1)), np.float32)


def remove_majority_influence(
    config: RuleConfig, probes: Probes, sample: Sample, projections: Floats, majority_risk: float
) -> Probes:
    """Move `probes` by `majority_risk` toward a calibration in which a colluding majority gains nothing.

    Scores count from 0, and the benefit has a fixed scale and a fixed allowance. Colluders can then widen
    the other scales, but cannot turn honest votes into outliers. `projections` [n, P] lack the self terms.
    """
    if not majority_risk:
        return probes
    gains = _compute_gains(
        config, sample, _estimate_scales(projections, sample.weights, config.scale_quantile)
    )
    gains[BENEFIT_PROBE] = (NOISE_VARIANCE * sample.votes.shape[1]) ** -0.5 / config.majority_benefit_scale
    allowances, kept_share = probes.allowances.copy(), 1 - majority_risk
    allowances[:, BENEFIT_PROBE] *= kept_share
    allowances[:, BENEFIT_PROBE] += majority_risk * config.majority_harm_allowance
    return replace(
        probes,
        centers=kept_share * probes.centers,
        gains=kept_share * probes.gains + majority_risk * gains * probes.directions.any(axis=1),
        allowances=allowances,
        min_trust=kept_share * probes.min_trust,
    )
