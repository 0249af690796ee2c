"""Version 0: a mask trained on variations of a few trusted clips. It costs no radio time."""

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.mask import clip_shares
from maskvote.model.network import compute_mask_gradient
from maskvote.model.public_random import BATCH_STREAM, INITIAL_MASK_STREAM, derive_key, generate_words
from maskvote.model.settings import TrainingSettings
from maskvote.training.augmentation import shift_frequencies, vary_recordings
from maskvote.training.preconditioning import orthogonalize_layers

INITIAL_SPREAD = 0.7
LEARNING_RATE, MOMENTUM, WEIGHT_DECAY = 0.03, 0.8, 0.45
WARMUP_STEP_COUNT = 50  # full steps from the start can turn every hidden unit off for good
BATCH_SIZE = 64
MAX_SHIFT = 5  # in fine bands


def pretrain_mask(settings: TrainingSettings, trusted: LabelledClips) -> NDArray[np.float32]:
    """Return unrounded kept shares float32[W] trained on class-balanced batches of `trusted`."""
    words = generate_words(derive_key(settings.seed, INITIAL_MASK_STREAM), np.arange(settings.weight_count))
    positions = (0.5 + INITIAL_SPREAD * (words / 2.0**64 - 0.5)).astype(np.float32)
    momentum, scaling = np.zeros_like(positions), settings.scaling
    rng = np.random.default_rng(derive_key(settings.seed, BATCH_STREAM))
    classes = [np.flatnonzero(trusted.labels == label) for label in np.unique(trusted.labels)]
    no_leak_features = trusted.features[~trusted.labels]
    phases = range(2 * MAX_SHIFT + 1)
    noises = [shift_frequencies(scaling, no_leak_features, phase, MAX_SHIFT) for phase in phases]
    for step in range(settings.pretraining_step_count if classes else 0):
        batch = trusted.select_rows(np.concatenate([rng.choice(rows, BATCH_SIZE // 2) for rows in classes]))
        features = vary_recordings(scaling, batch.features, noises[step % len(noises)], rng)
        features = shift_frequencies(scaling, features, step, MAX_SHIFT)
        clip_weights = np.ones(len(batch), np.float32)
        momentum *= MOMENTUM
        momentum -= compute_mask_gradient(settings, positions, features, batch.labels, clip_weights)
        rate = (
            LEARNING_RATE
            * min(1, (step + 1) / WARMUP_STEP_COUNT)
            * (1 - step / settings.pretraining_step_count)
        )
        positions *= 1 - rate * WEIGHT_DECAY
        positions = clip_shares(positions + rate * orthogonalize_layers(settings, momentum))
    return positions
