import msgspec
import numpy as np

from maskvote.model.clips import subsample_clips
from maskvote.model.mask import TOP_LEVEL
from maskvote.training import pretraining
from maskvote.training.optimizer import apply_posterior, get_positions, initialize_optimizer
from tests.aggregation.fleet_harness import load_fleet, load_genesis, measure_test_accuracy


def test_augmentation_improves_the_pretrained_mask(monkeypatch):
    settings, genesis, _ = load_genesis()
    monkeypatch.setattr(pretraining, "augment_clips", lambda scaling, features, *_: features)
    plain = initialize_optimizer(msgspec.structs.replace(settings, initial_levels=b""), load_fleet().trusted)
    assert measure_test_accuracy(settings, genesis) > measure_test_accuracy(settings, plain) + 1


def test_regularization_improves_the_mask_of_few_clips_and_leaves_that_of_many(monkeypatch):
    def measure_accuracy(clip_count, seed):
        trusted = subsample_clips(load_fleet().trusted, clip_count)
        settings = pretraining.create_pretrained_settings(trusted, seed, width=16)
        return measure_test_accuracy(settings, initialize_optimizer(settings, trusted))

    settings = msgspec.structs.replace(load_genesis()[0], pretraining_step_count=5)
    monkeypatch.setattr(pretraining, "STREET_SOUND_SHARE", 0)  # They regularize too.
    shares = pretraining.pretrain_mask(settings, load_fleet().trusted)
    regularized = [measure_accuracy(40, seed) for seed in range(3)]
    monkeypatch.setattr(pretraining, "SCARCE_CLIP_COUNTS", (0, 1))
    np.testing.assert_array_equal(pretraining.pretrain_mask(settings, load_fleet().trusted), shares)
    monkeypatch.setattr(pretraining, "MATERIAL_SHARES", (0.001, 0.001))
    assert np.mean(regularized) > np.mean([measure_accuracy(40, seed) for seed in range(3)]) + 2
    assert np.mean(regularized) > 85


def test_pretraining_is_deterministic_and_accepts_clips_without_a_no_leak_label():
    settings, trusted = (
        msgspec.structs.replace(load_genesis()[0], pretraining_step_count=5),
        load_fleet().trusted,
    )
    for clips in (trusted, trusted.select_rows(trusted.labels)):
        first, second = (pretraining.pretrain_mask(settings, clips) for _ in range(2))
        assert np.isfinite(first).all()
        np.testing.assert_array_equal(first, second)


def test_pretraining_starts_again_after_a_dead_layer(monkeypatch):
    settings, genesis, _ = load_genesis()
    results = iter([np.zeros(settings.weight_count, np.float32), get_positions(genesis)])
    monkeypatch.setattr(pretraining, "_train_shares", lambda *_: next(results))
    np.testing.assert_array_equal(
        pretraining.pretrain_mask(settings, load_fleet().trusted), get_positions(genesis)
    )


def test_layers_without_votes_are_binary_and_never_change():
    settings, genesis, _ = load_genesis()
    state = apply_posterior(settings, genesis, np.random.default_rng(0).random(settings.vote_bit_count))
    before, after = (
        np.delete(np.frombuffer(item.levels, np.uint8), settings.voted_indexes) for item in (genesis, state)
    )
    assert set(before) == {0, TOP_LEVEL}
    assert state.levels != genesis.levels
    np.testing.assert_array_equal(before, after)
