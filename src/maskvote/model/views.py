"""The views of a clip: one mask scores each, and the highest score counts.

Features are float32[n, view count, FEATURE_COUNT]. Each function also accepts [n, FEATURE_COUNT] as one view.
"""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]

FULL_VIEW, STEADY_VIEW = 0, -1  # indexes; they coincide in feature specification 1
VIEW_COUNTS = {1: 1, 2: 2}  # by version of the feature specification
FEATURE_VERSION = 2  # of new models


def as_views(features: Floats) -> Floats:
    """Return float32[n, view count, FEATURE_COUNT]."""
    return features[:, None] if features.ndim == 2 else features


def get_feature_version(features: Floats) -> int:
    """Return the latest version of the feature specification that has the view count of `features`."""
    return max(version for version, count in VIEW_COUNTS.items() if count == as_views(features).shape[1])


def flatten_views(features: Floats) -> Floats:
    """Return float32[n * view count, FEATURE_COUNT]; the views of a clip are adjacent."""
    return features.reshape(-1, features.shape[-1])


def select_views(features: Floats, step: int) -> Floats:
    """Return float32[n, FEATURE_COUNT]: view (popcount(i) + step) % view count of clip i.

    The parity of the bit count is aperiodic, so it does not correlate with labels that alternate.
    """
    views, rows = as_views(features), np.arange(len(features))
    return np.asarray(views[rows, (np.bitwise_count(rows) + step % views.shape[1]) % views.shape[1]])


def combine_view_scores(scores: Floats) -> Floats:
    """Map logits float32[n, view count] to float32[n]. A sound must lower every view to hide a leak."""
    return np.asarray(scores.max(axis=1))
