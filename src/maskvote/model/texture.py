"""A clip's textures: what a sound must add to hide a leak, be it fine structure or enough power to mask it.

They are computed on the bands of the steady view, less the offsets. In order:

    one per SLOPE_WIDTHS   RMS of the slopes: the mean level of that many bands above an edge, less that below
    1                      RMS of the roughness, where it is positive
    1                      the amplitude: exp(mean level / 2)

The limiters leave slopes beside a siren or hum. Each squared slope is therefore divided by 1 + r**2, where r
is the mean, over the same bands, of the level that they removed from the full view.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.features import COARSE_BAND_COUNT, FEATURE_COUNT
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, FeatureScaling, center_features
from maskvote.model.views import FULL_VIEW, STEADY_VIEW, as_views

Floats = NDArray[np.float32]

SLOPE_WIDTHS = (1, 3)
TEXTURE_COUNT = len(SLOPE_WIDTHS) + 2
MAX_REMOVED_LEVEL = 2.0  # bounds what an attacker gains by adding transients to a trigger; 1 is 4.3 dB
ROUGHNESS_START = FEATURE_COUNT - COARSE_BAND_COUNT


@lru_cache(maxsize=16)
def build_slope_matrices(band_count: int, width: int) -> tuple[Floats, Floats]:
    """Return two maps float32[band_count, band_count - 1]: to each edge's slope, and to its bands' mean.

    The lowest and the highest band repeat beyond the ends.
    """
    indexes = (np.arange(1, band_count) + np.arange(-width, width)[:, None]).clip(0, band_count - 1)
    below, above = np.eye(band_count, dtype=np.float32)[indexes].reshape(2, width, -1, band_count).mean(1)
    return (above - below).T.copy(), ((above + below) / 2).T.copy()


def compute_textures(scaling: FeatureScaling, features: Floats) -> Floats:
    """Map float32[n, view count, FEATURE_COUNT] to [n, TEXTURE_COUNT]."""
    views, count = as_views(features), scaling.band_count
    steady = center_features(scaling, views[:, STEADY_VIEW]).T
    removed = (views[:, FULL_VIEW, :count] - views[:, STEADY_VIEW, :count]).clip(0, MAX_REMOVED_LEVEL)
    squares = [
        np.square(steady[:, :count] @ to_slopes) / (1 + np.square(removed @ to_means))
        for to_slopes, to_means in (build_slope_matrices(count, width) for width in SLOPE_WIDTHS)
    ]
    roughness = steady[:, ROUGHNESS_START : ROUGHNESS_START + count // BANDS_PER_COARSE_BAND]
    squares += [np.square(np.maximum(roughness, 0)), np.exp(steady[:, :count].mean(1, keepdims=True))]
    return np.asarray(np.sqrt([values.mean(1) for values in squares]).T, np.float32)
