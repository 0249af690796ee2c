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
# The learning rate times the step count. At a higher rate, the gradients' noise flips bits that cost bytes
# and gain nothing.
LEARNING_RATE_SUM = 9.0


def get_learning_rate(settings: TrainingSettings) -> float:
    if settings.mask_bits_per_weight != 1:
        return LEARNING_RATE
    return min(LEARNING_RATE, LEARNING_RATE_SUM / max(1, settings.distillation_step_count))


def compute_size_bias(settings: TrainingSettings) -> Floats:
    """Return the bias float32[W] for distill_mask. It is 0 for a mask that is not binary."""
    bias = np.zeros(settings.weight_count, np.float32)
    if settings.initial_levels and settings.mask_bits_per_weight == 1:
        # A level near one half predicts its bit poorly, so either value costs about the same.
        bias += INITIAL_BIAS * (2 * get_kept_shares(settings, settings.initial_levels) - 1)
    return bias
