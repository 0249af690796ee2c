"""The filter of both tiers: score rows on the probes, turn scores into trust, and count the weighted votes.

Three tests each limit the trust (journal/trust-rule.md):

    reputation     Weight falls exponentially while a row helps the trusted clips less than other rows do, as
    in
               Hedge (Freund and Schapire, 1997). This works against a majority, and spares a group that
               the trusted clips cover: the worse the model is for it, the more its honest votes help.
    drift      A row that keeps pushing where earlier rounds pushed, outside the span of honest votes, loses a
               bounded share. This finds weak attacks that avoid the trusted clips.
    outlier    A large deviation on any other probe removes the row at once, as does a vote with more energy
               than sampling can give.

A strict filter also prefers rows with positive reputation. They are the few honest sensors that still have
what the model lacks, and would otherwise weigh no more than the neutral majority (journal/thin-coverage.md).
"""

import numpy as np
from numpy.typing import NDArray

from experiments.aggregation.first_rule.history import (
    DRIFT_PROBE,
    FIXED_PROBE_COUNT,
    REPUTATION_PROBE,
    SCORE_UNIT,
    History,
    accumulate_scores,
)
from maskvote.model.network import Floats

# Strictness rises from 0 to 1 as the share of the fleet in reporting districts falls over this range, because
# attackers then hold more of the weight. A strict filter would silence an honest group that the trusted clips
# do not cover, which needs about half of its weight to pull the model back.
COVERAGE_RANGE = (0.65, 0.85)
# At a strictness of 0 and of 1: the exponent per standard deviation of negative reputation, and the least
# trust that the drift test leaves.
REPUTATION_RATES, DRIFT_FLOORS = (0.15, 0.3), (0.5, 0.2)
# A strict filter also prefers rows with positive reputation, at the same rate and up to this much reputation.
MAX_PREFERRED_REPUTATION = 4.0
# For limit_largest_districts, which acts fully from the upper end of LIMITED_COVERAGE_RANGE.
LYING_GATEWAY_COUNT, MIN_LIMITED_DISTRICT_COUNT, MIN_SIZE_FACTOR = 2, 6, 0.25
LIMITED_COVERAGE_RANGE = (0.5, 0.57)
# Trust falls from full to its minimum over each range, in standard deviations of the fleet.
DRIFT_RANGE = (1.2, 1.9)
AVERAGE_OUTLIER_RANGE, SINGLE_OUTLIER_RANGE = (7.0, 10.0), (9.0, 12.5)


def _ramp_down(scores: Floats, limits: tuple[float, float], floor: float = 0.0) -> Floats:
    """Map `scores`, in SCORE_UNIT, to 1 below `limits` and to `floor` above them."""
    start, end = limits
    return np.asarray(np.clip((end - SCORE_UNIT * scores) / (end - start), floor, 1), np.float32)


def compute_strictness(coverage: float) -> float:
    return float(np.interp(coverage, COVERAGE_RANGE, (1, 0)))


def limit_largest_districts(sizes: NDArray[np.number], strictness: float, coverage: float) -> Floats:
    """Return the factors float32[D] that, at full `strictness`, cut the largest `sizes` [D] to the next one.

    With many districts silent, two lying gateways could otherwise cast half of the votes. At a still lower
    `coverage`, tampered sensors are the greater risk, and the large districts must outweigh them.
    """
    strength = strictness * float(np.interp(coverage, LIMITED_COVERAGE_RANGE, (0, 1)))
    if not strength or len(sizes) < MIN_LIMITED_DISTRICT_COUNT:
        return np.ones(len(sizes), np.float32)
    limit = np.sort(sizes)[-LYING_GATEWAY_COUNT - 1]
    factors = np.clip(limit / np.maximum(sizes, 1e-9), MIN_SIZE_FACTOR, 1)
    return np.asarray(1 - strength * (1 - factors), np.float32)


def compute_trust(
    history: History, scores: NDArray[np.int8], strictness: float, tests_drift: bool = True
) -> Floats:
    """Return each row's trust in [0, 1]: float32[n].

    The input is the quantized `scores` that a gateway reports, so the cloud derives the same weights itself
    and a gateway has no weight to claim.
    """
    rate, floor = (float(np.interp(strictness, (0, 1), ends)) for ends in (REPUTATION_RATES, DRIFT_FLOORS))
    accumulated = np.ascontiguousarray(accumulate_scores(history, scores).T)
    current = np.abs(scores.T[DRIFT_PROBE:], dtype=np.float32, order="C")
    trust = np.exp(rate * SCORE_UNIT * np.minimum(accumulated[REPUTATION_PROBE], 0))
    if tests_drift:
        trust = np.minimum(trust, _ramp_down(accumulated[DRIFT_PROBE], DRIFT_RANGE, floor))
    trust *= np.minimum(
        _ramp_down(np.abs(accumulated[FIXED_PROBE_COUNT:]).max(axis=0), AVERAGE_OUTLIER_RANGE),
        _ramp_down(current.max(axis=0), SINGLE_OUTLIER_RANGE),
    )
    return np.asarray(trust, np.float32)


def compute_preference(reputations: Floats, strictness: float) -> Floats:
    """Return the weight factors float32[n] of `reputations` [n], in standard deviations: 1 at
    MAX_PREFERRED_REPUTATION and above, and constant below 0, where compute_trust takes over."""
    shortfalls = MAX_PREFERRED_REPUTATION - np.clip(reputations, 0, MAX_PREFERRED_REPUTATION)
    return np.asarray(np.exp(-strictness * REPUTATION_RATES[1] * shortfalls), np.float32)


def prefer_reputable_rows(
    weights: Floats, history: History, scores: NDArray[np.int8], strictness: float
) -> Floats:
    """Return `weights` float32[n] times compute_preference of each row's reputation.

    Unlike a low trust, a low preference is no evidence against a row, so no history records it.
    """
    if not strictness:
        return weights
    return weights * compute_preference(
        SCORE_UNIT * accumulate_scores(history, scores)[:, REPUTATION_PROBE], strictness
    )
