"""One-bit votes with public thresholds, and exact linear algebra on many of them.

Each round, a public permutation splits the weights into `group_count` groups. A public hash of (round,
sensor) selects one group and one of DITHER_ROW_COUNT overlapping windows of thresholds, uniform on (-1, 1).
A bit is 1 if the expected vote exceeds its threshold, and decodes to (+1 or -1) + threshold. This subtractive
dither is unbiased and has variance 1/3 for every expected vote, against up to 1 for the bare sign.

Decoded values are integers in units of 1 / VALUE_SCALE, and coefficients are rounded to two digits of 10
bits. Every product and partial sum of a chunk is therefore exact in float32, and their total in float64,
whatever the row order or the BLAS library.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import ArrayLike, NDArray

from maskvote.model.public_random import (
    DITHER_STREAM,
    PERMUTATION_STREAM,
    SLOT_STREAM,
    derive_key,
    generate_words,
)
from maskvote.model.settings import TrainingSettings

DITHER_ROW_COUNT = 8192
VALUE_SCALE = 256
NOISE_VARIANCE = 1 / 3  # of one decoded value around the expected vote
MAX_VALUE = 2.0  # exclusive bound on the magnitude of a decoded value
_COEFFICIENT_BITS, _DIGIT_BASE = 20, 2**10
# Keeps the temporary arrays in the L2 cache, and a chunk's sum of digits times values below 2**24.
_CHUNK_ROW_COUNT = 32
_BYTE_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1)
_BYTE_SIGNS = np.where(_BYTE_BITS, VALUE_SCALE, -VALUE_SCALE).astype(np.int16)

Doubles = NDArray[np.float64]


@dataclass(frozen=True)
class RoundLayout:
    columns: list[NDArray[np.intp]]  # per group, the weight index of each bit
    # [DITHER_ROW_COUNT, 8 * vote_size_bytes], odd values in (-VALUE_SCALE, VALUE_SCALE)
    thresholds: NDArray[np.int16]
    slot_key: int

    def assign_slots(self, sensor_indexes: ArrayLike) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return each sensor's (group, dither row)."""
        slots = (generate_words(self.slot_key, sensor_indexes) >> np.uint64(32)).astype(np.intp)
        return slots // DITHER_ROW_COUNT % len(self.columns), slots % DITHER_ROW_COUNT


@lru_cache(maxsize=8)
def _build_layout(seed: int, weight_count: int, group_count: int, round_number: int) -> RoundLayout:
    keys = generate_words(derive_key(seed, PERMUTATION_STREAM, round_number), np.arange(weight_count))
    order = np.argsort(keys)  # SplitMix64 is a bijection of the counter, so there are no ties
    columns = [order[group::group_count] for group in range(group_count)]
    bit_count = -(-len(columns[0]) // 8) * 8
    counters = np.arange(DITHER_ROW_COUNT + bit_count - 1)
    dither = generate_words(derive_key(seed, DITHER_STREAM, round_number), counters) >> np.uint64(56)
    thresholds = np.lib.stride_tricks.sliding_window_view(
        2 * dither.astype(np.int16) + 1 - VALUE_SCALE, bit_count
    )
    return RoundLayout(columns, thresholds, derive_key(seed, SLOT_STREAM, round_number))


def get_layout(settings: TrainingSettings, round_number: int) -> RoundLayout:
    return _build_layout(settings.seed, settings.weight_count, settings.group_count, round_number)


def encode_votes(
    settings: TrainingSettings, round_number: int, sensor_indexes: ArrayLike, expected: NDArray[np.floating]
) -> NDArray[np.uint8]:
    """Map expected votes float[n, W] to payloads uint8[n, vote_size_bytes], most significant bit first."""
    layout = get_layout(settings, round_number)
    groups, dither_rows = layout.assign_slots(sensor_indexes)
    bits = np.zeros((len(groups), 8 * settings.vote_size_bytes), np.bool_)
    for group, columns in enumerate(layout.columns):
        rows = np.flatnonzero(groups == group)
        thresholds = layout.thresholds[dither_rows[rows], : len(columns)]
        bits[rows, : len(columns)] = expected[rows][:, columns] * VALUE_SCALE > thresholds
    return np.packbits(bits, axis=1)


def encode_vote(
    settings: TrainingSettings, round_number: int, sensor_index: int, expected: NDArray[np.floating]
) -> bytes:
    """Map one expected vote float[W] in [-1, 1] to settings.vote_size_bytes bytes."""
    return encode_votes(settings, round_number, [sensor_index], expected[None]).tobytes()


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
    groups, dither_rows = layout.assign_slots(sensor_indexes)
    if payloads.shape != (len(groups), settings.vote_size_bytes):
        raise ValueError(
            f"payloads has shape {payloads.shape}, expected {(len(groups), settings.vote_size_bytes)}"
        )
    blocks = []
    for group, columns in enumerate(layout.columns):
        rows = np.flatnonzero(groups == group)
        blocks.append(
            VoteBlock(rows, columns, payloads.take(rows, axis=0), dither_rows[rows], layout.thresholds)
        )
    return VoteMatrix(len(groups), settings.weight_count, blocks)
