"""What the cloud derives from the trusted clips: the basis and the trusted vote."""

import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.reference_vectors import compute_clip_votes, compute_reference_vectors
from maskvote.aggregation.rounds import initialize_state
from maskvote.model.clips import LabelledClips
from maskvote.release.gate import split_trusted_clips
from maskvote.training import local_training as training
from maskvote.training import pretraining
from tests.aggregation.round_harness import load_initial_state, load_settings, load_trusted_clips


def test_batched_clip_votes_equal_the_votes_of_single_clip_sensors(monkeypatch):
    monkeypatch.setattr(training, "MAX_SHIFT", 0)
    monkeypatch.setattr(training, "FULL_VOTE_ERROR", 1e-9)
    settings, publication, features = (
        load_settings(),
        load_initial_state().publication,
        load_trusted_clips().features[:, [0, 0]],
    )
    clips = [LabelledClips(features[row : row + 1], np.array([False])) for row in range(6)]
    expected = training.compute_expected_votes(settings, publication, clips)
    np.testing.assert_allclose(
        compute_clip_votes(settings, publication, features[:6])[1], expected, atol=2e-3
    )


def test_basis_is_orthonormal_and_captures_as_much_as_an_exact_decomposition():
    settings, publication, trusted = load_settings(), load_initial_state().publication, load_trusted_clips()
    basis = compute_reference_vectors(RuleConfig(basis_size=48), settings, publication, trusted).basis
    votes = compute_clip_votes(settings, publication, trusted.features)[1]
    np.testing.assert_allclose(basis @ basis.T, np.eye(2 * 48), atol=1e-3)
    basis = basis[:48]  # The other rows come from variations of the clips.
    assert (
        np.square(votes @ basis.T).sum() > 0.98 * np.square(np.linalg.svd(votes, compute_uv=False)[:48]).sum()
    )


@pytest.mark.parametrize(
    "scarce_clip_counts",
    [
        pytest.param((0, 1), id="pretrained_as_with_many_clips"),
        pytest.param(
            pretraining.SCARCE_CLIP_COUNTS,
            id="default_network",
            marks=pytest.mark.xfail(strict=True, reason="README.md#known-issues"),
        ),
    ],
)
def test_each_benefit_direction_follows_the_labels_of_its_own_clips(monkeypatch, scarce_clip_counts):
    monkeypatch.setattr(pretraining, "SCARCE_CLIP_COUNTS", scarce_clip_counts)
    settings, trusted = load_settings.__wrapped__(), load_trusted_clips()
    publication = initialize_state(settings, trusted).publication
    inverted = LabelledClips(trusted.features, ~trusted.labels)
    references = compute_reference_vectors(RuleConfig(), settings, publication, inverted)
    directions = (references.shared_vote, references.trusted_vote)
    for direction, clips in zip(directions, split_trusted_clips(inverted), strict=True):
        expected = training.compute_expected_vote(settings, publication, clips)
        assert np.corrcoef(direction, expected)[0, 1] > 0.5
