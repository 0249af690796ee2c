"""Shortens a release's code, by distilling it toward levels that sensors hold (journal/release-size.md).

The codec spends most of its bytes on bits that differ from its base (mask-codec.md). Each distillation step
has a bias toward that base, so a bit differs only if its gradient keeps outweighing the bias, and the free
bits make up for the others. No size is prescribed: a version that needs more changed bits gets them.
"""

import numpy as np

from maskvote.model.mask import get_kept_shares
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.training.distillation import LEARNING_RATE

INITIAL_BIAS = 0.22  # toward version 0, relative to a step with an RMS of 1
# A later release is coded against its predecessor for most sensors, and against version 0 for the others.
# The remaining bias toward version 0 keeps the second size from growing with each release.
LATER_INITIAL_BIAS, PREDECESSOR_BIAS = 0.15, 0.2
PREDECESSOR_START_SHARE = 0.3  # The layers that are rounded first have too few steps for the bias to act.
# The biases' factor is interpolated between these step counts. The second is that of a large fleet, which has
# less margin to its target accuracy.
STEP_COUNTS, BIAS_FACTORS = (2000, 3000), (1.0, 0.86)
# The learning rate times the step count. At a higher rate, the gradients' noise flips bits that cost bytes
# and gain nothing. Below MIN_LEARNING_RATE, the student removes less of a backdoor.
LEARNING_RATE_SUM, MIN_LEARNING_RATE = 9.0, 0.0045


def get_learning_rate(settings: TrainingSettings) -> float:
    if settings.mask_bits_per_weight != 1:
        return LEARNING_RATE
    rate = LEARNING_RATE_SUM / max(1, settings.distillation_step_count)
    return min(LEARNING_RATE, max(MIN_LEARNING_RATE, rate))


def compute_start_and_bias(
    settings: TrainingSettings, shares: Floats, predecessor_levels: bytes
) -> tuple[Floats, Floats]:
    """Return the first shares and the bias for distill_mask, float32[W] each.

    `predecessor_levels` are empty for a first release. A mask that is not binary has no bias.
    """
    if not settings.initial_levels or settings.mask_bits_per_weight != 1:
        return shares, np.zeros_like(shares)
    factor = np.float32(np.interp(settings.distillation_step_count, STEP_COUNTS, BIAS_FACTORS))
    # A level near one half predicts its bit poorly, so either value costs about the same.
    initial_directions = 2 * get_kept_shares(settings, settings.initial_levels) - 1
    if not predecessor_levels:
        return shares, factor * INITIAL_BIAS * initial_directions
    predecessor = get_kept_shares(settings, predecessor_levels)
    return (
        shares + PREDECESSOR_START_SHARE * (predecessor - shares),
        factor * (LATER_INITIAL_BIAS * initial_directions + PREDECESSOR_BIAS * (2 * predecessor - 1)),
    )
