"""Narrow-integer encoding of the per-weight vectors that cross the backhaul."""

import msgspec
import numpy as np
from numpy.typing import NDArray

# A uniform 16-level quantizer has its least squared error on normal values at a step of 0.335 RMS.
NIBBLE_STEP_PER_RMS = 0.335
_NIBBLE_PAIRS = np.stack([np.arange(256) & 15, np.arange(256) >> 4], axis=1).astype(np.float32) - 7.5
_NIBBLE_PAIRS *= np.float32(NIBBLE_STEP_PER_RMS)


class QuantizedVector(msgspec.Struct, frozen=True, array_like=True):
    """A vector as int8 `values` times `step`."""

    values: bytes
    step: float


def quantize_vector(vector: NDArray[np.float32]) -> QuantizedVector:
    """Round float32[V] to 255 levels that span its largest magnitude."""
    step = float(np.abs(vector).max(initial=0.0)) / 127
    if step < 1e-30:
        return QuantizedVector(bytes(len(vector)), 0.0)
    return QuantizedVector(np.rint(vector / np.float32(step)).astype(np.int8).tobytes(), step)


def dequantize_vector(vector: QuantizedVector, factor: float = 1.0) -> NDArray[np.float32]:
    """Return `vector` times `factor`, as float32[V]."""
    return np.multiply(
        np.frombuffer(vector.values, np.int8), np.float32(factor * vector.step), dtype=np.float32
    )


def round_directions(directions: NDArray[np.float32]) -> NDArray[np.float32]:
    """Scale each row of float32[k, V] to an RMS of 1 and round it to the 16 levels of encode_directions."""
    rms = np.sqrt(np.square(directions).mean(axis=1, keepdims=True)) + 1e-30
    levels = np.clip(np.floor(directions / (NIBBLE_STEP_PER_RMS * rms)), -8, 7)
    return np.asarray((levels + 0.5) * np.float32(NIBBLE_STEP_PER_RMS), np.float32)


def encode_directions(directions: NDArray[np.float32]) -> bytes:
    """Encode the output float32[k, V] of round_directions at 4 bits per element, low nibble first."""
    levels = (np.floor(directions / NIBBLE_STEP_PER_RMS) + 8).astype(np.uint8)
    levels = np.pad(levels, ((0, 0), (0, directions.shape[1] % 2)))
    return np.asarray(levels[:, 0::2] | (levels[:, 1::2] << 4), np.uint8).tobytes()


def decode_directions(data: bytes, bit_count: int) -> NDArray[np.float32]:
    """Invert encode_directions: float32[k, bit_count]."""
    pairs = _NIBBLE_PAIRS.take(np.frombuffer(data, np.uint8), axis=0, mode="clip")
    return np.asarray(pairs.reshape(-1, bit_count + bit_count % 2)[:, :bit_count], np.float32)
