"""Exact linear algebra on many votes."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike, NDArray

from maskvote.model.settings import TrainingSettings
from maskvote.training.vote import VALUE_SCALE, get_layout

_COEFFICIENT_BITS, _DIGIT_BASE = 20, 2**10
# Keeps the temporary arrays in the L2 cache, and a chunk's sum of digits times values below 2**24.
_CHUNK_ROW_COUNT = 32
_BYTE_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1)
_BYTE_SIGNS = np.where(_BYTE_BITS, VALUE_SCALE, -VALUE_SCALE).astype(np.int16)

Doubles = NDArray[np.float64]


@dataclass(frozen=True)
class VoteBlock:
    """The votes on one weight group. Each pass decodes them again, which is faster than reading them back
    from memory (journal/serving-performance.md)."""

    rows: NDArray[np.intp]
    columns: NDArray[np.intp]
    payloads: NDArray[np.uint8]  # [len(rows), vote_size_bytes]
    dither_rows: NDArray[np.intp]  # [len(rows)]
    thresholds: NDArray[np.int16]  # [DITHER_ROW_COUNT, 8 * vote_size_bytes]

    @cached_property
    def values(self) -> NDArray[np.int16]:
        """Decode the whole block: [len(rows), len(columns)]."""
        values = np.empty((len(self.rows), len(self.columns)), np.int16)
        for chunk in _list_chunks(len(self.rows)):
            values[chunk] = self.decode_chunk(chunk)[:, : len(self.columns)]
        return values

    def decode_chunk(self, chunk: slice | NDArray[np.intp]) -> NDArray[np.int16]:
        """Return [rows, 8 * vote_size_bytes]. The padding bits keep the operands contiguous."""
        values = self.thresholds[self.dither_rows[chunk]]
        signs = _BYTE_SIGNS.take(self.payloads[chunk], axis=0, mode="clip")  # "clip" skips the bounds check.
        values += signs.reshape(values.shape)
        return values

    def iterate_chunks(
        self, order: NDArray[np.intp] | None = None
    ) -> Iterator[tuple[slice, NDArray[np.float32]]]:
        """Yield (a slice of the block's rows, or of their positions `order`, and the values as float32)."""
        for chunk in _list_chunks(len(self.rows if order is None else order)):
            values = self.decode_chunk(chunk if order is None else order[chunk])
            yield chunk, values.astype(np.float32)[:, : len(self.columns)]


def _list_chunks(row_count: int) -> list[slice]:
    return [slice(start, start + _CHUNK_ROW_COUNT) for start in range(0, row_count, _CHUNK_ROW_COUNT)]


def _round_to_integers(matrix: ArrayLike) -> tuple[Doubles, Doubles]:
    """Return (integers [k, m], units [k, 1]) whose product is `matrix` to _COEFFICIENT_BITS bits per row."""
    values = np.asarray(matrix, np.float64)
    exponents = np.frexp(np.abs(values).max(axis=1, keepdims=True, initial=0.0))[1]
    units = np.ldexp(1.0, np.maximum(exponents, -900) - _COEFFICIENT_BITS)
    return np.rint(values / units), units


@dataclass(frozen=True)
class VoteMatrix:
    """The matrix [n, W] of decoded votes, with 0 for unsent bits. All methods return float64."""

    row_count: int
    weight_count: int
    blocks: list[VoteBlock]

    def sum_rows(self, coefficients: ArrayLike) -> Doubles:
        """Return coefficients[k, n] @ votes, [k, W]."""
        integers, units = _round_to_integers(coefficients)
        high_digits = np.rint(integers / _DIGIT_BASE)
        digits = np.array([high_digits, integers - _DIGIT_BASE * high_digits], np.float32)[:, :, None]
        sums = np.zeros((len(integers), self.weight_count))
        for block in self.blocks:
            block_digits = digits.take(block.rows, axis=3)
            digit_sums = np.zeros((2, len(integers), 1, len(block.columns)))
            for chunk, values in block.iterate_chunks():
                # One matrix-vector product per digit; a matrix product would first copy `values`.
                digit_sums += block_digits[..., chunk] @ values
            sums[:, block.columns] = _DIGIT_BASE * digit_sums[0, :, 0] + digit_sums[1, :, 0]
        return sums * (units / VALUE_SCALE)

    def project_with_energies(self, probes: ArrayLike) -> tuple[Doubles, Doubles]:
        """Return (votes @ probes[k, W].T [n, k], each row's squared norm [n]), from one pass over the votes.

        The first is exact for integer probes whose magnitudes add up to at most 2**15 in each group.
        Otherwise it has the precision of float32, as the second has.
        """
        probe_columns = np.asarray(probes, np.float32).T.copy()
        projections, energies = np.zeros((self.row_count, probe_columns.shape[1])), np.zeros(self.row_count)
        for block in self.blocks:
            block_probes = probe_columns.take(block.columns, axis=0)
            products = np.empty((len(block.rows), probe_columns.shape[1]), np.float32)
            squares = np.empty(len(block.rows), np.float32)
            for chunk, values in block.iterate_chunks():
                np.matmul(values, block_probes, out=products[chunk])
                np.vecdot(values, values, out=squares[chunk])
            projections[block.rows], energies[block.rows] = products, squares
        return projections / VALUE_SCALE, energies / VALUE_SCALE**2

    def project(self, probes: ArrayLike) -> Doubles:
        return self.project_with_energies(probes)[0]

    def count_sent(self, weights: ArrayLike) -> Doubles:
        """Return [W]: for each bit, the sum of weights[n] over the rows that sent it."""
        integers, units = _round_to_integers(np.asarray(weights)[None])
        counts = np.zeros(self.weight_count)
        for block in self.blocks:
            counts[block.columns] = integers[0, block.rows].sum() * units[0, 0]
        return counts

    def compute_row_energies(self) -> Doubles:
        return self.project_with_energies(np.empty((0, self.weight_count)))[1]

    def to_dense(self) -> Doubles:
        """Return [n, W]."""
        dense = np.zeros((self.row_count, self.weight_count))
        for block in self.blocks:
            dense[np.ix_(block.rows, block.columns)] = block.values / VALUE_SCALE
        return dense


def decode_votes(
    settings: TrainingSettings, round_number: int, sensor_indexes: ArrayLike, payloads: NDArray[np.uint8]
) -> VoteMatrix:
    """Decode payloads uint8[n, vote_size_bytes]; every bit pattern is valid."""
    layout = get_layout(settings, round_number)
    dither_rows, bit_count = layout.assign_dither_rows(sensor_indexes), settings.vote_bit_count
    block = VoteBlock(
        np.arange(len(payloads)), np.arange(bit_count), payloads, dither_rows, layout.thresholds
    )
    return VoteMatrix(len(payloads), bit_count, [block])
