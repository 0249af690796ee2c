"""The levels that a version or a release publishes, and the share of each frozen weight that they keep.

With 1 mask bit per weight, level i of a version is the keep probability i / TOP_LEVEL (Isik et al., FedPM,
ICLR 2023). A release has only the levels 0 and TOP_LEVEL, so it is a binary mask.

With 3 bits, a frozen weight is three parallel connections that carry +4/5, -2/5 and +1/5 of it, and the mask
keeps or drops each. Level i is the subset with the i-th smallest sum, (i - 2) / 5.
"""

import hashlib

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.model.settings import TrainingSettings

Floats = NDArray[np.float32]

LEVEL_COUNT = 8
TOP_LEVEL = LEVEL_COUNT - 1
# By mask_bits_per_weight: the level that drops a weight. Its set bits mark the negative connections.
ZERO_LEVELS = {1: 0, 3: 0b010}


class Publication(msgspec.Struct, frozen=True):
    """Everything that a sensor needs from one version or release."""

    levels: bytes  # uint8[W], each below LEVEL_COUNT
    step: int  # position in the schedule
    threshold: float  # a clip is a leak if its score exceeds this; exactly representable in float16


def get_level_scale(settings: TrainingSettings) -> tuple[int, int]:
    """Return (the level of the share 0, the number of levels from there to the share 1)."""
    zero_level = ZERO_LEVELS[settings.mask_bits_per_weight]
    return zero_level, TOP_LEVEL - zero_level


def get_release_spacing(settings: TrainingSettings) -> float:
    """Return the distance between neighboring shares that a release can have."""
    return TOP_LEVEL / ((1 << settings.mask_bits_per_weight) - 1) / get_level_scale(settings)[1]


def get_kept_shares(settings: TrainingSettings, levels: bytes) -> Floats:
    """Return float32[W]: the expected multiple of each frozen weight that `levels` keep."""
    zero_level, levels_per_weight = get_level_scale(settings)
    return (np.frombuffer(levels, np.uint8).astype(np.float32) - zero_level) / np.float32(levels_per_weight)


def get_lowest_share(settings: TrainingSettings) -> float:
    zero_level, levels_per_weight = get_level_scale(settings)
    return -zero_level / levels_per_weight


def clip_shares(settings: TrainingSettings, shares: Floats) -> Floats:
    """Limit unrounded shares float32[W] to the range of get_kept_shares."""
    return np.clip(shares, get_lowest_share(settings), 1)


def round_to_levels(settings: TrainingSettings, shares: Floats) -> bytes:
    """Return the levels uint8[W] that are nearest to the output of clip_shares."""
    zero_level, levels_per_weight = get_level_scale(settings)
    return bytes(np.rint(shares * levels_per_weight + zero_level).astype(np.uint8).tobytes())


def round_to_release(settings: TrainingSettings, levels: bytes) -> bytes:
    """Return the nearest levels uint8[W] that a release can have."""
    spacing = np.float32(get_release_spacing(settings))
    return round_to_levels(settings, spacing * np.rint(get_kept_shares(settings, levels) / spacing))


def get_binary_mask(settings: TrainingSettings, levels: bytes) -> NDArray[np.bool_]:
    """Return bool[W, mask_bits_per_weight], largest connection first. Probabilities are rounded."""
    values = np.frombuffer(levels, np.uint8)[:, None] ^ np.uint8(get_level_scale(settings)[0])
    bits = np.unpackbits(values, axis=1)[:, -TOP_LEVEL.bit_length() :]
    return bits[:, : settings.mask_bits_per_weight].astype(np.bool_)


def compute_mask_hash(publication: Publication) -> str:
    """Return the hexadecimal SHA-256 by which reports identify the levels: of 3 bits (level XOR 2) each."""
    bits = np.unpackbits(np.frombuffer(publication.levels, np.uint8)[:, None] ^ np.uint8(2), axis=1)
    return hashlib.sha256(np.packbits(bits[:, -3:]).tobytes()).hexdigest()
