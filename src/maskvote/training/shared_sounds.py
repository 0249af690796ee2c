"""The sounds that a sensor adds to its own clips in a review round.

A sound has the layout of a view's features. In place of each level it has the excess over the clip's
background, and its temporal statistics are relative to the offsets.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.network import Floats
from maskvote.model.scaling import FeatureScaling, center_features, get_patch_layout
from maskvote.model.settings import MAX_ENROLLMENT_CLIPS_PER_CLASS
from maskvote.model.views import STEADY_VIEW, as_views, flatten_views

SOUNDS_PER_CLASS = 4
SOUND_GROUP_COUNT = MAX_ENROLLMENT_CLIPS_PER_CLASS // SOUNDS_PER_CLASS
BASELINE_ITERATION_COUNT, PEAK_WEIGHT, MIN_RESIDUAL = 6, 0.15, 0.2
# Byte b of a feature stands for (b - zero) * step.
_IS_LEVEL = np.arange(FEATURE_COUNT) < FINE_BAND_COUNT
_ZEROS = np.where(_IS_LEVEL, 0, 96).astype(np.float32)
_STEPS = np.where(_IS_LEVEL, 1 / 24, 1 / 48).astype(np.float32)


def center_views(scaling: FeatureScaling, features: Floats) -> Floats:
    """Return float32[n, view count, FEATURE_COUNT]: less the offsets, with missing bands filled."""
    views = as_views(features)
    return np.ascontiguousarray(center_features(scaling, flatten_views(views)).T).reshape(views.shape)


def extract_sounds(centered: Floats, reference: Floats) -> Floats:
    """Return the sounds of the `centered` clips above the levels `reference` [..., band count].

    A reweighted line through each view's quiet bands removes its gain and slope.
    """
    sounds, band_count = centered.copy(), reference.shape[-1]
    levels = centered[..., :band_count] - reference
    positions, weights = np.linspace(-1, 1, band_count, dtype=np.float32), np.ones_like(levels)
    for _ in range(BASELINE_ITERATION_COUNT):
        weights /= weights.sum(axis=-1, keepdims=True)
        distances = positions - np.vecdot(weights, positions)[..., None]
        slopes = np.vecdot(weights * distances, levels) / np.vecdot(weights * distances, distances)
        residuals = levels - np.vecdot(weights, levels)[..., None] - slopes[..., None] * distances
        weights = np.where(residuals > 0, np.float32(PEAK_WEIGHT), np.float32(1))
        weights /= np.maximum(np.abs(residuals), MIN_RESIDUAL)
    sounds[..., :band_count] = np.maximum(residuals, 0)
    return sounds


def _list_used_features(band_count: int) -> NDArray[np.intp]:
    return np.unique(get_patch_layout(band_count)[0])


def select_shared_sounds(
    scaling: FeatureScaling, enrollment_clips: LabelledClips, sensor_index: int
) -> bytes:
    """Return uint8[2, SOUNDS_PER_CLASS, view count, used features]: one sensor's sounds, by label.

    The result is empty if `enrollment_clips` lack a class.
    """
    no_leaks, leaks = (np.flatnonzero(enrollment_clips.labels == label) for label in (False, True))
    if not (len(no_leaks) and len(leaks)):
        return b""
    positions = sensor_index % SOUND_GROUP_COUNT * SOUNDS_PER_CLASS + np.arange(SOUNDS_PER_CLASS)
    rows = np.append(no_leaks[positions % len(no_leaks)], leaks[positions % len(leaks)])
    centered = center_views(scaling, enrollment_clips.features)
    reference = np.median(centered[no_leaks, STEADY_VIEW, : scaling.band_count], axis=0)
    codes = np.rint(extract_sounds(centered[rows], reference) / _STEPS + _ZEROS)
    return bytes(codes[..., _list_used_features(scaling.band_count)].clip(0, 255).astype(np.uint8).tobytes())


@lru_cache(maxsize=SOUND_GROUP_COUNT)
def decode_shared_sounds(band_count: int, data: bytes) -> Floats:
    """Return float32[2, SOUNDS_PER_CLASS, view count, FEATURE_COUNT]."""
    used = _list_used_features(band_count)
    codes = np.frombuffer(data, np.uint8).reshape(2, SOUNDS_PER_CLASS, -1, len(used))
    sounds = np.zeros((*codes.shape[:-1], FEATURE_COUNT), np.float32)
    sounds[..., used] = (codes - _ZEROS[used]) * _STEPS[used]
    return sounds
