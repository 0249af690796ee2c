"""The trust function of both tiers: gateways apply it to votes, and the cloud to the districts' mean votes.

A probe is a direction, and a row's score on it is in standard deviations of its stratum.

    benefit    The vote of the secret trusted clips. A high score helps them.
    drift      Where earlier rounds pushed outside the main directions of honest votes.
    others     Where this round's votes agree outside those directions.

A large score on any probe but the first removes the row.

Benefit adds to a row's reputation and drift subtracts from it. Weight falls exponentially with a negative
reputation, as in Hedge (Freund and Schapire, 1997). That works against a majority, and spares a group that
the trusted clips cover: the worse the model is for it, the more its honest votes help.
"""

from dataclasses import dataclass

import numpy as np

from maskvote.aggregation.config import RuleConfig
from maskvote.model.network import Floats

BENEFIT_PROBE, DRIFT_PROBE, FIXED_PROBE_COUNT = range(3)


@dataclass(frozen=True)
class Probes:
    """`directions` is float32[P, V]; `centers` and `gains` are float32[STRATUM_COUNT, P].

    `benefit_weight` is 1 while the errors on the trusted clips are unrelated, and rises when they share a
    cause. A vote whose mean square exceeds `max_mean_square` has bits that were chosen and not sampled.
    No reputation lowers the trust below `min_trust`, unless the row harms the trusted clips.
    """

    directions: Floats
    centers: Floats
    gains: Floats
    benefit_weight: float
    max_mean_square: float
    min_trust: float


@dataclass(frozen=True)
class RowPriors:
    """What is known of n rows apart from their values.

    `stratum_shares` float32[n, STRATUM_COUNT] is one-hot for a vote. `self_terms` float32[n, P] is the part
    of each projection that is due to the probes having been fitted on that row. `reputations` is float32[n].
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


def compute_outlier_trust(config: RuleConfig, deviations: Floats) -> Floats:
    width = config.rejection_score - config.outlier_score
    return np.asarray(np.clip((config.rejection_score - deviations) / width, 0, 1), np.float32)


def compute_trust(config: RuleConfig, probes: Probes, rows: Floats, priors: RowPriors) -> Assessment:
    """Assess `rows` float32[n, V]."""
    # Unlike a matrix product, vecdot rounds a row's result the same way in any batch.
    projections = np.vecdot(rows[:, None], probes.directions)
    scores = projections - priors.self_terms - priors.stratum_shares @ probes.centers
    scores *= priors.stratum_shares @ probes.gains
    deviations = np.abs(scores[:, DRIFT_PROBE:]).max(axis=1, initial=0)
    is_chosen = np.vecdot(rows, rows) > probes.max_mean_square * rows.shape[1]
    # The cap keeps one extreme vote from dominating a sensor's moving average.
    deviations = np.clip(deviations, 2 * config.rejection_score * is_chosen, 2 * config.rejection_score)
    benefits, drifts = np.clip(scores[:, :FIXED_PROBE_COUNT], -config.max_step, config.max_step).T
    penalties = np.abs(drifts + config.max_drift_credit) - config.max_drift_credit
    steps = probes.benefit_weight * benefits - config.drift_penalty * penalties
    reputations = np.minimum(config.reputation_memory * priors.reputations + steps, config.max_reputation)
    floors = probes.min_trust * np.clip(2 + benefits / config.harm_score, 0, 1)
    trust = np.clip(np.exp(config.reputation_rate * reputations), floors, 1)
    trust *= compute_outlier_trust(config, deviations)
    return Assessment(trust, reputations, deviations.astype(np.float32), benefits, drifts)
