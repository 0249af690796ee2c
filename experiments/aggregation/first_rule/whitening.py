"""Whitens a sample of rows along the anchors, so that the large variance of honest votes hides no attack."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.model.network import Floats

MAD_TO_STANDARD_DEVIATION = 1.4826


@dataclass(frozen=True)
class WhitenedRows:
    """Centered rows[n, W] with `shares` [n] of the weight, and their `mean` [W].

    Whitening removes `removed_shares` [k] of the variance on each vector of the orthonormal basis[k, W],
    which leaves at most `residual_variance`. `energies` [n] are the squared norms after whitening, and
    `noise_energies` the part of them that is sampling noise.
    """

    rows: Floats
    shares: Floats
    mean: Floats
    basis: Floats
    removed_shares: Floats
    residual_variance: float
    energies: Floats
    noise_energies: Floats

    def compute_directions(self, vectors: Floats) -> Floats:
        """Return the directions [m, W] whose inner product with a row is that of the whitened row and the
        whitened vectors[m, W]."""
        return np.asarray(vectors - ((vectors @ self.basis.T) * self.removed_shares) @ self.basis)

    def multiply_gram(self, coefficients: Floats) -> Floats:
        """Return the whitened Gram matrix, without the sampling noise on its diagonal, times coefficients[n,
        m]."""
        directions = self.compute_directions(coefficients.T @ self.rows)
        return self.rows @ directions.T - self.noise_energies[:, None] * coefficients


def compute_row_medians(values: Floats) -> Floats:
    """Return the upper median [k, 1] of each row of values[k, n]; a SIMD sort is faster than np.median."""
    return np.sort(values, axis=1)[:, [values.shape[1] // 2]]


def compute_orthonormalizer(overlap: NDArray[np.floating]) -> Floats:
    """Return the Gram-Schmidt mixing matrix of vectors with inner products `overlap`; a dependent one becomes
    0."""
    diagonal = np.abs(overlap.diagonal().astype(np.float64))
    ridge = np.diag(1e-3 * diagonal + 1e-6 * diagonal.max() + 1e-20)
    return np.linalg.inv(np.linalg.cholesky(overlap + ridge)).astype(np.float32)


def whiten_rows(
    rows: Floats, weights: Floats, anchors: Floats, noise_energies: Floats | None
) -> WhitenedRows:
    """Center rows[n, W] in place and whiten them. `weights` has a positive sum. `noise_energies` is None for
    single votes, whose whole deviation counts as noise."""
    shares = weights / weights.sum()
    mean = shares @ rows
    rows -= mean
    basis = compute_orthonormalizer(anchors @ anchors.T) @ anchors
    coordinates = basis @ rows.T
    deviations = np.abs(coordinates - compute_row_medians(coordinates))
    variances = np.square(MAD_TO_STANDARD_DEVIATION * compute_row_medians(deviations)[:, 0])
    energies, squares = np.einsum("nw,nw->n", rows, rows), np.square(coordinates)
    residual_energy = float(np.median(energies - squares.sum(axis=0)))
    residual_variance = max(residual_energy / max(1, rows.shape[1] - len(basis)), 1e-9)
    removed_shares = (1 - residual_variance / np.maximum(variances, residual_variance)).astype(np.float32)
    energies = np.maximum(energies - removed_shares @ squares, 0)
    noise_energies = energies if noise_energies is None else np.minimum(noise_energies, energies)
    return WhitenedRows(
        rows, shares, mean, basis, removed_shares, residual_variance, energies, noise_energies
    )
