"""How far a clip lies from the trusted clips (journal/uncertain-clips.md).

A profile is the steady view less the scaling's offsets, by coarse band: its level, then each temporal
statistic. The steady view ignores the passing sounds and the hum that an ordinary street adds. A profile's
descriptors are, in this order:

    1                  the highest band's level less the mean level
    COSINE_COUNTS[i]   for each row i, the mean of the row times cos(pi * j * (band + 0.5) / band count) for
                       j = 0, 1, ...; the first is the mean level

The novelty parameters are a format byte, then a center (int8) and a scale (uint8) for each descriptor. A
deviation is (descriptor - center) / scale. The scales include the margin, so that every limit is 1.
Format 2 appends the limits of the textures (texture.py), coded like scales: for a clip labelled no_leak, then
for one labelled leak. A leak that a backdoor hides is thus compared with the trusted no-leak clips alone.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.features import COARSE_BAND_COUNT, FINE_BAND_COUNT, TEMPORAL_STATISTIC_COUNT
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, FeatureScaling, center_features
from maskvote.model.texture import TEXTURE_COUNT, compute_textures
from maskvote.model.views import STEADY_VIEW, as_views

Floats = NDArray[np.float32]

NOVELTY_FORMAT = 2
COSINE_COUNTS = (13, 3, 3, 3)
ROLLOFF_INDEX, LEVEL_INDEX, SHAPE_START = 0, 1, 2
DESCRIPTOR_COUNT = 1 + sum(COSINE_COUNTS)
TEXTURE_LIMIT_START = 1 + 2 * DESCRIPTOR_COUNT
NOVELTY_SIZE_BYTES = TEXTURE_LIMIT_START + 2 * TEXTURE_COUNT
_SIZES_BYTES = {1: TEXTURE_LIMIT_START, NOVELTY_FORMAT: NOVELTY_SIZE_BYTES}  # by format
# A scale is MIN_SCALE * exp(code / SCALE_STEPS); a center is its scale * code / CENTER_STEPS.
MIN_SCALE, SCALE_STEPS, CENTER_STEPS = 0.02, 32, 32
_TAIL_QUANTILE = 0.99
# Factors on that quantile of the trusted clips. The shape's is by format: the textures need their share of
# the 2% of ordinary clips that may be uncertain.
_RANGE_MARGIN, _SHAPE_MARGINS = 1.1, {1: 1.5, NOVELTY_FORMAT: 2.0}
# Most street sounds and short clips stay below these even if no trusted clip has them.
_MIN_TEXTURE_LIMITS = (0.42, 0.62, 0.2, 1.0)
_TEXTURE_MARGIN = 1.3  # applied twice to the label leak: a false alarm costs less than a hidden leak
_EXTRA_RANGE = 0.7  # 3 dB, added to the limits of the level and the roll-off
_SMALL_SAMPLE_COUNT = 10  # n clips underestimate the tail, so the margins grow by this count / n


def pool_bands(centered: Floats, fine_count: int) -> Floats:
    """Map float32[n, FEATURE_COUNT] to [n, 1 + TEMPORAL_STATISTIC_COUNT, coarse bands below `fine_count`]."""
    clip_count, band_count = len(centered), fine_count // BANDS_PER_COARSE_BAND
    levels = centered[:, :fine_count].reshape(clip_count, 1, band_count, BANDS_PER_COARSE_BAND)
    temporal = centered[:, FINE_BAND_COUNT:].reshape(clip_count, TEMPORAL_STATISTIC_COUNT, COARSE_BAND_COUNT)
    return np.concatenate([levels.mean(3), temporal[:, :, :band_count]], axis=1)


def compute_profiles(scaling: FeatureScaling, features: Floats) -> Floats:
    return pool_bands(center_features(scaling, as_views(features)[:, STEADY_VIEW]).T, scaling.band_count)


@lru_cache(maxsize=8)
def build_descriptor_matrix(band_count: int) -> Floats:
    """Return float32[row count * band_count, DESCRIPTOR_COUNT], which maps a flat profile to descriptors."""
    matrix, start = np.zeros((len(COSINE_COUNTS), band_count, DESCRIPTOR_COUNT), np.float32), LEVEL_INDEX
    matrix[0, :, ROLLOFF_INDEX] = (np.arange(band_count) == band_count - 1) - 1 / band_count
    for row, count in zip(matrix, COSINE_COUNTS, strict=True):
        angles = np.outer(np.arange(band_count) + 0.5, np.arange(count)) * np.pi / band_count
        row[:, start : start + count] = np.cos(angles) / band_count
        start += count
    return matrix.reshape(-1, DESCRIPTOR_COUNT)


def _compute_descriptors(scaling: FeatureScaling, features: Floats) -> Floats:
    matrix = build_descriptor_matrix(scaling.band_count // BANDS_PER_COARSE_BAND)
    return compute_profiles(scaling, features).reshape(-1, len(matrix)) @ matrix


def _encode_scales(scales: NDArray[np.floating]) -> NDArray[np.uint8]:
    return np.asarray(np.ceil(SCALE_STEPS * np.log(np.maximum(scales / MIN_SCALE, 1))).clip(0, 255), np.uint8)


def _decode_scales(codes: NDArray[np.uint8]) -> NDArray[np.float64]:
    return np.asarray(MIN_SCALE * np.exp(codes / SCALE_STEPS))


def _fit_descriptors(scaling: FeatureScaling, features: Floats, novelty_format: int) -> bytes:
    """Return the first TEXTURE_LIMIT_START bytes."""
    descriptors = _compute_descriptors(scaling, features).astype(np.float64)
    lowest, centers, highest = np.quantile(descriptors, [1 - _TAIL_QUANTILE, 0.5, _TAIL_QUANTILE], axis=0)
    scales = np.maximum((highest - lowest) / 2, MIN_SCALE)
    distances = np.sqrt(np.mean(((descriptors - centers) / scales)[:, SHAPE_START:] ** 2, axis=1))
    scales[SHAPE_START:] *= _SHAPE_MARGINS[novelty_format] * np.quantile(distances, _TAIL_QUANTILE)
    scales[:SHAPE_START] = _RANGE_MARGIN * scales[:SHAPE_START] + _EXTRA_RANGE
    centers[:SHAPE_START] = (lowest + highest)[:SHAPE_START] / 2
    scales = np.maximum(
        scales * (1 + _SMALL_SAMPLE_COUNT / len(features)), np.abs(centers) * CENTER_STEPS / 127
    )
    scale_codes = _encode_scales(scales)
    center_codes = np.rint(CENTER_STEPS * centers / _decode_scales(scale_codes))
    codes = center_codes.clip(-127, 127).astype(np.int8).tobytes() + scale_codes.tobytes()
    return bytes([novelty_format, *codes])


def fit_novelty(scaling: FeatureScaling, features: Floats) -> bytes:
    """Return format 1 for the trusted `features` [n > 0, view count, FEATURE_COUNT]."""
    return _fit_descriptors(scaling, features, 1)


def fit_release_novelty(scaling: FeatureScaling, trusted: LabelledClips) -> bytes:
    """Return format 2, or format 1 for features without a steady view, whose textures any sound changes."""
    if scaling.feature_version == 1:
        return fit_novelty(scaling, trusted.features)
    limits = np.tile(_MIN_TEXTURE_LIMITS, (2, 1))
    for label in np.unique(trusted.labels):
        textures = compute_textures(scaling, trusted.features[trusted.labels == label])
        margin = _TEXTURE_MARGIN * (1 + _SMALL_SAMPLE_COUNT / len(textures))
        rows = limits[int(label) :]  # a leak can accompany any no-leak sound
        np.maximum(rows, margin * np.quantile(textures, _TAIL_QUANTILE, axis=0), out=rows)
    limits[1] *= _TEXTURE_MARGIN
    return _fit_descriptors(scaling, trusted.features, NOVELTY_FORMAT) + _encode_scales(limits).tobytes()


def decode_novelty(novelty: bytes) -> tuple[Floats, Floats]:
    """Return the centers and the scales, float32[DESCRIPTOR_COUNT]; raise ValueError for another format."""
    if not novelty or len(novelty) != _SIZES_BYTES.get(novelty[0]):
        raise ValueError(
            f"novelty has {len(novelty)} bytes and starts with {novelty[:1]!r}, expected "
            f"{NOVELTY_SIZE_BYTES} bytes of format {NOVELTY_FORMAT} or {_SIZES_BYTES[1]} of format 1"
        )
    scales = _decode_scales(np.frombuffer(novelty, np.uint8, DESCRIPTOR_COUNT, 1 + DESCRIPTOR_COUNT))
    centers = scales * np.frombuffer(novelty, np.int8, DESCRIPTOR_COUNT, 1) / CENTER_STEPS
    return centers.astype(np.float32), scales.astype(np.float32)


def decode_texture_limits(novelty: bytes) -> Floats | None:
    """Return float32[2, TEXTURE_COUNT], indexed by `is_leak`, of a valid `novelty`; None for format 1."""
    codes = np.frombuffer(novelty[TEXTURE_LIMIT_START:], np.uint8)
    return _decode_scales(codes).astype(np.float32).reshape(2, TEXTURE_COUNT) if len(codes) else None


def compute_deviations(scaling: FeatureScaling, novelty: bytes, features: Floats) -> Floats:
    """Return float32[n, DESCRIPTOR_COUNT]."""
    centers, scales = decode_novelty(novelty)
    return (_compute_descriptors(scaling, features) - centers) / scales
