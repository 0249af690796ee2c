import numpy as np
import pytest

from maskvote.model import network
from maskvote.model.clips import LabelledClips
from maskvote.model.features import DENSITY_FLOOR, FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.network import compute_mask_gradient, compute_scores, generate_weights, split_layers
from maskvote.model.public_random import generate_words
from maskvote.model.scaling import scale_features
from maskvote.model.settings import BIAS_ROW_COUNT, TINY_NETWORK, create_settings

# Band counts that give even, odd and single positions in the convolutions.
CASES = [(128, {}), (68, {}), (44, {"channel_counts": (5, 4)}), (4, {}), (84, TINY_NETWORK)]


def create_case(band_count, overrides, clip_count):
    rng = np.random.default_rng(band_count)
    features = rng.standard_normal((clip_count, FEATURE_COUNT), np.float32)
    features[:, band_count + 1 : FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    clips = LabelledClips(features, np.arange(clip_count) % 2 == 0)
    settings = create_settings(clips, 3, **overrides)
    assert settings.scaling.band_count == band_count
    return settings, clips, rng.random(settings.weight_count, np.float32)


def compute_reference_logit(settings, mask, inputs):
    """One clip, one position at a time, in float64."""
    first, *convolutions, hidden, output = split_layers(
        settings, generate_weights(settings) * np.float64(mask)
    )

    def apply_layer(layer, values):
        return np.maximum(np.append(values, [1] * BIAS_ROW_COUNT) @ layer, 0) - network.ACTIVATION_OFFSET

    rows = [apply_layer(first, position) for position in inputs]
    rows = [
        np.maximum(rows[index], rows[index + 1]) - network.PAIR_OFFSET for index in range(0, len(rows), 2)
    ]
    for layer in convolutions:
        padded = [0 * rows[0], *rows, 0 * rows[0]]
        rows = [apply_layer(layer, padded[index : index + 3]) for index in range(0, len(rows), 2)]
    values = apply_layer(hidden, np.max(rows, axis=0) - network.POOL_OFFSET)
    return (np.append(values, [1] * BIAS_ROW_COUNT) @ output)[0]


def compute_reference_logits(settings, mask, features):
    inputs = scale_features(settings.scaling, features)
    return np.array([compute_reference_logit(settings, mask, inputs[:, row]) for row in range(len(features))])


@pytest.mark.parametrize(("band_count", "overrides"), CASES)
def test_scores_match_a_naive_reference(band_count, overrides):
    settings, clips, mask = create_case(band_count, overrides, 70)
    expected = compute_reference_logits(settings, mask, clips.features)
    np.testing.assert_allclose(compute_scores(settings, mask, clips.features), expected, atol=1e-4)


@pytest.mark.parametrize(("band_count", "overrides"), CASES)
def test_gradient_matches_central_differences_in_every_layer(band_count, overrides):
    settings, clips, mask = create_case(band_count, overrides, 6)
    rng = np.random.default_rng(1)
    clip_weights = rng.uniform(0.5, 2, len(clips)).astype(np.float32)
    gradient = compute_mask_gradient(settings, mask, clips.features, clips.labels, clip_weights)

    def compute_loss(values):
        logits = compute_reference_logits(settings, values, clips.features)
        return clip_weights @ (np.logaddexp(0, logits) - clips.labels * logits)

    for layer_index in [*range(len(settings.layer_shapes))] * 2:
        direction = np.zeros(settings.weight_count)
        layer = split_layers(settings, direction)[layer_index]
        layer[:] = rng.standard_normal(layer.shape)
        slope = (compute_loss(mask + 1e-7 * direction) - compute_loss(mask - 1e-7 * direction)) / 2e-7
        assert abs(slope) > 1e-4
        assert gradient @ direction == pytest.approx(slope, rel=1e-3, abs=1e-4)


def test_gradient_of_several_blocks_is_the_sum_over_clips():
    settings, clips, mask = create_case(68, {}, 150)
    parts = [
        clips,
        clips.select_rows(slice(50)),
        clips.select_rows(slice(50, 100)),
        clips.select_rows(slice(100, None)),
    ]
    whole, *gradients = (
        compute_mask_gradient(settings, mask, part.features, part.labels, np.ones(len(part), np.float32))
        for part in parts
    )
    np.testing.assert_allclose(whole, sum(gradients), atol=1e-3)


def test_generator_matches_the_published_splitmix64_outputs():
    expected = [6457827717110365317, 3203168211198807973, 9817491932198370423]
    assert generate_words(1234567, [0, 1, 2]).tolist() == expected


def test_frozen_weights_are_signed_constants_that_depend_on_the_seed():
    settings, clips, _ = create_case(128, {}, 8)
    weights = generate_weights(settings)
    assert all(len(np.unique(np.abs(layer))) == 1 for layer in split_layers(settings, weights))
    assert np.mean(weights == generate_weights(create_settings(clips, 4))) == pytest.approx(0.5, abs=0.05)
