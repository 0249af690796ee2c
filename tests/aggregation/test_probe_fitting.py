"""The fitted probes and their encoding."""

from dataclasses import replace

import numpy as np

from maskvote.aggregation.calibration import Sample
from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probe_fitting import fit_probes
from maskvote.aggregation.probes import compute_trust
from maskvote.aggregation.quantization import decode_directions, encode_directions, round_directions
from maskvote.aggregation.reference_vectors import ReferenceVectors
from maskvote.aggregation.tolerance import Tolerance
from maskvote.aggregation.vote_matrix import build_vote_matrix

VOTE_COUNT, BIT_COUNT = 300, 2000


def fit_votes(votes, basis):
    ones, zeros = np.ones(VOTE_COUNT, np.float32), np.zeros(BIT_COUNT, np.float32)
    references = ReferenceVectors(basis, zeros, zeros, np.inf, basis[:0], zeros)
    matrix = build_vote_matrix(votes, references)
    sample = Sample(np.arange(VOTE_COUNT), np.zeros(VOTE_COUNT, np.int64), ones, 0 * ones, matrix, ones)
    tolerance = Tolerance(zeros[:2], np.zeros(3, np.bool_))
    return fit_probes(
        RuleConfig(),
        sample,
        references,
        zeros,
        tolerance,
        0.0,
        0,
        0.1,
    )


def test_basis_reveals_a_group_that_honest_variance_hides():
    rng = np.random.default_rng(0)
    basis = np.linalg.qr(rng.standard_normal((BIT_COUNT, 20), np.float32))[0].T
    votes = 0.6 * rng.standard_normal((VOTE_COUNT, BIT_COUNT), np.float32)
    votes += 10 * rng.standard_normal((VOTE_COUNT, 20), np.float32) @ basis
    votes[:30] += 0.3
    assert fit_votes(votes, basis[:0]).assessment.trust.min() == 1
    assert np.flatnonzero(fit_votes(votes, basis).assessment.trust < 0.5).tolist() == list(range(30))


def test_fitted_votes_of_pure_noise_score_like_unseen_votes():
    fitted, unseen = 0.6 * np.random.default_rng(1).standard_normal((2, VOTE_COUNT, BIT_COUNT), np.float32)
    fit = fit_votes(fitted, np.zeros((0, BIT_COUNT), np.float32))
    priors = replace(fit.priors, self_terms=0 * fit.priors.self_terms)
    expected = compute_trust(RuleConfig(), fit.probes, unseen, priors).deviations.mean()
    assert 0.7 < fit.assessment.deviations.mean() / expected < 2


def test_directions_round_trip_at_4_bits():
    directions = np.random.default_rng(2).standard_normal((3, 101), np.float32)
    rounded = round_directions(directions)
    assert len(encode_directions(rounded)) == 3 * 51
    np.testing.assert_allclose(decode_directions(encode_directions(rounded), 101), rounded, rtol=1e-6)
    assert np.corrcoef(directions.ravel(), rounded.ravel())[0, 1] > 0.98
