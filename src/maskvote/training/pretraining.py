"""Version 0: a mask trained on variations of the shared trusted clips. It costs no radio time."""

from typing import Any

import msgspec
import numpy as np

from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.mask import clip_shares, round_to_levels
from maskvote.model.network import Floats, compute_mask_gradient
from maskvote.model.public_random import BATCH_STREAM, INITIAL_MASK_STREAM, derive_key, generate_words
from maskvote.model.settings import DEFAULT_ROUND_COUNT, Rule, TrainingSettings, create_settings
from maskvote.model.specification import compute_scoring_hash
from maskvote.model.views import flatten_views, select_views
from maskvote.training.augmentation import shift_frequencies, vary_recordings
from maskvote.training.distillation import distill_mask, draw_teacher_batches
from maskvote.training.preconditioning import orthogonalize_layers

INITIAL_SPREAD = 0.7
LEARNING_RATE, MOMENTUM, WEIGHT_DECAY = 0.03, 0.8, 0.45
WARMUP_STEP_COUNT = 50  # full steps from the start can turn every hidden unit off for good
BATCH_SIZE = 64
MAX_SHIFT = 5  # in fine bands


def pretrain_mask(settings: TrainingSettings, trusted: LabelledClips) -> Floats:
    """Return unrounded kept shares float32[W] trained on class-balanced batches of `trusted`."""
    words = generate_words(derive_key(settings.seed, INITIAL_MASK_STREAM), np.arange(settings.weight_count))
    positions = (0.5 + INITIAL_SPREAD * (words / 2.0**64 - 0.5)).astype(np.float32)
    momentum, scaling, step_count = (
        np.zeros_like(positions),
        settings.scaling,
        settings.pretraining_step_count,
    )
    rng = np.random.default_rng(derive_key(settings.seed, BATCH_STREAM))
    classes = [np.flatnonzero(trusted.labels == label) for label in np.unique(trusted.labels)]
    no_leak_features = flatten_views(trusted.features[~trusted.labels])
    phases = range(2 * MAX_SHIFT + 1)
    noises = [shift_frequencies(scaling, no_leak_features, phase, MAX_SHIFT) for phase in phases]
    for step in range(step_count if classes else 0):
        batch = trusted.select_rows(np.concatenate([rng.choice(rows, BATCH_SIZE // 2) for rows in classes]))
        features = vary_recordings(
            scaling, select_views(batch.features, step), noises[step % len(noises)], rng
        )
        features = shift_frequencies(scaling, features, step, MAX_SHIFT)
        clip_weights = np.ones(len(batch), np.float32)
        momentum *= MOMENTUM
        momentum -= compute_mask_gradient(settings, positions, features, batch.labels, clip_weights)
        rate = LEARNING_RATE * min(1, (step + 1) / WARMUP_STEP_COUNT) * (1 - step / step_count)
        positions *= 1 - rate * WEIGHT_DECAY
        positions = clip_shares(settings, positions + rate * orthogonalize_layers(settings, momentum))
    return positions


def compute_initial_levels(settings: TrainingSettings, trusted: LabelledClips) -> bytes:
    """Return version 0 as uint8[W]. The layers without votes already have a release's values."""
    shared = trusted.select_rows(list_training_rows(trusted))
    shares = pretrain_mask(settings, shared)
    fixed_layers = sorted(set(range(len(settings.layer_shapes))) - set(settings.voted_layer_indexes))
    if fixed_layers:
        rng = np.random.default_rng(derive_key(settings.seed, BATCH_STREAM, 0))
        shares = distill_mask(
            settings, shares, draw_teacher_batches(settings, shares, shared, rng), fixed_layers
        )
    return round_to_levels(settings, shares)


def create_pretrained_settings(
    trusted: LabelledClips,
    seed: int,
    round_count: int = DEFAULT_ROUND_COUNT,
    rule: Rule = "robust",
    **options: Any,
) -> TrainingSettings:
    """Return the settings of a new cluster: those of create_settings, with version 0."""
    settings = create_settings(trusted, seed, round_count, rule, **options)
    return msgspec.structs.replace(
        settings,
        initial_levels=compute_initial_levels(settings, trusted),
        scoring_hash=compute_scoring_hash(settings.scaling.feature_version),
    )
