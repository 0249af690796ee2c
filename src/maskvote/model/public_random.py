"""Counter-based public randomness that every node, and C firmware, derives identically."""

from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike, NDArray

# Stream identifiers; each use of the network seed has its own.
WEIGHT_STREAM, PERMUTATION_STREAM, DITHER_STREAM, SLOT_STREAM, BATCH_STREAM, INITIAL_MASK_STREAM = range(6)
REVIEW_STREAM = 6

_INCREMENT = 0x9E3779B97F4A7C15
_MIXING_STEPS = (
    (np.uint64(30), np.uint64(0xBF58476D1CE4E5B9)),
    (np.uint64(27), np.uint64(0x94D049BB133111EB)),
)
_FINAL_SHIFT = np.uint64(31)


def generate_words(key: int, counters: ArrayLike) -> NDArray[np.uint64]:
    """Return output number `counters` (from 0) of SplitMix64 seeded with `key`, as uint64[len(counters)]."""
    words = np.array(counters, ndmin=1).astype(np.uint64, copy=False)
    words *= np.uint64(_INCREMENT)
    words += np.uint64((key + _INCREMENT) % 2**64)
    shifted = np.empty_like(words)
    for shift, multiplier in _MIXING_STEPS:
        words ^= np.right_shift(words, shift, out=shifted)
        words *= multiplier
    words ^= np.right_shift(words, _FINAL_SHIFT, out=shifted)
    return words


@lru_cache(maxsize=64)
def derive_key(seed: int, *path: int) -> int:
    """Return the key that results from replacing key by generate_words(key, element) along `path`."""
    return int(generate_words(derive_key(seed, *path[:-1]), path[-1])[0]) if path else seed
