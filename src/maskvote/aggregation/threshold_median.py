"""The median of a round's threshold statistics, bounded against liars (journal/threshold.md).

Each statistic weighs as many sensors as its vote stands for, so attackers gain nothing in small districts,
which the cohort oversamples. The gateways of the largest districts could own that median. So it is clipped
to limits that the other districts set. Each limit widens as far as tampered sensors could own those.
"""

from bisect import bisect_left
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.rule import Voters
from maskvote.release.threshold import update_threshold_offset
from maskvote.training.cohort import RING_SIZE, STRATUM_COUNT, CohortPlan, Indexes, count_cell_sensors

Weights = NDArray[np.float64]

MIN_STATISTIC_COUNT = 5
LYING_DISTRICT_COUNT = 2
# The risk rises from 0 to 1 between these shares of the weight that attackers could have, which include this
# many standard deviations of their number among the invited sensors.
RISKY_SHARES, DEVIATION_COUNT = (0.4, 0.5), 2
MIN_LIMIT_LEVEL = 0.6  # The limits are no nearer to the median, so that they seldom clip an honest one.
# Attackers can move a limit to these quantiles of the honest values. A high threshold costs up to 7 points,
# and a low one mostly under 3, because the trusted clips' false positives bound it.
LOWEST_FORGED_LEVEL, HIGHEST_FORGED_LEVEL = 0.2, 0.65
# A statistic above this many logits is most likely an unlabelled leak's. Such statistics keep at most this
# share of the weight that attackers cannot have, and at least this share of their own.
LEAK_STATISTIC, MAX_LEAK_SHARE, MIN_LEAK_WEIGHT = 1.0, 0.2, 0.25
MAX_FLOOR_LEVEL = 0.3  # Among leaks and forged values, a higher quantile need not be a background's.
MIN_HONEST_SHARE = 0.05  # At least this share of the weight is honest, and not above `Median.safe_value`.


class Median(NamedTuple):
    """`risk`, from 0 to 1, is how far tampered sensors could have had most of the weight.

    Whatever the risk, they cannot put `safe_value` below every honest statistic, so it may lower the
    threshold. It is at least `value`, and infinite if they could have nearly all the weight.
    """

    value: float
    risk: float
    safe_value: float


class _Estimate(NamedTuple):
    median: float
    lower: float
    upper: float


def _bound_attacker_weight(costs: Weights, gains: Weights, budget: float) -> float:
    """Return the largest sum of `gains` whose `costs` sum to `budget`. An element can count in part."""
    order = np.argsort(-gains / costs, kind="stable")
    return float(np.interp(budget, np.append(0, costs[order].cumsum()), np.append(0, gains[order].cumsum())))


def _find_upper_limit(
    values: Weights, weights: Weights, districts: Indexes, removed_count: int, level: float
) -> float:
    """Return the lowest `level` quantile of the ascending `values` without any `removed_count` districts.

    Lying districts cannot raise it, because one choice removes them. There is no limit from `level` 1 on.
    """
    if level >= 1:
        return np.inf
    required = level * np.bincount(districts, weights)

    def is_reached(index: int) -> bool:
        surpluses = np.bincount(districts[: index + 1], weights[: index + 1], len(required)) - required
        return bool(np.sort(surpluses)[removed_count:].sum() >= 0)

    return float(values[bisect_left(range(len(values) - 1), True, key=is_reached)])


def _compute_limit_level(attacker_share: float, forged_level: float) -> float:
    """Return the level whose quantile attackers can lower only to the honest values' `forged_level`."""
    return max(MIN_LIMIT_LEVEL, attacker_share + (1 - attacker_share) * forged_level)


def _find_quantile(values: Weights, weights: Weights, level: float) -> float:
    """Return the weighted `level` quantile, which is infinite from `level` 1 on."""
    return float(np.quantile(values, level, weights=weights, method="inverted_cdf")) if level < 1 else np.inf


def _discount_leaks(values: Weights, weights: Weights, attacker_share: float) -> Weights:
    """Return `weights`, lowered for the leaks' `values` if they are many. No quantile rises by this.

    Attackers can report just under LEAK_STATISTIC, so `attacker_share` of the weight is not background.
    """
    is_leak = values > LEAK_STATISTIC
    background_weight = weights[~is_leak].sum() - attacker_share * weights.sum()
    allowed_weight = MAX_LEAK_SHARE / (1 - MAX_LEAK_SHARE) * background_weight
    factor = np.clip(allowed_weight / max(weights[is_leak].sum(), 1e-9), MIN_LEAK_WEIGHT, 1)
    return np.where(is_leak, factor * weights, weights)


def combine_statistics(
    config: RuleConfig,
    plan: CohortPlan,
    sensor_cells: Indexes,
    voters: Voters,
    statistics: Mapping[int, NDArray[np.float16]],
) -> Median | None:
    """`statistics` has the values of the `voters`, by district. Return None if too few are finite."""
    if sum(np.count_nonzero(np.isfinite(part)) for part in statistics.values()) < MIN_STATISTIC_COUNT:
        return None
    values = np.concatenate([statistics[district] for district in sorted(statistics)], dtype=np.float64)
    sensors = np.concatenate([voters[district] for district in sorted(statistics)])
    order = np.argsort(values, kind="stable")
    order = order[np.isfinite(values[order])]
    values, cell_indexes, all_cells = values[order], sensor_cells[sensors[order]], plan.get_cells()
    cells, cell_sizes = all_cells[cell_indexes], count_cell_sensors(sensor_cells, len(all_cells))
    weights = RING_SIZE / (cells["rate"].astype(np.float64) * cells["vote_limit"])

    # An attacker can choose in which rounds of its invitation it votes.
    attacker_count = config.max_attacker_share * int(cell_sizes.sum())
    attacker_weight = attacker_count * float((cells["length"] / cells["vote_limit"]).max())
    mean_share = min(1.0, attacker_weight / weights.sum())
    variance = mean_share * (1 - mean_share) * (weights @ (weights - 1).clip(0))
    share = mean_share + DEVIATION_COUNT * np.sqrt(variance) / weights.sum()
    risk = float(np.interp(share, RISKY_SHARES, (0, 1)))
    safe_value = _find_quantile(values, weights, share + MIN_HONEST_SHARE)

    # For the limits, a district weighs its size whatever its turnout, up to the largest that is not removed.
    present, districts = np.unique(cell_indexes // STRATUM_COUNT, return_inverse=True)
    sizes = cell_sizes.reshape(-1, STRATUM_COUNT).sum(axis=1)[present].astype(np.float64)
    removed_count = min(LYING_DISTRICT_COUNT, (len(present) - 1) // 2)
    cap = np.sort(sizes)[-1 - removed_count]
    masses = np.minimum(sizes, cap)
    capped = weights * (masses / np.bincount(districts, weights))[districts]
    # The upper limit assumes that attackers vote as often as other sensors. The lower one assumes nothing.
    upper_share, lower_share = (
        max(weight, removed_count * cap) / (masses.sum() - removed_count * cap)
        for weight in (
            _bound_attacker_weight(sizes, masses, attacker_count),
            _bound_attacker_weight(weights, capped, attacker_weight),
        )
    )
    upper_level = _compute_limit_level(upper_share, LOWEST_FORGED_LEVEL)
    lower_level = _compute_limit_level(lower_share, 1 - HIGHEST_FORGED_LEVEL)

    def find_estimate(median_weights: Weights, limit_weights: Weights) -> _Estimate:
        upper = _find_upper_limit(values, limit_weights, districts, removed_count, upper_level)
        lower = -_find_upper_limit(
            -values[::-1], limit_weights[::-1], districts[::-1], removed_count, lower_level
        )
        return _Estimate(_find_quantile(values, median_weights, 0.5), lower, upper)

    # The discount adds weight to liars with low values. So it stops at a quantile above the tampered
    # sensors', and at the lower limit, which two gateways cannot lower.
    plain = find_estimate(weights, capped)
    discounted = find_estimate(
        _discount_leaks(values, weights, share), _discount_leaks(values, capped, share)
    )
    discount_floor = _find_quantile(values, weights, min(mean_share + MIN_HONEST_SHARE, MAX_FLOOR_LEVEL))
    value = max(min(discounted.median, discounted.upper), discounted.lower, discount_floor)
    value = min(value, max(plain.median, plain.lower), plain.upper)
    return Median(value, risk, max(value, safe_value))


def move_threshold_offset(offset: float, median: Median, majority_risk: float, trusted_count: int) -> float:
    """Return the offset after a round. `majority_risk` is that of the round's votes.

    An offset that stays at 0 is the whole loss, so a risky median does not prevent a safe decrease.
    """
    return min(
        update_threshold_offset(offset, median.value, max(median.risk, majority_risk), trusted_count),
        update_threshold_offset(offset, median.safe_value, majority_risk, trusted_count),
    )
