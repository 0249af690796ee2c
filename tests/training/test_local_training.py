import msgspec
import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.model.features import DENSITY_FLOOR, FEATURE_COUNT
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import compute_mask_gradient
from maskvote.model.settings import TrainingSettings, create_settings, select_shared_clips
from maskvote.training.local_training import (
    can_vote,
    compute_clip_votes,
    compute_expected_vote,
    compute_expected_votes,
    select_voted_weights,
)
from maskvote.training.optimizer import create_publication, initialize_optimizer
from maskvote.training.whitening import get_whiteners
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def test_every_vote_is_a_bounded_descent_direction():
    settings, _, publication = load_genesis()
    mask = get_kept_shares(settings, publication.levels)
    for clips in load_fleet().train[:20]:
        vote = compute_expected_vote(settings, publication, clips)
        gradient = compute_mask_gradient(
            settings, mask, clips.features, clips.labels, np.ones(len(clips), np.float32)
        )
        assert np.abs(vote).max() <= 1
        gradient = select_voted_weights(settings, gradient)
        assert vote @ gradient < -0.2 * np.linalg.norm(vote) * np.linalg.norm(gradient)


def test_clip_vote_points_along_the_vote_on_that_clip_labelled_no_leak():
    (settings, _, publication), features = load_genesis(), load_fleet().trusted.features[:1]
    vote = compute_expected_vote(settings, publication, LabelledClips(features, np.array([False])))
    assert np.corrcoef(vote, compute_clip_votes(settings, publication, features)[1][0])[0, 1] > 0.8


def test_sensor_with_too_few_clips_abstains():
    settings, clips = load_genesis()[0], load_fleet().train[0]
    assert can_vote(settings, clips.select_rows(slice(settings.min_vote_clip_count)))
    assert not can_vote(settings, clips.select_rows(slice(settings.min_vote_clip_count - 1)))


def test_whitening_is_fixed_at_version_0_and_well_conditioned():
    settings = load_genesis()[0]
    whiteners = get_whiteners(settings, settings.initial_levels)
    for first, later in zip(whiteners, get_whiteners(settings, bytes(settings.weight_count)), strict=True):
        np.testing.assert_array_equal(first.left, later.left)
        assert max(np.linalg.cond(first.left), np.linalg.cond(first.right)) < 30


def test_batched_votes_equal_single_votes():
    (settings, _, publication), fleet = load_genesis(), load_fleet()
    shared = [select_shared_clips(fleet.trusted, index) for index in range(8)]
    for index, vote in enumerate(compute_expected_votes(settings, publication, fleet.train[:8], shared)):
        single = compute_expected_vote(settings, publication, fleet.train[index], shared[index])
        np.testing.assert_array_equal(vote, single)


def test_shared_clips_fill_in_only_a_missing_class():
    (settings, _, publication), trusted = load_genesis(), load_fleet().trusted
    shared, mixed = select_shared_clips(trusted, 3), trusted.select_rows(slice(40))
    for clips, is_changed in (
        (mixed, False),
        (mixed.select_rows(~mixed.labels), True),
        (mixed.select_rows(mixed.labels), True),
    ):
        votes = [compute_expected_vote(settings, publication, clips, extra) for extra in (None, shared)]
        assert (votes[0] != votes[1]).any() == is_changed


def test_sensor_without_clips_expects_zero():
    (settings, _, publication), trusted = load_genesis(), load_fleet().trusted
    assert not compute_expected_vote(settings, publication, trusted.select_rows(slice(0)), trusted).any()


@pytest.mark.parametrize("value", [0.0, np.log(DENSITY_FLOOR)])
def test_two_identical_trusted_clips_give_finite_votes(value):
    trusted = LabelledClips(np.full((2, FEATURE_COUNT), value, np.float32), np.array([True, False]))
    settings = create_settings(trusted, 0, width=2)
    publication = create_publication(settings, initialize_optimizer(settings, trusted), trusted)
    assert np.isfinite(publication.threshold)
    for clips in (trusted, load_fleet().train[0]):
        assert np.isfinite(compute_expected_vote(settings, publication, clips)).all()


def test_trusted_clips_of_one_class_are_refused():
    trusted = load_fleet().trusted
    with pytest.raises(InputError, match="0 leak and 100 no_leak"):
        create_settings(trusted.select_rows(~trusted.labels), 0)


def test_settings_survive_msgpack():
    settings = load_genesis()[0]
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(settings), type=TrainingSettings) == settings
