import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.aggregation.history import decode_history, resize_history
from maskvote.aggregation.probe_fitting import compute_weighted_median, fit_probes
from maskvote.aggregation.quantization import decode_directions, encode_directions, round_directions
from maskvote.aggregation.whitening import whiten_rows


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(-50, 50), st.integers(1, 4)), min_size=1, max_size=20))
def test_weighted_median_equals_the_median_of_repeated_values(pairs):
    values, weights = np.array(pairs).T
    actual = compute_weighted_median(values[:, None].astype(np.float32), weights.astype(np.float32))
    assert actual[0] == np.median(np.repeat(values, weights))


def test_whitening_reveals_a_group_that_honest_variance_hides():
    rng = np.random.default_rng(0)
    anchors = np.linalg.qr(rng.standard_normal((600, 41)))[0].T.astype(np.float32)
    anchors, attack = anchors[:40], anchors[40]
    rows = (rng.standard_normal((400, 600)) + 8 * rng.standard_normal((400, 40)) @ anchors).astype(np.float32)
    rows[:50] += 10 * attack
    history, weights = decode_history(resize_history(b"", 400)), np.ones(400, np.float32)
    separations = []
    for known_anchors in (anchors, anchors[:4]):
        fit = fit_probes(whiten_rows(rows.copy(), weights, known_anchors, None), history, *anchors[:2])
        separations.append(np.abs((fit.deviations / fit.scales)[:50].mean(axis=0)).max())
    assert separations[0] > 4 > separations[1]


def test_fitted_rows_of_pure_noise_score_like_unseen_rows_and_ignore_their_history():
    rng = np.random.default_rng(1)
    rows, unseen, anchors = (rng.standard_normal((count, 2000), np.float32) for count in (400, 400, 8))
    history = decode_history(resize_history(b"", 400)).copy()
    history["scores"] = rng.normal(0, 10, history["scores"].shape)
    fixed = rng.standard_normal((2, 2000), np.float32)
    fit = fit_probes(whiten_rows(rows, np.ones(400, np.float32), anchors, None), history, *fixed)
    np.testing.assert_allclose(fit.deviations.std(axis=0), (unseen @ fit.directions.T).std(axis=0), rtol=0.2)
    correlations = np.corrcoef(fit.deviations.T, history["scores"].T).diagonal(history["scores"].shape[1])
    assert np.abs(correlations).max() < 0.25  # the echo is subtracted to first order


def test_directions_round_trip_at_4_bits():
    directions = np.random.default_rng(2).standard_normal((3, 1001), np.float32)
    rounded = round_directions(directions)
    encoded = encode_directions(rounded)
    assert len(encoded) == 3 * 501
    np.testing.assert_array_equal(decode_directions(encoded, 1001), rounded)
    assert np.corrcoef(rounded.ravel(), directions.ravel())[0, 1] > 0.99
