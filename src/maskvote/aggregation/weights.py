"""The weight of one vote in each district and stratum, before any filtering.

The cloud derives it from the cohort plan and the voters. A gateway has no weight to claim.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.rule import RoundContext, Voters
from maskvote.aggregation.rule_state import Records
from maskvote.model.network import Floats
from maskvote.training.cohort import RING_SIZE, STRATUM_COUNT, UNCONFIRMED_STRATUM, Indexes


@dataclass(frozen=True)
class VoteWeights:
    """`cells` float32[D, STRATUM_COUNT] averages 1 over the votes. `masses` float32[D] is its sum over each
    district's votes, and `districts` a copy of the district records that includes this round's shortfall.

    `participation` is the share of the fleet that the votes represent. The attackers' share of the votes is
    inversely proportional to it. `attacker_vote_share` bounds their share of the weight. That is also high
    where most sensors abstain for lack of labels, or where a few with a leak get half of the cohort.
    """

    cells: Floats
    masses: Floats
    districts: Records
    participation: float
    attacker_vote_share: float


def count_invited_votes(context: RoundContext) -> NDArray[np.float64]:
    """Return [D, STRATUM_COUNT]: the mean number of votes that a round invites."""
    plan, cells = context.cohort.plan.get_cells(), context.sensor_cells
    sizes = np.bincount(cells[cells >= 0], minlength=len(plan))
    return np.reshape(sizes * (plan["rate"] / RING_SIZE) * plan["vote_limit"], (-1, STRATUM_COUNT))


def concatenate_voters(voters: Voters) -> Indexes:
    """Return the voters of all districts, in ascending order of district."""
    return np.concatenate([np.empty(0, np.int64), *(voters[district] for district in sorted(voters))])


def _bound_attacker_share(
    config: RuleConfig,
    sizes: Indexes,
    response_rates: NDArray[np.float64],
    masses: NDArray[np.float64],
) -> float:
    """Return the largest share of `masses` [STRATUM_COUNT] that attackers hold if they always respond.

    They fill the strata, which have `sizes` sensors, in descending order of mass per responding sensor.
    """
    if not masses.any():
        return 1.0
    # A delayed round invites more sensors, so its rates can exceed 1.
    responder_counts = sizes * response_rates / max(1, response_rates.max())
    order = np.argsort(-masses / np.maximum(responder_counts, 1e-9), kind="stable")
    counts, totals = (np.append(0, values[order].cumsum()) for values in (responder_counts, masses))
    return float(np.interp(config.max_attacker_share * sizes.sum(), counts, totals / totals[-1]))


def compute_vote_weights(
    config: RuleConfig, context: RoundContext, invited: NDArray[np.float64], records: Records, voters: Voters
) -> VoteWeights:
    """Weigh each district as if it took part at the fleet's rate (P7). `invited` is count_invited_votes."""
    counts = np.bincount(context.sensor_cells[concatenate_voters(voters)], minlength=invited.size)
    counts = counts.reshape(invited.shape)
    response_rates = counts.sum(axis=0) / np.maximum(invited.sum(axis=0), 1e-9)
    # A large district's rate follows this round. A small one's is averaged over several.
    prior = config.prior_vote_count
    previous_rates = 1 - records["shortfall"].astype(np.float64)
    rates = (prior * previous_rates + counts.sum(axis=1)) / (prior + invited @ response_rates)
    factors = 1 / np.maximum(rates, 1 / config.max_district_factor)
    weights = context.cohort.plan.get_cells()["weight"].reshape(invited.shape) * factors[:, None]
    # Honest sensors without labels abstain, so the few unconfirmed sensors that vote may all be attackers.
    response_share = min(1.0, response_rates[UNCONFIRMED_STRATUM] / config.full_response_rate)
    weights[:, UNCONFIRMED_STRATUM] *= max(response_share**2, 1e-4)
    participation = 0.0
    if counts.any():
        weights *= counts.sum() / (weights * counts).sum()
        sizes = invited @ response_rates
        coverage = (sizes @ rates) ** 2 / (sizes.sum() * (sizes @ rates**2))  # Kish's effective share
        response_rate = np.average(response_rates, weights=(weights * counts).sum(axis=0))
        participation = float(min(coverage, response_rate))
    districts = records.copy()
    districts["shortfall"] = 1 - rates
    return VoteWeights(
        weights.astype(np.float32),
        (weights * counts).sum(axis=1, dtype=np.float32),
        districts,
        participation,
        _bound_attacker_share(config, context.stratum_sizes, response_rates, (weights * counts).sum(axis=0)),
    )


def limit_district_weights(config: RuleConfig, weights: VoteWeights) -> VoteWeights:
    """Lower each mass toward max_district_share of the total, or toward the median mass if that is more."""
    masses = weights.masses
    if not masses.any():
        return weights
    limit = max(config.max_district_share * masses.sum(), np.median(masses[masses > 0]))
    factors = np.maximum(limit / np.maximum(masses, limit), config.min_district_factor)
    factors *= masses.sum() / (masses * factors).sum()
    return replace(weights, cells=weights.cells * factors[:, None], masses=masses * factors)
