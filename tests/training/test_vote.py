import numpy as np
import pytest
from hypothesis import given
from hypothesis import settings as hypothesis_settings
from hypothesis import strategies as st

from maskvote.model.public_random import DITHER_STREAM, SLOT_STREAM
from maskvote.model.settings import TINY_NETWORK, create_settings
from maskvote.training.vote import (
    DITHER_ROW_COUNT,
    MAX_VALUE,
    NOISE_VARIANCE,
    decode_votes,
    encode_vote,
    encode_votes,
)
from tests.aggregation.fleet_harness import load_fleet


def create_tiny_settings(voted_layers=()):
    return create_settings(load_fleet().trusted, 5, **TINY_NETWORK | {"voted_layers": voted_layers})


def generate_word(key, counter):
    word = (key + (counter + 1) * 0x9E3779B97F4A7C15) % 2**64
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    word = (word ^ word >> 27) * 0x94D049BB133111EB % 2**64
    return word ^ word >> 31


def list_reference_thresholds(settings, round_number, sensor_index):
    """Return the threshold of each bit, following docs/reference/learning.md."""
    dither_key, slot_key = (
        generate_word(generate_word(settings.seed, stream), round_number)
        for stream in (DITHER_STREAM, SLOT_STREAM)
    )
    offset = (generate_word(slot_key, sensor_index) >> 32) % DITHER_ROW_COUNT
    return [
        (2 * (generate_word(dither_key, offset + bit_index) >> 56) - 255) / 256
        for bit_index in range(settings.vote_bit_count)
    ]


@hypothesis_settings(derandomize=True, deadline=None, max_examples=40)
@given(
    st.sampled_from([(), (0,), (1, 2)]), st.integers(0, 10**6), st.integers(0, 2**31), st.integers(0, 1000)
)
def test_vote_matches_a_naive_reference(voted_layers, round_number, sensor_index, seed):
    settings = create_tiny_settings(voted_layers)
    expected = np.random.default_rng(seed).uniform(-1, 1, settings.vote_bit_count)
    thresholds = np.array(list_reference_thresholds(settings, round_number, sensor_index))
    payload = np.packbits(expected > thresholds)
    assert encode_vote(settings, round_number, sensor_index, expected) == payload.tobytes()
    decoded = decode_votes(settings, round_number, [sensor_index], payload[None])
    np.testing.assert_array_equal(decoded[0], np.sign(expected - thresholds) + thresholds)


@pytest.mark.parametrize("row_count", [0, 1, 100])
def test_every_payload_decodes_to_bounded_values(row_count):
    settings = create_tiny_settings()
    payloads = np.random.default_rng(0).integers(0, 256, (row_count, settings.vote_size_bytes), np.uint8)
    votes = decode_votes(settings, 1, np.arange(row_count), payloads)
    assert (votes.shape, votes.dtype) == ((row_count, settings.vote_bit_count), np.float32)
    assert (np.abs(votes) < MAX_VALUE).all()


def test_decoded_votes_are_unbiased_with_constant_variance():
    settings, indexes = create_tiny_settings(), np.arange(20_000)
    expected = np.tile(np.linspace(-1, 1, settings.weight_count), (len(indexes), 1))
    errors = decode_votes(settings, 2, indexes, encode_votes(settings, 2, indexes, expected)) - expected
    np.testing.assert_allclose(errors.mean(0), 0, atol=0.03)
    np.testing.assert_allclose(errors.var(0), NOISE_VARIANCE, atol=0.02)


def test_payload_of_the_wrong_size_is_refused():
    settings = create_tiny_settings()
    with pytest.raises(ValueError, match="payloads has shape"):
        decode_votes(settings, 1, [0], np.zeros((1, settings.vote_size_bytes + 1), np.uint8))
