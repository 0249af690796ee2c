import numpy as np

from maskvote.model.network import generate_weights, split_layers
from maskvote.training.preconditioning import (
    CURVATURE_DAMPING,
    damp_high_curvature,
    get_curvature_factors,
    orthogonalize_layers,
)
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def load_factors():
    settings, state, _ = load_genesis()
    return settings, get_curvature_factors(settings, state.levels, 0, load_fleet().trusted.features)


def test_damping_solves_the_damped_gauss_newton_system_of_each_layer():
    settings, factors = load_factors()
    direction = np.random.default_rng(0).standard_normal(settings.weight_count, np.float32)
    damped = damp_high_curvature(settings, factors, direction)
    for (rows, _), index in zip(factors, settings.voted_layer_indexes, strict=True):
        before, after = (split_layers(settings, values)[index] for values in (direction, damped))
        system = np.eye(before.size) + rows.T @ rows / CURVATURE_DAMPING
        np.testing.assert_allclose(system @ after.ravel(), before.ravel(), atol=1e-2)


def test_damping_shrinks_a_common_shift_of_the_scores_but_reverses_no_layer():
    settings, factors = load_factors()
    direction = np.zeros(settings.weight_count, np.float32)
    direction[settings.voted_indexes] = np.concatenate([rows.mean(axis=0) for rows, _ in factors])
    damped = damp_high_curvature(settings, factors, direction)
    assert np.linalg.norm(damped) < 0.3 * np.linalg.norm(direction)
    assert all(
        split_layers(settings, damped * direction)[index].sum() > 0 for index in settings.voted_layer_indexes
    )


def test_orthogonalization_equalizes_singular_values_at_an_rms_of_1():
    settings = load_genesis()[0]
    signs = np.sign(generate_weights(settings))
    direction = np.random.default_rng(0).standard_normal(settings.weight_count, np.float32)
    split_layers(settings, direction)[1][:, 0] *= 10
    layers = split_layers(settings, orthogonalize_layers(settings, direction * signs) * signs)
    np.testing.assert_allclose([np.mean(layer**2) for layer in layers], 1, atol=1e-4)
    assert np.linalg.cond(split_layers(settings, direction)[1]) > 10
    assert np.linalg.cond(layers[1]) < 2
