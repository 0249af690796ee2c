"""Test vectors for each stage of a vote, from a sensor's features to its payload (export.md)."""

from typing import Any

import numpy as np

from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.mask import LEVEL_COUNT, Publication, get_kept_shares
from maskvote.model.model_file import Model
from maskvote.model.network import apply_mask, compute_cross_entropy_gradient, run_highest_view
from maskvote.model.public_random import generate_words
from maskvote.model.settings import TrainingSettings, select_substitute_clips
from maskvote.model.views import VIEW_COUNTS
from maskvote.training import local_training
from maskvote.training.augmentation import shift_views
from maskvote.training.vote import encode_vote
from maskvote.training.whitening import get_whiteners

_MIN_CLIP_COUNT = 6


def _create_clips(settings: TrainingSettings, first_row: int, labels: list[bool]) -> LabelledClips:
    """Each view is one of the model's calibration features."""
    rows = np.frombuffer(settings.calibration_features, "<f2").reshape(-1, FEATURE_COUNT).astype(np.float32)
    indexes = (
        first_row + 5 * np.arange(len(labels))[:, None] + range(VIEW_COUNTS[settings.scaling.feature_version])
    )
    return LabelledClips(rows.take(indexes, axis=0, mode="wrap"), np.array(labels))


def _describe_vote(
    settings: TrainingSettings,
    version: Publication,
    sensor_index: int,
    clips: LabelledClips,
    shared: LabelledClips,
) -> dict[str, Any]:
    """`views`, `logits` and `gradient` are those of the sensor's own clips, before any substitute clip."""
    network = apply_mask(settings, get_kept_shares(settings, version.levels))
    views = shift_views(settings.scaling, clips.features, version.step, local_training.MAX_SHIFT)
    gradient, _ = compute_cross_entropy_gradient(
        network, views, clips.labels, np.ones(len(clips), np.float32)
    )
    substitutes = select_substitute_clips(shared, sensor_index)
    expected = local_training.compute_expected_vote(settings, version, clips, substitutes)
    return {
        "step": version.step,
        "round_number": version.step + 1,
        "sensor_index": sensor_index,
        "features": clips.features,
        "is_leak": clips.labels.tolist(),
        "views": views,
        "logits": run_highest_view(network, views).logits,
        "gradient": local_training.select_voted_weights(settings, gradient),
        "expected_vote": expected,
        "payload": encode_vote(settings, version.step + 1, sensor_index, expected),
    }


def build_training_vectors(model: Model) -> dict[str, Any]:
    settings, levels = model.settings, model.publication.levels
    if settings.initial_levels:  # a version between releases, with every level in use
        moves = (generate_words(4, range(len(levels))) % np.uint64(3)).astype(np.int64) - 1
        levels = bytes(
            (np.frombuffer(settings.initial_levels, np.uint8) + moves).clip(0, LEVEL_COUNT - 1).tolist()
        )
    count = max(_MIN_CLIP_COUNT, settings.min_vote_clip_count)
    shared = _create_clips(settings, 1, [True, True, False, False])
    cases = (
        (0, 0, [index < count // 2 for index in range(count)]),
        (7, 1, [False] * count),
        (38, 199_998, [True] * count),
    )
    return {
        "levels": levels,
        "shared_clips": encode_clips(shared),
        "whitening": [
            {"layer": whitener.layer_index, "left": whitener.left, "right": whitener.right}
            for whitener in get_whiteners(settings, levels)
        ],
        "cases": [
            _describe_vote(
                settings, Publication(levels, step, 0.0), index, _create_clips(settings, step, labels), shared
            )
            for step, index, labels in cases
        ],
    }
