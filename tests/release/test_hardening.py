"""The trigger search finds harmful sounds, and the mask correction undoes a backdoor."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.aggregation import rounds
from maskvote.aggregation.pseudo_counts import PseudoCounts
from maskvote.aggregation.reference_vectors import compute_reference_vectors
from maskvote.model.clips import LabelledClips
from maskvote.model.features import TEMPORAL_STATISTIC_COUNT
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import apply_mask, compute_mask_gradient, compute_scores
from maskvote.release import hardening
from maskvote.release.hardening import compute_hardening, decode_sounds
from maskvote.release.trigger_search import (
    FAMILIES,
    KEPT_SOUND_COUNT,
    compute_drop_gradients,
    measure_drops,
    search_triggers,
)
from maskvote.simulation.attacks.trigger import add_trigger
from maskvote.training.local_training import rotate_layers
from maskvote.training.optimizer import apply_tally, create_publication, get_momentum
from tests.aggregation.round_harness import load_initial_state, load_settings, load_trusted_clips

SOUND_COUNT = len(FAMILIES) * KEPT_SOUND_COUNT


def load_leaks():
    return load_trusted_clips().select_rows(load_trusted_clips().labels)


def compute_backdoor_direction(publication, trigger):
    """Return the signs of the mask gradient that lowers triggered leaks relative to clean ones."""
    leaks, mask = load_leaks(), get_kept_shares(publication)
    clean, triggered = (
        sum(
            sign
            * compute_mask_gradient(load_settings(), mask, features, labels, np.ones(len(leaks), np.float32))
            for sign, labels in ((1, ~leaks.labels), (-1, leaks.labels))
        )
        for features in (leaks.features, add_trigger(leaks, trigger).features)
    )
    return np.sign(rotate_layers(load_settings(), clean - triggered))


def run_hardening(publication, momentum, triggers=b""):
    arguments = (load_settings(), publication, load_trusted_clips())
    return compute_hardening(*arguments, compute_reference_vectors(*arguments).anchors, momentum, triggers)


def measure_trigger_drop(mask, trigger):
    clean, triggered = (
        compute_scores(load_settings(), mask, clips.features)
        for clips in (load_leaks(), add_trigger(load_leaks(), trigger))
    )
    return np.mean(clean - triggered)


def train_under_attack(trigger, is_hardened, step_scale=0.3):
    """Return the publication after 12 rounds whose tallies hold nothing but the attack."""
    training_settings, trusted = load_settings(), load_trusted_clips()
    optimizer, correction, triggers = load_initial_state().optimizer, None, b""
    for _ in range(12):
        publication = create_publication(training_settings, optimizer, trusted)
        if is_hardened:
            correction, triggers = run_hardening(publication, get_momentum(optimizer), triggers)
        tally = 0.01 * compute_backdoor_direction(publication, trigger)
        optimizer = apply_tally(training_settings, optimizer, tally, step_scale, correction=correction)
    return create_publication(training_settings, optimizer, trusted)


def test_drop_gradients_match_finite_differences():
    network = apply_mask(load_settings(), get_kept_shares(load_initial_state().publication))
    leaks, band_count = load_leaks().features, load_settings().scaling.band_count
    sound = np.append(np.random.default_rng(0).uniform(0, 1, band_count), [0, 0, 0]).astype(np.float32)
    steps = 0.01 * np.eye(len(sound), dtype=np.float32)
    expected = (
        measure_drops(network, leaks, sound + steps) - measure_drops(network, leaks, sound - steps)
    ) / 0.02
    gradient = compute_drop_gradients(network, leaks, sound[None])[0]
    for part in (slice(band_count), slice(band_count, None)):
        assert np.linalg.norm(gradient[part] - expected[part]) < 0.1 * np.linalg.norm(expected[part])


@pytest.mark.parametrize("trigger", ["tone", "loud_tone", "pulsed_tone"])
def test_correction_anticipates_a_backdoor_in_a_noisy_momentum(trigger):
    publication = load_initial_state().publication
    direction, mask = compute_backdoor_direction(publication, trigger), get_kept_shares(publication)
    noise = np.random.default_rng(0).standard_normal(len(direction), np.float32)
    drop, control_drop = (
        measure_trigger_drop(mask + run_hardening(publication, momentum)[0], trigger)
        for momentum in (direction + noise, noise)
    )
    assert drop < control_drop - 0.4


def test_ascent_finds_larger_drops_than_random_sounds_in_every_family(monkeypatch):
    network = apply_mask(load_settings(), get_kept_shares(load_initial_state().publication))
    leaks, no_sounds = load_leaks().features, decode_sounds(b"", load_settings().scaling.band_count)

    def search_largest_drops():
        sounds = search_triggers(network, leaks, no_sounds, np.random.default_rng(0))
        return measure_drops(network, leaks, sounds).reshape(len(FAMILIES), -1).max(axis=1)

    drops = search_largest_drops()
    monkeypatch.setattr("maskvote.release.trigger_search.ASCENT_STEP_COUNT", 0)
    assert (drops > search_largest_drops()).all()


@pytest.mark.parametrize("trigger", ["tone", "comb", "band_noise", "pulsed_tone"])
def test_hardening_keeps_the_scores_of_triggered_leaks_under_attack(trigger):
    undefended_drop, hardened_drop = (
        measure_trigger_drop(get_kept_shares(train_under_attack(trigger, is_hardened)), trigger)
        for is_hardened in (False, True)
    )
    assert undefended_drop > 3
    assert hardened_drop < 0.2 * undefended_drop


def test_clean_clips_limit_the_change_of_clean_scores(monkeypatch):
    publication = train_under_attack("tone", is_hardened=False, step_scale=0.1)
    mask, features = get_kept_shares(publication), load_trusted_clips().features

    def measure_score_change():
        corrected = mask + run_hardening(publication, np.zeros_like(mask))[0]
        before, after = (compute_scores(load_settings(), shares, features) for shares in (mask, corrected))
        return np.sqrt(np.mean((after - before) ** 2))

    change = measure_score_change()
    monkeypatch.setattr(hardening, "CLEAN_WEIGHT", 0.0)
    assert 0 < change < 0.5 * measure_score_change()


def test_correction_falls_to_zero_without_a_backdoor():
    publication, triggers, rms_values = load_initial_state().publication, b"", []
    training_settings, optimizer = load_settings(), load_initial_state().optimizer
    rng, trusted = np.random.default_rng(0), load_trusted_clips()
    for _ in range(12):
        correction, triggers = run_hardening(publication, get_momentum(optimizer), triggers)
        tally = rng.normal(0, 0.05, training_settings.weight_count)
        optimizer = apply_tally(training_settings, optimizer, tally, 0.3, correction=correction)
        publication = create_publication(training_settings, optimizer, trusted)
        rms_values.append(np.sqrt(np.mean(correction**2)))
    assert np.mean(rms_values[-4:]) < 0.3 * rms_values[0]


@pytest.mark.parametrize("vote_weight", [0, 100])
def test_round_applies_the_correction_only_with_votes(vote_weight):
    training_settings, trusted, state = load_settings(), load_trusted_clips(), load_initial_state()
    correction = rounds.prepare_round(training_settings, state, trusted, 1).guidance.mask_correction
    totals = np.full(training_settings.weight_count, vote_weight, np.float32)
    plain, corrected = (
        rounds.advance_state(
            training_settings, state, PseudoCounts(0.1 * totals, totals), 100, trusted, mask_correction=data
        )[0].optimizer.positions
        for data in (b"", correction)
    )
    difference = np.frombuffer(corrected, "<f2") - np.frombuffer(plain, "<f2")
    expected = np.frombuffer(correction, "<f4")
    assert np.median(np.abs(expected)) > 0.005
    assert np.median(np.abs(difference - expected * bool(vote_weight))) < 0.001


@pytest.mark.parametrize("label", [False, True])
def test_trusted_clips_of_one_class_give_no_correction(label):
    features, weight_count = load_trusted_clips().features, load_settings().weight_count
    trusted, vectors = (
        LabelledClips(features, np.full(len(features), label)),
        np.ones((2, weight_count), np.float32),
    )
    correction, triggers = compute_hardening(
        load_settings(), load_initial_state().publication, trusted, vectors, vectors[0], b""
    )
    assert not correction.any() and triggers == b""


@settings(derandomize=True, deadline=None, max_examples=15)
@given(st.binary(min_size=1, max_size=8), st.sampled_from([0, 0, 0, -1, 1]))
def test_any_stored_triggers_give_a_finite_bounded_correction(pattern, size_error):
    training_settings, band_count = load_settings(), load_settings().scaling.band_count
    size = SOUND_COUNT * (band_count + TEMPORAL_STATISTIC_COUNT) + size_error
    correction, triggers = run_hardening(
        load_initial_state().publication,
        np.ones(training_settings.weight_count, np.float32),
        (pattern * size)[:size],
    )
    assert np.sqrt(np.mean(correction**2)) <= hardening.CORRECTION_STEP_COUNT * hardening.CORRECTION_RATE
    norms = np.linalg.norm(decode_sounds(triggers, band_count)[:, :band_count], axis=1)
    assert norms == pytest.approx(np.repeat([family[1] for family in FAMILIES], KEPT_SOUND_COUNT), abs=0.1)
