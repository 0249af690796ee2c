import msgspec
import numpy as np

from maskvote.training import pretraining
from maskvote.training.optimizer import initialize_optimizer
from tests.aggregation.fleet_harness import load_fleet, load_genesis, measure_test_accuracy


def test_varied_recordings_improve_the_pretrained_mask(monkeypatch):
    settings, genesis, _ = load_genesis()
    monkeypatch.setattr(pretraining, "vary_recordings", lambda scaling, features, noise, rng: features)
    plain = initialize_optimizer(msgspec.structs.replace(settings, initial_levels=b""), load_fleet().trusted)
    assert measure_test_accuracy(settings, genesis) > measure_test_accuracy(settings, plain) + 1


def test_pretraining_is_deterministic_and_accepts_clips_without_a_no_leak_label():
    settings, trusted = (
        msgspec.structs.replace(load_genesis()[0], pretraining_step_count=5),
        load_fleet().trusted,
    )
    for clips in (trusted, trusted.select_rows(trusted.labels)):
        first, second = (pretraining.pretrain_mask(settings, clips) for _ in range(2))
        assert np.isfinite(first).all()
        np.testing.assert_array_equal(first, second)
