import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import settings as hypothesis_settings
from hypothesis import strategies as st

from maskvote.model.public_random import DITHER_STREAM, PERMUTATION_STREAM, SLOT_STREAM
from maskvote.model.settings import TINY_NETWORK
from maskvote.training.vote import (
    DITHER_ROW_COUNT,
    MAX_VALUE,
    NOISE_VARIANCE,
    decode_votes,
    encode_vote,
    encode_votes,
)
from tests.aggregation.fleet_harness import load_genesis


def create_tiny_settings(group_count):
    return msgspec.structs.replace(load_genesis()[0], group_count=group_count, **TINY_NETWORK)


def generate_word(key, counter):
    word = (key + (counter + 1) * 0x9E3779B97F4A7C15) % 2**64
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    word = (word ^ word >> 27) * 0x94D049BB133111EB % 2**64
    return word ^ word >> 31


def list_reference_bits(settings, round_number, sensor_index):
    """Return (weight index, threshold) of each bit, following docs/learning.md."""
    permutation_key, dither_key, slot_key = (
        generate_word(generate_word(settings.seed, stream), round_number)
        for stream in (PERMUTATION_STREAM, DITHER_STREAM, SLOT_STREAM)
    )
    order = sorted(range(settings.weight_count), key=lambda index: generate_word(permutation_key, index))
    quotient, offset = divmod(generate_word(slot_key, sensor_index) >> 32, DITHER_ROW_COUNT)
    return [
        (weight_index, (2 * (generate_word(dither_key, offset + bit_index) >> 56) - 255) / 256)
        for bit_index, weight_index in enumerate(
            order[quotient % settings.group_count :: settings.group_count]
        )
    ]


@hypothesis_settings(derandomize=True, deadline=None, max_examples=40)
@given(st.integers(1, 5), st.integers(0, 10**6), st.integers(0, 2**31), st.integers(0, 1000))
def test_vote_matches_a_naive_reference(group_count, round_number, sensor_index, seed):
    settings = create_tiny_settings(group_count)
    expected = np.random.default_rng(seed).uniform(-1, 1, settings.weight_count)
    bits, values = np.zeros(8 * settings.vote_size_bytes, bool), np.zeros(settings.weight_count)
    for bit_index, (index, threshold) in enumerate(list_reference_bits(settings, round_number, sensor_index)):
        bits[bit_index] = expected[index] > threshold
        values[index] = (1 if bits[bit_index] else -1) + threshold
    assert encode_vote(settings, round_number, sensor_index, expected) == np.packbits(bits).tobytes()
    decoded = decode_votes(settings, round_number, [sensor_index], np.packbits(bits)[None])
    np.testing.assert_array_equal(decoded.to_dense()[0], values)


@hypothesis_settings(derandomize=True, deadline=None, max_examples=40)
@given(st.integers(1, 5), st.integers(0, 100), st.integers(0, 1000))
def test_fast_methods_match_the_dense_matrix_for_any_payload(group_count, row_count, seed):
    settings, rng = create_tiny_settings(group_count), np.random.default_rng(seed)
    payloads = rng.integers(0, 256, (row_count, settings.vote_size_bytes), np.uint8)
    votes = decode_votes(settings, 1, np.arange(row_count), payloads)
    dense, weights = votes.to_dense(), rng.random(row_count)
    coefficients, probes = rng.normal(size=(3, row_count)), rng.normal(size=(2, settings.weight_count))
    assert (np.abs(dense) < MAX_VALUE).all()
    np.testing.assert_allclose(votes.sum_rows(coefficients), coefficients @ dense, atol=1e-4)
    np.testing.assert_allclose(votes.project(probes), dense @ probes.T, atol=1e-4)
    np.testing.assert_allclose(votes.count_sent(weights), weights @ (dense != 0), atol=1e-4)
    np.testing.assert_allclose(votes.compute_row_energies(), (dense**2).sum(1), rtol=1e-5)


def test_sums_are_bit_identical_in_any_row_order():
    settings, rng = load_genesis()[0], np.random.default_rng(0)
    payloads = rng.integers(0, 256, (700, settings.vote_size_bytes), np.uint8)
    coefficients, order = rng.lognormal(0, 3, (2, 700)), rng.permutation(700)
    ordered = decode_votes(settings, 4, np.arange(700), payloads).sum_rows(coefficients)
    np.testing.assert_array_equal(
        decode_votes(settings, 4, order, payloads[order]).sum_rows(coefficients[:, order]), ordered
    )


def test_decoded_votes_are_unbiased_with_constant_variance():
    settings, indexes = create_tiny_settings(1), np.arange(20_000)
    expected = np.tile(np.linspace(-1, 1, settings.weight_count), (len(indexes), 1))
    errors = (
        decode_votes(settings, 2, indexes, encode_votes(settings, 2, indexes, expected)).to_dense() - expected
    )
    np.testing.assert_allclose(errors.mean(0), 0, atol=0.03)
    np.testing.assert_allclose(errors.var(0), NOISE_VARIANCE, atol=0.02)


def test_payload_of_the_wrong_size_is_refused():
    settings = create_tiny_settings(2)
    with pytest.raises(ValueError, match="payloads has shape"):
        decode_votes(settings, 1, [0], np.zeros((1, settings.vote_size_bytes + 1), np.uint8))
