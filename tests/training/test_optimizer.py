from functools import cache

import msgspec
import numpy as np
import pytest

from maskvote.model.mask import LEVEL_COUNT
from maskvote.model.settings import TINY_NETWORK, create_settings
from maskvote.training.convergence import EARLIEST_CONVERGED_STEP, PlateauState, has_converged, record_error
from maskvote.training.optimizer import (
    COOLDOWN_STEP_COUNT,
    apply_posterior,
    get_learning_rate,
    initialize_optimizer,
    is_schedule_finished,
    restart_optimizer,
)
from tests.aggregation.fleet_harness import (
    load_fleet,
    load_genesis,
    measure_test_accuracy,
    train_until_finished,
)


@cache
def train_default_schedule():
    settings, state, _ = load_genesis()
    return train_until_finished(settings, state, load_fleet().train)


def find_converged_step(errors):
    state = PlateauState()
    for step, error in enumerate(errors, 1):
        state = record_error(state, error)
        if has_converged(state):
            return step
    return None


def test_federated_rounds_improve_on_the_pretrained_mask():
    settings, genesis, _ = load_genesis()
    states = train_default_schedule()
    assert len(states) == settings.round_count
    assert max(states[-1].levels) < LEVEL_COUNT
    assert measure_test_accuracy(settings, genesis) > 60
    assert measure_test_accuracy(settings, states[-1]) > max(91, measure_test_accuracy(settings, genesis) + 3)


def test_restart_begins_at_the_deployed_mask_and_keeps_its_accuracy():
    settings, fleet, final = load_genesis()[0], load_fleet(), train_default_schedule()[-1]
    settings = msgspec.structs.replace(settings, round_count=10)
    state = restart_optimizer(settings, final)
    assert (state.step, state.levels) == (0, final.levels)
    accuracies = [
        measure_test_accuracy(settings, step) for step in train_until_finished(settings, state, fleet.train)
    ]
    assert min(accuracies) > measure_test_accuracy(settings, final) - 4
    assert accuracies[-1] > measure_test_accuracy(settings, final) - 1.5


@pytest.mark.parametrize("probabilities", [None, np.full(3, 0.5)])
def test_round_without_votes_changes_only_the_step(probabilities):
    settings, state = load_genesis()[0], train_default_schedule()[3]
    result = apply_posterior(settings, state, probabilities)
    assert result == msgspec.structs.replace(state, step=state.step + 1)


@pytest.mark.parametrize("round_count", [1, 2, 40, 100_000])
def test_rate_is_positive_and_decays_for_any_round_count(round_count):
    settings, state, _ = load_genesis()
    settings = msgspec.structs.replace(settings, round_count=round_count)
    first, last = (
        get_learning_rate(settings, msgspec.structs.replace(state, step=step)) for step in (0, round_count)
    )
    assert 0 < last < first <= settings.learning_rate


@pytest.mark.parametrize("stops_on_convergence", [True, False])
def test_schedule_on_a_plateau_ends_early_only_if_enabled(stops_on_convergence):
    trusted = load_fleet().trusted.select_rows(slice(10))
    settings = create_settings(
        trusted, 5, 120, learning_rate=1e-7, stops_on_convergence=stops_on_convergence, **TINY_NETWORK
    )
    state = initialize_optimizer(settings, trusted)
    while not is_schedule_finished(settings, state):
        state = apply_posterior(settings, state, np.ones(settings.vote_bit_count), trusted)
    assert state.step == (EARLIEST_CONVERGED_STEP + COOLDOWN_STEP_COUNT if stops_on_convergence else 120)


def test_slow_noisy_progress_is_not_convergence():
    steps = np.arange(1, 1000)
    assert (
        find_converged_step(10 * steps**-0.3 * np.random.default_rng(0).normal(1, 0.03, len(steps))) is None
    )


def test_low_error_left_by_pretraining_is_not_convergence():
    steps = np.arange(1, 300)
    assert find_converged_step(np.where(steps < 6, 0.1, 10 * 0.99**steps)) is None


def test_convergence_follows_the_end_of_progress():
    assert 100 < find_converged_step(np.maximum(10 * 0.98 ** np.arange(1000), 10 * 0.98**100)) <= 175
