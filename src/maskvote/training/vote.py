"""The vote codec: one bit for each voted weight, against a public threshold.

A public hash of (round, sensor) selects one of DITHER_ROW_COUNT overlapping windows of thresholds, uniform on
(-1, 1). A bit is 1 if the expected vote exceeds its threshold, and decodes to (+1 or -1) + threshold. This
subtractive dither is unbiased and has variance 1/3 for every expected vote, against up to 1 for the bare
sign. Decoded values are multiples of 1 / VALUE_SCALE, so they are exact in float32.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike, NDArray

from maskvote.model.public_random import DITHER_STREAM, SLOT_STREAM, derive_key, generate_words
from maskvote.model.settings import TrainingSettings

DITHER_ROW_COUNT = 8192
VALUE_SCALE = 256
NOISE_VARIANCE = 1 / 3  # of one decoded value around the expected vote
MAX_VALUE = 2.0  # exclusive bound on the magnitude of a decoded value
_BYTE_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1)
_BYTE_SIGNS = np.where(_BYTE_BITS, VALUE_SCALE, -VALUE_SCALE).astype(np.int16)


@dataclass(frozen=True)
class RoundLayout:
    # [DITHER_ROW_COUNT, 8 * vote_size_bytes], odd values in (-VALUE_SCALE, VALUE_SCALE)
    thresholds: NDArray[np.int16]
    slot_key: int

    def assign_dither_rows(self, sensor_indexes: ArrayLike) -> NDArray[np.intp]:
        slots = (generate_words(self.slot_key, sensor_indexes) >> np.uint64(32)).astype(np.intp)
        return slots % DITHER_ROW_COUNT


@lru_cache(maxsize=8)
def _build_layout(seed: int, bit_count: int, round_number: int) -> RoundLayout:
    counters = np.arange(DITHER_ROW_COUNT + bit_count - 1)
    dither = generate_words(derive_key(seed, DITHER_STREAM, round_number), counters) >> np.uint64(56)
    thresholds = np.lib.stride_tricks.sliding_window_view(
        2 * dither.astype(np.int16) + 1 - VALUE_SCALE, bit_count
    )
    return RoundLayout(thresholds, derive_key(seed, SLOT_STREAM, round_number))


def get_layout(settings: TrainingSettings, round_number: int) -> RoundLayout:
    return _build_layout(settings.seed, 8 * settings.vote_size_bytes, round_number)


def get_thresholds(
    settings: TrainingSettings, round_number: int, sensor_indexes: ArrayLike
) -> NDArray[np.int16]:
    """Return a new int16[n, 8 * vote_size_bytes], in units of 1 / VALUE_SCALE."""
    layout = get_layout(settings, round_number)
    return layout.thresholds[layout.assign_dither_rows(sensor_indexes)]


def encode_votes(
    settings: TrainingSettings, round_number: int, sensor_indexes: ArrayLike, expected: NDArray[np.floating]
) -> NDArray[np.uint8]:
    """Map expected votes float[n, V] to payloads uint8[n, vote_size_bytes], most significant bit first."""
    thresholds = get_thresholds(settings, round_number, sensor_indexes)[:, : settings.vote_bit_count]
    return np.packbits(expected * VALUE_SCALE > thresholds, axis=1)


def encode_vote(
    settings: TrainingSettings, round_number: int, sensor_index: int, expected: NDArray[np.floating]
) -> bytes:
    """Map one expected vote float[V] in [-1, 1] to settings.vote_size_bytes bytes."""
    return encode_votes(settings, round_number, [sensor_index], expected[None]).tobytes()


def decode_votes(
    settings: TrainingSettings, round_number: int, sensor_indexes: ArrayLike, payloads: NDArray[np.uint8]
) -> NDArray[np.float32]:
    """Map payloads uint8[n, vote_size_bytes] to float32[n, V]; every bit pattern is valid."""
    values = get_thresholds(settings, round_number, sensor_indexes)
    if payloads.shape != (len(values), settings.vote_size_bytes):
        raise ValueError(
            f"payloads has shape {payloads.shape}, expected {(len(values), settings.vote_size_bytes)}"
        )
    values += _BYTE_SIGNS.take(payloads, axis=0, mode="clip").reshape(values.shape)
    return np.multiply(values[:, : settings.vote_bit_count], np.float32(1 / VALUE_SCALE), dtype=np.float32)
