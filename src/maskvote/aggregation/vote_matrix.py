"""The revealed votes as a matrix, and the products with it that lie on the commit's path.

Invariant: what is stored per vote does not depend on the other votes of its batch. So the fit at the deadline
can reuse the first pass's rows, and the mask does not depend on which votes were late.
"""

from dataclasses import dataclass

import numpy as np

from maskvote.aggregation.reference_vectors import ReferenceVectors
from maskvote.model.network import Floats
from maskvote.training.cohort import Indexes

# BLAS multiplies up to about a million terms without copying them, which is three times as fast.
MAX_CHUNK_TERM_COUNT, MIN_CHUNK_ROW_COUNT = 900_000, 16
EXACT_CHUNK_ROW_COUNT = 256  # bounds the memory of the float64 copy


@dataclass(frozen=True)
class VoteMatrix:
    """`values` float32[n, V], each row's sum of squares [n], and its `coordinates` [n, k] in the basis."""

    values: Floats
    square_sums: Floats
    coordinates: Floats

    def project_rows(self, directions: Floats) -> Floats:
        """Return values @ directions.T, for a few `directions` [m, V]."""
        projections = np.empty((len(self.values), len(directions)), np.float32)
        for chunk in self._list_chunks(len(directions)):
            np.matmul(self.values[chunk], directions.T, out=projections[chunk])
        return projections

    def combine_rows(self, coefficients: Floats) -> Floats:
        """Return coefficients.T @ values, for `coefficients` [n, m] with a few columns."""
        sums = np.zeros((coefficients.shape[1], self.values.shape[1]), np.float32)
        for chunk in self._list_chunks(len(sums)):
            sums += coefficients[chunk].T @ self.values[chunk]
        return sums

    def merge_rows(self, rows: Indexes, added: "VoteMatrix") -> "VoteMatrix":
        """Return these `rows`, with the next row of `added` in place of each -1."""

        def merge_arrays(own: Floats, other: Floats) -> Floats:
            merged = own.take(rows, axis=0) if len(own) else np.empty_like(other)
            merged[rows < 0] = other
            return merged

        return VoteMatrix(
            merge_arrays(self.values, added.values),
            merge_arrays(self.square_sums, added.square_sums),
            merge_arrays(self.coordinates, added.coordinates),
        )

    def _list_chunks(self, vector_count: int) -> list[slice]:
        row_count, bit_count = self.values.shape
        size = max(MIN_CHUNK_ROW_COUNT, MAX_CHUNK_TERM_COUNT // max(1, vector_count * bit_count))
        return [slice(start, start + size) for start in range(0, row_count, size)]


def build_vote_matrix(values: Floats, references: ReferenceVectors) -> VoteMatrix:
    """`values` float32[n, V] are decoded votes. Their products with `fixed_point_basis` are exact."""
    coordinates = np.empty((len(values), len(references.basis)), np.float32)
    for start in range(0, len(values), EXACT_CHUNK_ROW_COUNT):
        chunk = slice(start, start + EXACT_CHUNK_ROW_COUNT)
        coordinates[chunk] = values[chunk].astype(np.float64) @ references.fixed_point_basis.T
    return VoteMatrix(values, np.vecdot(values, values), coordinates)
