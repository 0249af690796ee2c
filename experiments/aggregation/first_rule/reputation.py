"""Calibrates the reputation: how much more a sensor's recent votes helped the trusted clips than others
did."""

import numpy as np

from experiments.aggregation.first_rule.history import (
    REPUTATION_PROBE,
    SCORE_UNIT,
    History,
    accumulate_scores,
    quantize_scores,
)
from experiments.aggregation.first_rule.probe_fitting import compute_weighted_median
from maskvote.model.network import Floats

# Scores grow with this power of the trusted vote's RMS, so weights move fastest while the model is damaged.
DAMAGE_EXPONENT = 1.5
# The reference is the mean score, clipped at this many standard deviations. A median would lie among the
# attackers when they cast a third of the votes.
MEAN_CLIP_SCORE = 4.0
# Sensors that copy the trusted vote raise the mean. Every score is raised, by at most MAX_LIFT per round,
# until the median reputation is back at MIN_MEDIAN_REPUTATION.
MIN_MEDIAN_REPUTATION, MAX_LIFT = -1.0, 1.0


def calibrate_reputation(
    history: History, scores: Floats, shares: Floats, trusted_vote: Floats
) -> tuple[float, float]:
    """Return (offset, factor) such that (scores[:, REPUTATION_PROBE] - offset) * factor is the reputation
    step.

    `scores` float32[n, P] are in standard deviations from the median, and `shares` [n] sum to 1.
    """
    factor = float(np.mean(np.square(trusted_vote)) + 1e-9) ** (DAMAGE_EXPONENT / 2)
    offset = float(shares @ np.clip(scores[:, REPUTATION_PROBE], -MEAN_CLIP_SCORE, MEAN_CLIP_SCORE))
    steps = quantize_scores((scores - np.float32(offset)) * np.float32(factor))
    reputations = SCORE_UNIT * accumulate_scores(history, steps)[:, [REPUTATION_PROBE]]
    shortfall = MIN_MEDIAN_REPUTATION - float(compute_weighted_median(reputations, shares)[0])
    return offset - float(np.clip(shortfall, 0, MAX_LIFT)) / factor, factor
