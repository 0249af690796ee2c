"""The attack on the persistence prior, in one round of a small fleet of the family `persistent`."""

from dataclasses import replace
from functools import cache

import numpy as np

from maskvote.aggregation.round_state import initialize_state
from maskvote.model.clips import LabelledClips, concatenate_clips, list_training_rows
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.settings import create_settings
from maskvote.model.views import STEADY_VIEW
from maskvote.simulation.attacks.persistent_noise import raise_persistent_noise, select_target_clips
from maskvote.simulation.attacks.view import AttackView
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.simulation.scenario import Attack

ATTACKER_COUNT, STEP_SIZE = 8, 0.01


@cache
def create_view():
    fleet = generate_fleet_data(
        "persistent",
        1,
        (5,) * 4,
        0.2,
        train_clips_per_sensor=16,
        test_clips_per_sensor=1,
        trusted_clip_count=48,
    )
    settings = create_settings(fleet.trusted, 1, mask_bits_per_weight=3)
    publication = initialize_state(settings, fleet.trusted).publication
    indexes, votes = (
        np.arange(ATTACKER_COUNT),
        np.zeros((ATTACKER_COUNT, settings.vote_bit_count), np.float32),
    )
    context = (Attack(kind="persistent_noise"), 1, settings, publication, fleet)
    return AttackView(*context, indexes, votes, indexes, votes, np.random.default_rng(0))


def craft_votes(**fleet_fields):
    view = create_view()
    fleet = replace(view.fleet, **fleet_fields)
    return raise_persistent_noise(replace(view, fleet=fleet, rng=np.random.default_rng(0)))


def compute_score_change(direction, features):
    view = create_view()
    shares = get_kept_shares(view.settings, view.publication.levels)
    moved = shares.copy()
    moved[view.settings.voted_indexes] += STEP_SIZE * direction
    return np.mean(
        compute_scores(view.settings, moved, features) - compute_scores(view.settings, shares, features)
    )


def test_votes_raise_the_target_noises_in_the_steady_view_too_and_more_than_other_clips():
    view, direction = create_view(), craft_votes().mean(axis=0)
    sites = list(view.fleet.train)
    targets = select_target_clips(view, sites)
    assert len(targets)
    assert not targets.labels.any()
    other_change = abs(compute_score_change(direction, concatenate_clips(sites).features))
    assert compute_score_change(direction, targets.features) > other_change
    assert compute_score_change(direction, targets.features[:, [STEADY_VIEW]]) > other_change


def test_votes_do_not_depend_on_the_secret_clips():
    trusted = create_view().fleet.trusted
    features, shared_rows = trusted.features + 1, list_training_rows(trusted)
    assert len(shared_rows) < len(trusted)
    features[shared_rows] = trusted.features[shared_rows]
    np.testing.assert_array_equal(craft_votes(trusted=replace(trusted, features=features)), craft_votes())


def test_attackers_vote_honestly_if_no_site_has_a_clip_without_a_leak():
    view = create_view()
    leaks = [LabelledClips(clips.features, np.ones_like(clips.labels)) for clips in view.fleet.train]
    np.testing.assert_array_equal(craft_votes(train=leaks), view.own)
