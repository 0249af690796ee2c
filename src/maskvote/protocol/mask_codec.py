"""Integer-only entropy coding of published levels, as a snapshot or as a delta (mask-codec.md).

A delta is a sequence of bit planes: which levels change, in which direction, and which of them move a second,
third, ... step. A snapshot is the delta from all zeros.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.bit_plane_coder import PlaneDecoder, PlaneEncoder

FORMAT_VERSION = 2
MAX_WEIGHT_COUNT = 1 << 16
_DELTA_FLAG = 0x08


def _split_by_bound(base: NDArray[np.uint8], top: int) -> list[NDArray[np.intp]]:
    """Return the indexes of the levels at 0, at `top`, and between the two."""
    is_bottom, is_top = base == 0, base == top
    return [is_bottom.nonzero()[0], is_top.nonzero()[0], (is_bottom == is_top).nonzero()[0]]


def _compute_bit_count(levels: NDArray[np.uint8], base: NDArray[np.uint8]) -> int:
    return int(max(levels.max(initial=1), base.max(initial=1))).bit_length()


def _encode_in_mode(level_bytes: bytes, base_bytes: bytes | None) -> bytes:
    levels = np.frombuffer(level_bytes, np.uint8)
    base = np.zeros_like(levels) if base_bytes is None else np.frombuffer(base_bytes, np.uint8)
    bit_count, encoder = _compute_bit_count(levels, base), PlaneEncoder()
    top, changes, changed = (1 << bit_count) - 1, levels.astype(np.int16) - base, []
    for indexes in _split_by_bound(base, top):
        is_changed = changes[indexes] != 0
        encoder.write_plane(is_changed)
        changed.append(indexes[is_changed])
    encoder.write_plane(changes[changed[-1]] > 0)
    moving = np.sort(np.concatenate(changed))
    distances, limits = (
        np.abs(changes[moving]),
        np.where(changes[moving] > 0, top - base[moving], base[moving]),
    )
    for distance in range(1, top):
        is_open = (distances >= distance) & (limits > distance)
        distances, limits = distances[is_open], limits[is_open]
        if not len(distances):
            break
        encoder.write_plane(distances > distance)
    header = FORMAT_VERSION << 4 | (0 if base_bytes is None else _DELTA_FLAG) | bit_count - 1
    return bytes([header]) + encoder.get_code()


def _decode_from_base(code: bytes, base: NDArray[np.uint8], top: int) -> NDArray[np.uint8]:
    decoder = PlaneDecoder(code)
    bottom, upper, interior = (
        indexes[decoder.read_plane(len(indexes))] for indexes in _split_by_bound(base, top)
    )
    directions = np.zeros(len(base), np.int16)
    directions[bottom], directions[upper] = 1, -1
    directions[interior] = np.where(decoder.read_plane(len(interior)), 1, -1)
    levels, moving = base + directions, directions.nonzero()[0]
    while len(moving):
        moving = moving[levels[moving] % top != 0]  # A level that has reached a bound stops.
        moving = moving[decoder.read_plane(len(moving))]
        levels[moving] += directions[moving]
    decoder.check_end()
    return levels.astype(np.uint8)


def _check_weight_count(weight_count: int) -> None:
    if not 0 <= weight_count <= MAX_WEIGHT_COUNT:
        raise ValueError(f"weight_count is {weight_count}, expected 0 to {MAX_WEIGHT_COUNT}")


@lru_cache(maxsize=256)
def encode_levels(levels: bytes, base: bytes | None) -> bytes:
    """Return the shorter of a snapshot of `levels` and a delta from `base`; the snapshot if they tie."""
    _check_weight_count(len(levels))
    if base is None:
        return _encode_in_mode(levels, None)
    if len(base) != len(levels):
        raise ValueError(f"base has {len(base)} levels, expected {len(levels)}")
    delta = _encode_in_mode(levels, base)
    # Most deltas are far below the levels' entropy, which a snapshot undercuts only by trailing zero bytes.
    counts = np.bincount(np.frombuffer(levels, np.uint8))
    if 8 * len(delta) < counts @ np.log2(len(levels) / np.maximum(counts, 1)):
        return delta
    return min(encode_levels(levels, None), delta, key=len)


@lru_cache(maxsize=256)
def decode_levels(data: bytes, base: bytes | None, weight_count: int) -> bytes:
    """Invert encode_levels; raise ValueError unless `data` is exactly the encoding of its result."""
    _check_weight_count(weight_count)
    if not data or data[0] >> 4 != FORMAT_VERSION:
        raise ValueError(f"encoded levels have header {data[:1].hex()!r}, expected version {FORMAT_VERSION}")
    bit_count = (data[0] & 7) + 1
    base_levels = np.frombuffer((base or b"") if data[0] & _DELTA_FLAG else bytes(weight_count), np.uint8)
    if len(base_levels) != weight_count or int(base_levels.max(initial=0)) >> bit_count:
        raise ValueError(f"the delta needs a base of {weight_count} levels of at most {bit_count} bits")
    levels = _decode_from_base(data[1:], base_levels, (1 << bit_count) - 1)
    if _compute_bit_count(levels, base_levels) != bit_count:
        raise ValueError(f"encoded levels declare {bit_count} bits per level, more than any level has")
    return levels.tobytes()
