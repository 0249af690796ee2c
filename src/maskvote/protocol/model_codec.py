"""Codes only what can differ in a version or a release (mask-codec.md). Decoders raise ValueError."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from maskvote.model.mask import LEVEL_COUNT, TOP_LEVEL
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.bit_plane_coder import PlaneDecoder, PlaneEncoder
from maskvote.protocol.mask_codec import decode_levels, encode_levels

# The first byte of a binary mask's code, without and with a base. That of mask_codec.py is below both.
_MASK_HEADERS = (b"\x30", b"\x38")


def encode_version_levels(settings: TrainingSettings, levels: bytes, base: bytes | None) -> bytes:
    """Code the voted weights. The other levels are those of version 0 in every version."""
    return encode_levels(_select_voted(settings, levels), base and _select_voted(settings, base))


def decode_version_levels(settings: TrainingSettings, data: bytes, base: bytes) -> bytes:
    levels = np.frombuffer(base, np.uint8).copy()
    voted = decode_levels(data, _select_voted(settings, base), settings.vote_bit_count)
    levels[settings.voted_indexes] = np.frombuffer(voted, np.uint8)
    return levels.tobytes()


def encode_release_levels(settings: TrainingSettings, levels: bytes, base: bytes | None) -> bytes:
    """`base` has the levels of a version, which predict each bit of a binary mask."""
    if levels.translate(None, bytes([0, TOP_LEVEL])):
        return encode_levels(levels, base)
    is_kept, encoder = np.frombuffer(levels, np.uint8) > 0, PlaneEncoder()
    for indexes in _list_contexts(settings.layer_sizes, base):
        encoder.write_plane(is_kept[indexes])
    return _MASK_HEADERS[base is not None] + encoder.get_code()


def decode_release_levels(settings: TrainingSettings, data: bytes, base: bytes) -> bytes:
    if data[:1] not in _MASK_HEADERS:
        return decode_levels(data, base, settings.weight_count)
    levels, decoder = np.zeros(settings.weight_count, np.uint8), PlaneDecoder(data[1:])
    for indexes in _list_contexts(settings.layer_sizes, base if data[:1] == _MASK_HEADERS[1] else None):
        levels[indexes] = TOP_LEVEL * decoder.read_plane(len(indexes))
    decoder.check_end()
    return levels.tobytes()


def _select_voted(settings: TrainingSettings, levels: bytes) -> bytes:
    return np.frombuffer(levels, np.uint8)[settings.voted_indexes].tobytes()


def _list_contexts(layer_sizes: list[int], base: bytes | None) -> Iterator[NDArray[np.intp]]:
    """Yield the indexes of the weights of each layer that have each base level."""
    base_levels, start = np.frombuffer(base or bytes(sum(layer_sizes)), np.uint8), 0
    for size in layer_sizes:
        for level in range(LEVEL_COUNT):
            yield start + np.flatnonzero(base_levels[start : start + size] == level)
        start += size
