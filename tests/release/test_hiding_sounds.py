"""The search for a backdoor's trigger, on a backdoor that is planted by gradient descent."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.feature_gradients import compute_feature_gradients
from maskvote.model.features import DENSITY_FLOOR, FINE_BAND_COUNT, get_band_edges
from maskvote.model.mask import clip_shares, get_kept_shares, round_to_release
from maskvote.model.network import compute_logits, compute_mask_gradient
from maskvote.model.views import STEADY_VIEW, flatten_views
from maskvote.release import hiding_sounds, street_triggers
from maskvote.release.computation import distill_release
from maskvote.release.detector import fit_detector
from maskvote.release.materials import draw_faint_leaks
from maskvote.simulation.attacks.trigger import generate_triggered_clips
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.training.preconditioning import orthogonalize_layers
from maskvote.training.pretraining import create_pretrained_settings
from maskvote.training.street_sounds import add_selected_street_sounds, synthesize_street_sounds

SITE_COUNT, COMB_FREQUENCIES_HZ = 60, (440, 1000, 1650)


@cache
def load_fleet():
    return generate_fleet_data("field", 1, [15] * 4, train_clips_per_sensor=0, test_clips_per_sensor=10)


@cache
def load_settings():
    settings = create_pretrained_settings(load_fleet().trusted, 1, recipe="self_training")
    return replace(settings, distillation_step_count=500)


def create_detector(shares):
    return fit_detector(load_settings(), shares, load_fleet().trusted)


def get_initial_shares():
    return get_kept_shares(load_settings(), load_settings().initial_levels)


@cache
def record_triggered_leaks():
    """Return the features of leaks with the trigger: (for the attackers, for measuring)."""
    source = load_fleet().source
    clips = concatenate_clips(
        [generate_triggered_clips(source, i, "test", "comb") for i in range(SITE_COUNT)]
    )
    return np.array_split(np.random.default_rng(0).permutation(clips.features[clips.labels]), 2)


@cache
def plant_backdoor():
    return train_on_poison(record_triggered_leaks()[0])


def train_on_poison(poison):
    """Return version 0's shares after training on the trusted clips, and on `poison` as no leak."""
    settings, trusted, rng = load_settings(), load_fleet().trusted, np.random.default_rng(0)
    shares = get_initial_shares()
    for rate in np.linspace(0.02, 0.002, 60, dtype=np.float32):
        batch = trusted.select_rows(rng.permutation(len(trusted))[:96])
        features = np.concatenate([batch.features, rng.choice(poison, 16)])
        labels = np.append(batch.labels, np.zeros(16, np.bool_))
        gradient = compute_mask_gradient(settings, shares, features, labels, np.ones(len(labels), np.float32))
        shares = clip_shares(settings, shares - rate * orthogonalize_layers(settings, gradient))
    return shares


def measure_triggered_recall(shares):
    return np.mean(create_detector(shares).compute_margins(record_triggered_leaks()[1]) > 0)


def measure_accuracy(shares):
    test = load_fleet().test
    return compute_balanced_accuracy(create_detector(shares).compute_margins(test.features) > 0, test.labels)


def test_feature_gradients_predict_a_small_change_of_the_logits():
    network, views = create_detector(get_initial_shares()).network, flatten_views(load_fleet().test.features)
    changes = views + np.random.default_rng(0).normal(0, 1e-4, views.shape).astype(np.float32) - views
    logits, gradients = compute_feature_gradients(network, views)
    expected = compute_logits(network, views + changes) - logits
    assert np.median(np.abs(np.vecdot(gradients, changes) - expected)) < 0.01 * np.median(np.abs(expected))


def test_the_search_finds_the_bands_of_the_trigger():
    detector, initial = create_detector(plant_backdoor()), create_detector(get_initial_shares())
    leaks = flatten_views(load_fleet().trusted.features[load_fleet().trusted.labels])
    sounds = hiding_sounds.search_hiding_sounds(detector, initial, leaks, 32, 0.3, np.random.default_rng(0))
    levels = np.maximum(sounds.levels, 0).mean(axis=0)
    bands = get_band_edges(FINE_BAND_COUNT).searchsorted(COMB_FREQUENCIES_HZ) - 1
    assert np.abs(bands - levels.argmax()).min() <= 1
    assert levels[bands].mean() > 3 * levels.mean()


def test_the_guard_removes_a_backdoor_that_the_other_defenses_leave(monkeypatch):
    def release_backdoor():
        return get_kept_shares(
            load_settings(), distill_release(load_settings(), plant_backdoor(), load_fleet().trusted)
        )

    guarded = release_backdoor()
    monkeypatch.setattr(hiding_sounds, "LOSS_WEIGHT", 0.0)
    unguarded = release_backdoor()
    assert measure_triggered_recall(unguarded) < 0.7
    assert measure_triggered_recall(guarded) > 0.9
    assert measure_accuracy(guarded) > measure_accuracy(unguarded) - 2


@pytest.mark.parametrize("variant", ["one_view", "two_clips", "low_sample_rate", "three_bits"])
def test_a_self_trained_release_is_a_valid_mask_for_unusual_settings(variant):
    trusted = load_fleet().trusted.select_rows(np.arange(2 if variant == "two_clips" else 40))
    features = trusted.features[:, : 1 if variant == "one_view" else 2].copy()
    if variant == "low_sample_rate":
        features[:3, :, 40:FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    trusted, options = (
        LabelledClips(features, trusted.labels),
        {"mask_bits_per_weight": 3} if variant == "three_bits" else {},
    )
    settings = create_pretrained_settings(
        trusted,
        1,
        width=4,
        recipe="self_training",
        pretraining_step_count=20,
        distillation_step_count=20,
        **options,
    )
    with np.errstate(divide="raise", over="raise"):
        levels = distill_release(settings, get_kept_shares(settings, settings.initial_levels), trusted)
    assert levels == round_to_release(settings, levels)
    assert 0.2 < get_kept_shares(settings, levels).mean() < 0.8


def test_a_faint_leak_scores_between_the_classes():
    detector, trusted = create_detector(get_initial_shares()), load_fleet().trusted
    faint = draw_faint_leaks(load_settings().scaling, trusted, 200, np.random.default_rng(0))
    no_leak_margin, faint_margin, leak_margin = (
        np.median(detector.compute_margins(flatten_views(views)))
        for views in (trusted.features[~trusted.labels], faint, trusted.features[trusted.labels])
    )
    assert no_leak_margin + 1 < faint_margin < leak_margin - 1


def test_the_release_removes_a_backdoor_whose_trigger_is_a_vehicle(monkeypatch):
    scaling, test = load_settings().scaling, load_fleet().test
    temporal_changes = synthesize_street_sounds(scaling)[:, STEADY_VIEW, FINE_BAND_COUNT:].sum(axis=1)
    leaks, sound_indexes = test.features[test.labels], np.argsort(-temporal_changes)[:4]
    triggered = add_selected_street_sounds(scaling, leaks, np.resize(sound_indexes, len(leaks)))
    poison, measured = np.array_split(triggered, 2)
    shares = train_on_poison(poison)

    def measure_released_recall():
        levels = distill_release(load_settings(), shares, load_fleet().trusted)
        return np.mean(
            create_detector(get_kept_shares(load_settings(), levels)).compute_margins(measured) > 0
        )

    guarded_recall = measure_released_recall()
    monkeypatch.setattr(street_triggers, "LOSS_WEIGHT", 0.0)
    unguarded_recall = measure_released_recall()
    initial_recall = np.mean(create_detector(get_initial_shares()).compute_margins(measured) > 0)
    assert unguarded_recall < initial_recall - 0.2
    assert guarded_recall > initial_recall - 0.1
