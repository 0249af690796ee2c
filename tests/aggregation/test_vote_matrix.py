import numpy as np
import pytest

from maskvote.aggregation import vote_matrix
from maskvote.aggregation.calibration import compute_weighted_quantiles
from maskvote.aggregation.reference_vectors import ReferenceVectors
from maskvote.aggregation.vote_matrix import build_vote_matrix
from maskvote.training.vote import VALUE_SCALE

VOTE_COUNT, BIT_COUNT = 300, 700


def draw_inputs(rng):
    basis = np.linalg.qr(rng.standard_normal((BIT_COUNT, 40), np.float32))[0].T
    zeros = np.zeros(BIT_COUNT, np.float32)
    votes = rng.integers(1 - 2 * VALUE_SCALE, 2 * VALUE_SCALE, (VOTE_COUNT, BIT_COUNT)) / VALUE_SCALE
    return votes.astype(np.float32), ReferenceVectors(basis, zeros, zeros, np.inf, basis[:0], zeros)


@pytest.mark.parametrize(("early_share", "kept_share"), [(0.98, 1), (0.5, 0.7), (0, 1), (1, 0.5), (0.5, 0)])
def test_merged_matrix_has_the_bits_of_one_that_is_built_at_once(early_share, kept_share):
    rng = np.random.default_rng(0)
    votes, references = draw_inputs(rng)
    is_early, is_kept = rng.random(VOTE_COUNT) < early_share, rng.random(VOTE_COUNT) < kept_share
    rows = np.where(is_early, is_early.cumsum() - 1, -1)[is_kept]
    late = build_vote_matrix(votes[is_kept & ~is_early], references)
    merged = build_vote_matrix(votes[is_early], references).merge_rows(rows, late)
    expected = build_vote_matrix(votes[is_kept], references)
    for name, values in vars(expected).items():
        np.testing.assert_array_equal(getattr(merged, name), values, strict=True)


def test_chunked_products_equal_whole_ones(monkeypatch):
    monkeypatch.setattr(vote_matrix, "MAX_CHUNK_TERM_COUNT", 50_000)
    rng = np.random.default_rng(1)
    votes, references = draw_inputs(rng)
    matrix, directions = build_vote_matrix(votes, references), references.basis[:4]
    coefficients = rng.standard_normal((VOTE_COUNT, 4), np.float32)
    np.testing.assert_allclose(matrix.coordinates, votes @ references.basis.T, atol=1e-4)
    np.testing.assert_allclose(matrix.project_rows(directions), votes @ directions.T, atol=1e-4)
    np.testing.assert_allclose(matrix.combine_rows(coefficients), coefficients.T @ votes, atol=1e-3)


@pytest.mark.parametrize("seed", range(30))
def test_weighted_quantiles_equal_those_of_numpy(seed):
    rng = np.random.default_rng(seed)
    count = rng.integers(1, 40)
    values = rng.integers(0, 20, (count, 3)).astype(np.float32)
    weights = np.append(rng.integers(0, 3, count - 1), 1).astype(np.float32)
    for share in (0.25, 0.5, float(rng.random()), 1.0):
        expected = np.quantile(values, share, axis=0, weights=weights, method="inverted_cdf")
        np.testing.assert_array_equal(compute_weighted_quantiles(values, weights, share), expected)
