"""The whitening matrices as the C export stores them; firmware/maskvote_vote_whitening.c decodes them.

All elements are rounded to 16-bit integers with one scale. A matrix is symmetric, so each row is coded up
to the diagonal: a Rice parameter, the Rice code of each earlier element, and the diagonal element.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.network import Floats
from maskvote.model.settings import BIAS_ROW_COUNT, KERNEL_SIZE, TrainingSettings
from maskvote.training.whitening import BLOCK_BIAS_FACTOR, get_whiteners, is_whitened_by_tap

RICE_PARAMETER_BIT_COUNT = 4
DIAGONAL_BIT_COUNT = 15  # The diagonal of a positive definite matrix is positive.
MAX_ELEMENT = 2**DIAGONAL_BIT_COUNT - 1


@dataclass(frozen=True)
class WhiteningCode:
    """`start_bits` and `block_orders` have an entry per layer, which is 0 unless the layer is voted.

    At its start bit, a layer has one diagonal block of its left matrix, and then its right matrix.
    """

    data: bytes
    start_bits: list[int]
    block_orders: list[int]
    max_order: int
    bias_gain: float  # of the rows after a left matrix's blocks, if MAX_ELEMENT stands for 1


def _list_bits(value: int, bit_count: int) -> list[int]:
    return [value >> bit & 1 for bit in range(bit_count)]


def _encode_row(row: NDArray[np.int64]) -> list[int]:
    """Return the bits of `row`, which ends at the diagonal. The signs are interleaved: 0, -1, 1, -2, ..."""
    values = np.where(row[:-1] < 0, -2 * row[:-1] - 1, 2 * row[:-1])
    parameter = min(range(2**RICE_PARAMETER_BIT_COUNT), key=lambda count: np.sum((values >> count) + count))
    bits = _list_bits(parameter, RICE_PARAMETER_BIT_COUNT)
    for value in values.tolist():
        bits += [*_list_bits(value, parameter), *[1] * (value >> parameter), 0]
    return bits + _list_bits(int(row[-1]), DIAGONAL_BIT_COUNT)


@lru_cache(maxsize=1)
def encode_whitening(settings: TrainingSettings) -> WhiteningCode:
    """`settings.initial_levels` must not be empty."""
    layer_matrices: dict[int, tuple[Floats, Floats]] = {}
    for whitener in get_whiteners(settings, settings.initial_levels):
        order = len(whitener.left)
        if is_whitened_by_tap(settings, whitener.layer_index):
            order = (order - BIAS_ROW_COUNT) // KERNEL_SIZE
        layer_matrices[whitener.layer_index] = whitener.left[:order, :order], whitener.right
    matrices = [matrix for pair in layer_matrices.values() for matrix in pair]
    max_magnitude = max(np.abs(matrix).max() for matrix in matrices)

    bits: list[int] = []
    start_bits, block_orders = [0] * len(settings.layer_shapes), [0] * len(settings.layer_shapes)
    for layer_index, pair in layer_matrices.items():
        start_bits[layer_index], block_orders[layer_index] = len(bits), len(pair[0])
        for matrix in pair:
            for index, row in enumerate(np.rint(matrix * MAX_ELEMENT / max_magnitude).astype(np.int64)):
                bits += _encode_row(row[: index + 1])
    return WhiteningCode(
        np.packbits(bits, bitorder="little").tobytes(),
        start_bits,
        block_orders,
        max(map(len, matrices)),
        BLOCK_BIAS_FACTOR / float(max_magnitude),
    )
