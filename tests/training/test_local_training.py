import msgspec
import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.model.features import DENSITY_FLOOR, FEATURE_COUNT
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import compute_mask_gradient, split_layers
from maskvote.model.settings import TINY_NETWORK, TrainingSettings, create_settings, select_shared_clips
from maskvote.training.local_training import (
    compute_clip_gradients,
    compute_expected_vote,
    compute_expected_votes,
    get_clip_weights,
    rotate_layers,
)
from maskvote.training.optimizer import create_publication, initialize_optimizer
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def test_every_vote_is_a_bounded_descent_direction():
    settings, _, publication = load_genesis()
    mask = get_kept_shares(publication)
    for clips in load_fleet().train[:20]:
        vote = compute_expected_vote(settings, publication, clips)
        gradient = compute_mask_gradient(
            settings, mask, clips.features, clips.labels, get_clip_weights(clips.labels)
        )
        assert np.abs(vote).max() <= 1
        assert rotate_layers(settings, vote) @ gradient < -0.2 * np.linalg.norm(vote) * np.linalg.norm(
            gradient
        )


@pytest.mark.parametrize("overrides", [{}, TINY_NETWORK, {"channel_counts": (3, 1), "hidden_count": 1}])
def test_rotation_is_the_hartley_transform_of_each_layer_and_its_own_inverse(overrides):
    settings = msgspec.structs.replace(load_genesis()[0], **overrides)
    direction = np.random.default_rng(0).standard_normal(settings.weight_count, np.float32)
    rotated = rotate_layers(settings, direction)
    for layer, result in zip(split_layers(settings, direction), split_layers(settings, rotated), strict=True):
        angles = 2 * np.pi * np.outer(np.arange(layer.size), np.arange(layer.size)) / layer.size
        expected = (np.cos(angles) + np.sin(angles)) @ layer.ravel() / layer.size**0.5
        np.testing.assert_allclose(result.ravel(), expected, atol=1e-4)
    np.testing.assert_allclose(rotate_layers(settings, rotated), direction, atol=1e-4)


def test_clip_gradient_points_along_the_vote_of_that_clip_labelled_no_leak():
    (settings, _, publication), features = load_genesis(), load_fleet().trusted.features[:1]
    vote = compute_expected_vote(settings, publication, LabelledClips(features, np.array([False])))
    _, gradients = compute_clip_gradients(settings, publication, features)
    for layer, gradient in zip(split_layers(settings, vote), gradients, strict=True):
        assert np.corrcoef(layer.ravel(), gradient[0])[0, 1] > 0.9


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
    settings = create_settings(trusted, 0)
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
