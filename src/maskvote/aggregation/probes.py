"""The trust function of both tiers: gateways apply it to votes, and the cloud to the districts' mean votes.

A probe is a direction, and a row's score on it is in standard deviations of its stratum.

    benefit    The vote of the trusted clips: the shared ones at a gateway, the secret ones in the cloud.
    drift      Where earlier rounds pushed outside the main directions of honest votes.
    others     Where this round's votes agree outside those directions.

A large score on any probe but the first removes the row.

Benefit adds to a row's reputation, and a drift score of either sign subtracts from it: the drift does not
show which side attacks. Weight falls exponentially with a negative reputation, as in Hedge (Freund and
Schapire, 1997).

The drift and the outliers are relative to the majority. Where so few sensors vote that attackers could be
that majority, the benefit counts several times, and opposing the drift costs nothing.
"""

from dataclasses import dataclass

import numpy as np

from maskvote.aggregation.config import RuleConfig
from maskvote.model.network import Floats

BENEFIT_PROBE, DRIFT_PROBE, FIXED_PROBE_COUNT = range(3)
PENALTY_SIGNS = np.array([-1, 1], np.float32)  # of the fixed probes' scores


@dataclass(frozen=True)
class Probes:
    """`directions` is float32[P, V]; `centers` and `gains` are float32[STRATUM_COUNT, P].

    `allowances` float32[STRATUM_COUNT, FIXED_PROBE_COUNT] are the harm and the drift that cost no reputation.
    A vote whose mean square exceeds `max_mean_square` has bits that were chosen and not sampled.
    Unless a row harms the trusted clips, `reputation_offset` >= 0 is added to its reputation, and no
    reputation lowers its trust below `min_trust` float32[STRATUM_COUNT].
    `attacker_vote_share` is the largest share of the votes that attackers could have cast.
    """

    directions: Floats
    centers: Floats
    gains: Floats
    allowances: Floats
    max_mean_square: float
    min_trust: Floats
    attacker_vote_share: float = 0.0
    reputation_offset: float = 0.0


@dataclass(frozen=True)
class RowPriors:
    """What is known of n rows apart from their values.

    `stratum_shares` float32[n, STRATUM_COUNT] is one-hot for a vote. `self_terms` float32[n, P] is the part
    of each projection that is due to the probes having been fitted on that row, or that it forfeits.
    `reputations` is float32[n].
    """

    stratum_shares: Floats
    self_terms: Floats
    reputations: Floats


@dataclass(frozen=True)
class Assessment:
    """Per row: `trust` from 0 to 1, its next reputation, its largest outlier score, and its clipped scores on
    the benefit and drift probes. All are float32[n]."""

    trust: Floats
    reputations: Floats
    deviations: Floats
    benefits: Floats
    drifts: Floats


def compute_majority_risk(config: RuleConfig, attacker_vote_share: float) -> float:
    """Return, from 0 to 1, how far attackers could be the majority of the voters."""
    return float(np.interp(attacker_vote_share, config.risky_vote_shares, (0, 1)))


def compute_outlier_trust(config: RuleConfig, deviations: Floats) -> Floats:
    width = config.rejection_score - config.outlier_score
    return np.asarray(np.clip((config.rejection_score - deviations) / width, 0, 1), np.float32)


def compute_trust(config: RuleConfig, probes: Probes, rows: Floats, priors: RowPriors) -> Assessment:
    """Assess `rows` float32[n, V]."""
    # Unlike a matrix product, vecdot rounds a row's result the same way in any batch.
    projections = np.vecdot(rows[:, None], probes.directions)
    return assess_projections(config, probes, projections, np.vecdot(rows, rows), priors)


def assess_projections(
    config: RuleConfig, probes: Probes, projections: Floats, square_sums: Floats, priors: RowPriors
) -> Assessment:
    """Assess n rows by their `projections` [n, P] on `probes.directions`, and their sums of squares [n]."""
    scores = projections - priors.self_terms - priors.stratum_shares @ probes.centers
    scores *= priors.stratum_shares @ probes.gains
    deviations = np.abs(scores[:, DRIFT_PROBE:]).max(axis=1, initial=0)
    is_chosen = square_sums > probes.max_mean_square * probes.directions.shape[1]
    # The cap keeps one extreme vote from dominating a sensor's moving average.
    deviations = np.clip(deviations, 2 * config.rejection_score * is_chosen, 2 * config.rejection_score)
    fixed_scores = scores[:, :FIXED_PROBE_COUNT]
    drift_scores, risk = scores[:, DRIFT_PROBE], compute_majority_risk(config, probes.attacker_vote_share)
    opposing_share = float(
        np.interp(probes.attacker_vote_share, config.thin_vote_shares, (config.opposing_drift_share, 1))
    )
    excesses = np.column_stack(
        [-scores[:, BENEFIT_PROBE], np.maximum(drift_scores, (risk - 1) * opposing_share * drift_scores)]
    )
    excesses -= priors.stratum_shares @ probes.allowances
    harms, excess_drifts = np.clip(excesses, -config.max_step, config.max_step).T
    harms *= 1 + risk * (config.majority_harm_weight - 1)
    excess_drifts *= 1 + risk * (config.majority_drift_weight - 1)
    # Benefit never cancels excess drift, since a vote against the honest mean can benefit the trusted clips.
    penalties = np.where(excess_drifts > 0, excess_drifts + np.maximum(harms, 0), harms)
    reputations = np.minimum(config.reputation_memory * priors.reputations - penalties, config.max_step)
    floors = priors.stratum_shares @ probes.min_trust * np.clip(2 - harms / config.harm_score, 0, 1)
    offsets = probes.reputation_offset * np.clip((config.max_step - harms) / config.harm_score, 0, 1)
    trust = np.clip(np.exp(config.reputation_rate * (reputations + offsets)), floors, 1)
    trust *= compute_outlier_trust(config, deviations)
    benefits, drifts = np.clip(fixed_scores, -config.max_step, config.max_step).T
    return Assessment(trust, reputations, deviations.astype(np.float32), benefits, drifts)
