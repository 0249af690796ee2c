"""A release's distillation with its code length as a penalty. It lost to a bias (journal/release-size.md).

    python -m experiments.learning.variants rate_penalty accuracy --families builtin --seeds 1

The variables are keep probabilities. Projected Adam minimizes the logits' error, plus the variance that
rounding would add, plus a price per nat of the code. The price is adjusted toward a target size.
"""

import numpy as np
from scipy.special import entr

from maskvote.model import network
from maskvote.model.mask import LEVEL_COUNT
from maskvote.training.distillation import ROUNDING_INTERVAL, _freeze_nearest_shares

TARGET_SIZE_BYTES = 850  # of the unrounded probabilities; the rounded mask takes about 625
LEARNING_RATE, RATE_DECAY, WARMUP_STEP_COUNT = 0.03, 0.8, 50
UNROUNDED_STEP_SHARE, VARIANCE_WEIGHT, MIN_PROBABILITY = 0.3, 0.3, 0.003
TEACHER_CLIP_COUNT, CURVATURE_GROUP_COUNT = 160, 8
INITIAL_PRICE, PRICE_GAIN, PRICE_LIMITS = 5e-5, 0.06, (1e-6, 1e-3)


def compute_share_gradient(masked, features, compute_errors):
    forward = network.run_forward(masked, features)
    errors = network.run_backward(masked, forward, compute_errors(forward.logits))
    gradients = network.compute_weight_gradients(forward, errors)
    return np.concatenate(gradients, axis=None) * network.generate_weights(masked.settings)


def estimate_curvature(masked, features, rng):
    """Return an unbiased estimate [W] of the mean squared derivative of a logit by each share."""
    gradients = [
        compute_share_gradient(masked, group, lambda logits: rng.choice([-1, 1], len(logits)))
        for group in np.split(features[:TEACHER_CLIP_COUNT], CURVATURE_GROUP_COUNT)
    ]
    return np.square(gradients).sum(0) / TEACHER_CLIP_COUNT


def distill_with_rate_penalty(settings, teacher, batches, step_count, layers, _bias, _learning_rate):
    """Replaces distill_mask for a binary release."""
    rng, price = np.random.default_rng(0), INITIAL_PRICE
    keys = LEVEL_COUNT * np.repeat(layers, settings.layer_sizes) + list(settings.initial_levels)
    _, contexts, counts = np.unique(keys, return_inverse=True, return_counts=True)
    shares, is_free = teacher.clip(0.01, 0.99), np.ones_like(teacher)
    momentum, mean_square, curvature, costs = np.zeros((4, len(teacher)))
    for step, batch in zip(range(step_count), batches, strict=False):
        step_share = step / step_count
        progress = np.interp(step_share, (UNROUNDED_STEP_SHARE, 1), (0, 1))
        if step % ROUNDING_INTERVAL == 0:
            estimate = estimate_curvature(network.apply_mask(settings, shares), batch.features, rng)
            curvature += max(0.1, ROUNDING_INTERVAL / (step + ROUNDING_INTERVAL)) * (estimate - curvature)
            priors = (np.bincount(contexts, shares) / counts).clip(MIN_PROBABILITY, 1 - MIN_PROBABILITY)
            costs = np.log((1 - priors) / priors)[contexts]
            if step_share > UNROUNDED_STEP_SHARE / 2:
                size_bytes = counts @ (entr(priors) + entr(1 - priors)) / np.log(256)
                price = np.clip(price * (size_bytes / TARGET_SIZE_BYTES) ** PRICE_GAIN, *PRICE_LIMITS)
            _freeze_nearest_shares(settings, np.rint(shares) - shares, is_free, layers, progress)
            shares = np.where(is_free, shares, np.rint(shares))
        masked = network.apply_mask(settings, shares)
        gradient = compute_share_gradient(masked, batch.features, batch.compute_errors) / TEACHER_CLIP_COUNT
        momentum += 0.1 * (gradient - momentum)
        mean_square += max(0.01, 1 / (step + 1)) * (gradient**2 - mean_square)
        variance_weight = VARIANCE_WEIGHT * min(1, step_share / UNROUNDED_STEP_SHARE)
        slopes = momentum + variance_weight * curvature * (0.5 - shares) + price * costs
        rate = LEARNING_RATE * min(1, (step + 1) / WARMUP_STEP_COUNT) * (1 - RATE_DECAY * progress)
        shares = (shares - rate * is_free * slopes / (np.sqrt(mean_square) + price)).clip(0, 1)
    return np.rint(shares).astype(np.float32)
