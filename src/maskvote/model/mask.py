"""The mask that a version publishes."""

import msgspec
import numpy as np
from numpy.typing import NDArray

# A frozen weight is MASK_BIT_COUNT parallel connections that carry +4/5, -2/5 and +1/5 of it, and the mask
# keeps or drops each. Level i is the subset with the i-th smallest sum, (i - ZERO_LEVEL) / LEVELS_PER_WEIGHT.
MASK_BIT_COUNT = 3
LEVEL_COUNT = 1 << MASK_BIT_COUNT
ZERO_LEVEL = 0b010  # its set bits mark the negative connections
LEVELS_PER_WEIGHT = LEVEL_COUNT - 1 - ZERO_LEVEL


class Publication(msgspec.Struct, frozen=True):
    """Everything that a sensor needs from one version."""

    levels: bytes  # uint8[W], each below LEVEL_COUNT
    step: int  # position in the schedule
    threshold: float  # a clip is a leak if its score exceeds this; exactly representable in float16


def get_kept_shares(publication: Publication) -> NDArray[np.float32]:
    """Return float32[W] in [-0.4, 1]: the multiple of each frozen weight that its kept connections carry."""
    levels = np.frombuffer(publication.levels, np.uint8).astype(np.float32)
    return (levels - ZERO_LEVEL) / np.float32(LEVELS_PER_WEIGHT)


def clip_shares(shares: NDArray[np.float32]) -> NDArray[np.float32]:
    """Limit unrounded shares float32[W] to the range of get_kept_shares."""
    return np.clip(shares, -ZERO_LEVEL / LEVELS_PER_WEIGHT, 1)


def round_to_levels(shares: NDArray[np.float32]) -> bytes:
    """Return the levels uint8[W] that are nearest to the output of clip_shares."""
    return bytes(np.rint(shares * LEVELS_PER_WEIGHT + ZERO_LEVEL).astype(np.uint8).tobytes())


def get_binary_mask(publication: Publication) -> NDArray[np.bool_]:
    """Return the deployed mask bool[W, MASK_BIT_COUNT], largest connection first."""
    bits = np.unpackbits(np.frombuffer(publication.levels, np.uint8)[:, None] ^ np.uint8(ZERO_LEVEL), axis=1)
    return bits[:, -MASK_BIT_COUNT:].astype(np.bool_)
