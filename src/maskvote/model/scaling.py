"""From a feature vector to the network's input: whitened patches along the frequency axis.

The patch at position p is centered between fine bands 2p and 2p + 1 and holds, in this order:

    PATCH_BAND_COUNT          levels of fine bands 2p - 7 to 2p + 8 (clamped to the used bands), minus their
                              offsets and minus the clip's mean level
    TEMPORAL_STATISTIC_COUNT  temporal statistics of coarse band p // 2, minus their offsets
    1                         the clip's mean level: the mean of (level - offset) over the used bands
    POSITION_CODE_COUNT       cos(pi * j * p / (position_count - 1)) for j = 1, 2, ...

A clip with a lower sample rate than the trusted clips lacks some used bands. Its spectrum is continued in
parallel to the offsets, and its temporal statistics there equal the offsets (journal/export.md).
"""

import math
from functools import lru_cache

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.model.features import (
    COARSE_BAND_COUNT,
    DENSITY_FLOOR,
    FINE_BAND_COUNT,
    TEMPORAL_STATISTIC_COUNT,
)
from maskvote.model.views import flatten_views, get_feature_version

Floats = NDArray[np.float32]

PATCH_BAND_COUNT = 16
POSITION_CODE_COUNT = 4
PATCH_SIZE = PATCH_BAND_COUNT + TEMPORAL_STATISTIC_COUNT + 1 + POSITION_CODE_COUNT
INPUT_LIMIT = 6.0
_COSINE_COUNT = 13  # the higher cosine components of a level patch are mostly estimation noise
INPUT_COUNT = PATCH_SIZE - PATCH_BAND_COUNT + _COSINE_COUNT
BANDS_PER_COARSE_BAND = FINE_BAND_COUNT // COARSE_BAND_COUNT
COVERED_LEVEL = math.log(2 * DENSITY_FLOOR)  # a band above the Nyquist frequency has a lower level
ROLLOFF_BAND_COUNT = 3  # the top covered bands, which an anti-aliasing filter attenuates
EXTRAPOLATION_BAND_COUNT = 8
_TEMPORAL_GAIN = 0.6
_WHITENING_DAMPING = 0.5
_MIN_DEVIATION = 0.02


class FeatureScaling(msgspec.Struct, frozen=True):
    band_count: int  # fine bands in use, a multiple of 4; the others are above the Nyquist frequency
    offsets: bytes  # float32[FEATURE_COUNT]
    projection: bytes  # float32[PATCH_SIZE, INPUT_COUNT]
    feature_version: int = 1  # of the feature specification; data without this field has version 1

    @property
    def position_count(self) -> int:
        return self.band_count // 2


def compute_inverse_root(covariance: NDArray[np.floating], damping: float) -> Floats:
    """Return (covariance / its mean eigenvalue + damping * I) ** -1/2."""
    values, vectors = np.linalg.eigh(covariance.astype(np.float64))
    scales = (np.maximum(values, 0) / (abs(values.mean()) + 1e-30) + damping) ** -0.5
    return np.asarray((vectors * scales) @ vectors.T, np.float32)


@lru_cache(maxsize=8)
def get_patch_layout(band_count: int) -> tuple[NDArray[np.intp], Floats]:
    """Return (feature indexes [positions, 19], position codes float32[positions, POSITION_CODE_COUNT])."""
    positions = np.arange(band_count // 2)[:, None]
    levels = np.clip(
        2 * positions + 1 + np.arange(PATCH_BAND_COUNT) - PATCH_BAND_COUNT // 2, 0, band_count - 1
    )
    temporal = FINE_BAND_COUNT + positions // 2 + COARSE_BAND_COUNT * np.arange(TEMPORAL_STATISTIC_COUNT)
    codes = np.cos(np.pi * np.arange(1, POSITION_CODE_COUNT + 1) * positions / (len(positions) - 1))
    return np.hstack([levels, temporal]), codes.astype(np.float32)


def count_covered_bands(features: Floats) -> NDArray[np.intp]:
    """Return [n]: the number of fine bands that start below each clip's Nyquist frequency."""
    return np.asarray((features[:, :FINE_BAND_COUNT] > COVERED_LEVEL).sum(1))


def are_bands_covered(features: Floats, band_count: int) -> bool:
    """Whether every clip covers the first `band_count` bands; faster than count_covered_bands."""
    return bool(features[:, :band_count].min(initial=np.inf) > COVERED_LEVEL)


def _fill_missing_bands(centered: Floats, covered_counts: NDArray[np.intp], band_count: int) -> None:
    """Update centered float32[FEATURE_COUNT, n] for the clips that cover fewer than `band_count` bands."""
    for count in set(covered_counts[covered_counts < band_count].tolist()):
        clips = covered_counts == count
        start = max(EXTRAPOLATION_BAND_COUNT, count - ROLLOFF_BAND_COUNT)
        start -= start % BANDS_PER_COARSE_BAND
        centered[start:band_count, clips] = centered[start - EXTRAPOLATION_BAND_COUNT : start, clips].mean(0)
        temporal = centered[FINE_BAND_COUNT:].reshape(TEMPORAL_STATISTIC_COUNT, COARSE_BAND_COUNT, -1)
        temporal[:, start // BANDS_PER_COARSE_BAND :, clips] = 0


def center_features(scaling: FeatureScaling, features: Floats) -> Floats:
    """Map float32[n, FEATURE_COUNT] to [FEATURE_COUNT, n]: less the offsets, with missing bands filled."""
    offsets = np.frombuffer(scaling.offsets, "<f4")
    centered: Floats = np.subtract(features.T, offsets[:, None], dtype=np.float32, order="C")
    if not are_bands_covered(features, scaling.band_count):
        _fill_missing_bands(centered, count_covered_bands(features), scaling.band_count)
    return centered


def _build_patches(scaling: FeatureScaling, features: Floats) -> Floats:
    band_count, centered = scaling.band_count, center_features(scaling, features)
    indexes, codes = get_patch_layout(band_count)
    mean_levels = centered[:band_count].sum(0) / band_count
    centered[:band_count] -= mean_levels
    patches = np.empty((len(codes), PATCH_SIZE, len(features)), np.float32)
    patches[:, : indexes.shape[1]] = centered.take(indexes, axis=0)
    patches[:, indexes.shape[1]] = mean_levels
    patches[:, -POSITION_CODE_COUNT:] = codes[:, :, None]
    return patches.transpose(0, 2, 1)


def scale_features(scaling: FeatureScaling, features: Floats) -> Floats:
    """Map features float32[n, FEATURE_COUNT] to inputs float32[position_count, n, INPUT_COUNT]."""
    patches = _build_patches(scaling, features)
    projection = np.frombuffer(scaling.projection, "<f4").reshape(PATCH_SIZE, INPUT_COUNT)
    inputs: Floats = patches @ projection
    return inputs.clip(-INPUT_LIMIT, INPUT_LIMIT, out=inputs)


def fit_scaling(features: Floats) -> FeatureScaling:
    """Fit on the trusted clips' features float32[n, view count, FEATURE_COUNT], pooling the views."""
    feature_version, features = get_feature_version(features), flatten_views(features)
    covered_counts = count_covered_bands(features)
    band_count = FINE_BAND_COUNT
    if covered_counts.any():
        # With mixed sample rates, use the bands that 90% of the non-silent clips cover.
        covered_count = int(np.quantile(covered_counts[covered_counts > 0], 0.1, method="lower"))
        features = features[covered_counts >= covered_count]
        # The band that contains the Nyquist frequency is only partly covered.
        whole_count = covered_count - (covered_count < FINE_BAND_COUNT)
        band_count = max(1, whole_count // BANDS_PER_COARSE_BAND) * BANDS_PER_COARSE_BAND
    offsets = features.mean(0, dtype=np.float64).astype("<f4")
    scaling = FeatureScaling(band_count, offsets.tobytes(), b"", feature_version)
    patches = _build_patches(scaling, features).reshape(-1, PATCH_SIZE).astype(np.float64)

    basis = np.zeros((PATCH_SIZE, INPUT_COUNT))
    angles = np.outer(np.arange(PATCH_BAND_COUNT) + 0.5, np.arange(_COSINE_COUNT)) * np.pi / PATCH_BAND_COUNT
    basis[:PATCH_BAND_COUNT, :_COSINE_COUNT] = np.cos(angles)
    basis[PATCH_BAND_COUNT:, _COSINE_COUNT:] = np.eye(PATCH_SIZE - PATCH_BAND_COUNT)
    deviations = np.maximum((patches @ basis).std(0), _MIN_DEVIATION)
    deviations[:_COSINE_COUNT] = np.median(deviations[:_COSINE_COUNT])  # keeps smooth components larger
    basis /= deviations
    standardized = patches @ basis
    projection = basis @ compute_inverse_root(standardized.T @ standardized, _WHITENING_DAMPING)
    projection[PATCH_BAND_COUNT : -POSITION_CODE_COUNT - 1] *= _TEMPORAL_GAIN
    return msgspec.structs.replace(scaling, projection=projection.astype("<f4").tobytes())
