"""Local and server-side optimizers of the baselines, on maskvote's network and loss."""

import numpy as np

from benchmarks.radio_baselines.random_coding import compute_logits
from maskvote.model.mask import TOP_LEVEL, ZERO_LEVELS
from maskvote.model.network import compute_mask_gradient, compute_probabilities

PROBABILITY_MARGIN = 0.01
LOWEST_SHARE = -ZERO_LEVELS[3] / (TOP_LEVEL - ZERO_LEVELS[3])


def convert_to_shares(probabilities):
    """FedPM's bit selects the lowest or the highest of the 3-bit mask's levels, so both have the same
    range."""
    return LOWEST_SHARE + (1 - LOWEST_SHARE) * np.asarray(probabilities, np.float32)


def convert_to_probabilities(shares):
    return clip_probabilities((shares - LOWEST_SHARE) / (1 - LOWEST_SHARE))


def clip_probabilities(values):
    return np.clip(values, PROBABILITY_MARGIN, 1 - PROBABILITY_MARGIN).astype(np.float32)


class Optimizer:
    """SGD with momentum, or Adam. A step's size does not depend on `momentum` for a constant input."""

    def __init__(self, kind, momentum):
        self._kind, self._momentum = kind, momentum
        self._mean = self._square = self._step = 0

    def compute_direction(self, values):
        self._step += 1
        self._mean = self._momentum * self._mean + (1 - self._momentum) * values
        mean = self._mean / (1 - self._momentum**self._step)
        if self._kind == "sgd":
            return mean
        self._square = 0.95 * self._square + 0.05 * values**2
        deviation = np.sqrt(self._square / (1 - 0.95**self._step))
        return mean / (deviation + 0.1 * deviation.mean() + 1e-12)


def _compute_gradient(settings, mask, clips):
    weights = np.full(len(clips), 1 / len(clips), np.float32)
    return compute_mask_gradient(settings, mask, clips.features, clips.labels, weights)


def train_weights(settings, recipe, start, clips):
    """Return the local change float32[W] of an unbounded real mask, which is a dense network."""
    mask, optimizer = start, Optimizer(recipe.local_optimizer, 0.5)
    for _ in range(recipe.local_step_count):
        mask = mask - recipe.local_rate * optimizer.compute_direction(
            _compute_gradient(settings, mask, clips)
        )
    return mask - start


def train_probabilities(settings, recipe, start, clips, rng):
    """Return FedPM's local keep probabilities float32[W]: straight-through descent on their logits."""
    probabilities, logits, optimizer = start, compute_logits(start), Optimizer(recipe.local_optimizer, 0.5)
    for _ in range(recipe.local_step_count):
        mask = rng.random(len(start)) < probabilities if recipe.samples_masks else probabilities
        gradient = (
            _compute_gradient(settings, convert_to_shares(mask), clips)
            * 4
            * probabilities
            * (1 - probabilities)
        )
        logits = logits - 4 * recipe.local_rate * optimizer.compute_direction(gradient)
        probabilities = compute_probabilities(logits)
    return clip_probabilities(probabilities)
