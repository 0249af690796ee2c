import contextlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.model.mask import Publication
from maskvote.protocol import model_codec, updates
from maskvote.protocol.releases import Release, is_release_certificate_valid
from maskvote.protocol.versions import Version, is_certificate_valid
from tests.sensor import radio_harness
from tests.sensor.radio_harness import ANCHOR, certify_release, certify_version, create_key_set

SEEDED = settings(derandomize=True, deadline=None, max_examples=100)
UINT32 = st.integers(0, 2**32 - 1) | st.sampled_from([0, 127, 128])
SETTINGS = replace(radio_harness.SETTINGS, channel_counts=(2,), hidden_count=2, voted_layers=(0, 2))
KEY_SET = create_key_set(1)


def draw_levels(seed, network=SETTINGS):
    """Return the levels of version 0 and of two later versions."""
    rng = np.random.default_rng(seed)
    levels = np.tile(rng.integers(8, size=network.weight_count, dtype=np.uint8), (3, 1))
    levels[1:, network.voted_indexes] = rng.integers(8, size=(2, network.vote_bit_count))
    return [row.tobytes() for row in levels]


def draw_mask(levels):
    """Keep each weight with its level's probability."""
    is_kept = 7 * np.random.default_rng(0).random(len(levels)) < np.frombuffer(levels, np.uint8)
    return (7 * is_kept).astype(np.uint8).tobytes()


@SEEDED
@given(
    UINT32,
    UINT32,
    st.integers(0, 2**63 - 1),
    st.floats(width=16, allow_nan=False),
    st.booleans(),
    st.integers(0, 3),
)
def test_versions_and_releases_round_trip_whichever_bases_the_gateway_has(
    number, epoch, deadline_s, threshold, flag, known_bases
):
    genesis, held, levels = draw_levels(number)
    gateway_bases = genesis if known_bases & 1 else None, held if known_bases & 2 else None
    version = certify_version(
        Version(number, epoch, deadline_s, Publication(levels, epoch, threshold), flag), KEY_SET
    )
    data = updates.encode_version(version, SETTINGS, gateway_bases)
    assert updates.decode_version(data, SETTINGS, (genesis, held), KEY_SET) == version
    publication = Publication(draw_mask(levels) if flag else levels, epoch, threshold)
    release = certify_release(Release(number, publication, levels[: number % 5]), KEY_SET)
    data = updates.encode_release(release, SETTINGS, gateway_bases)
    assert updates.decode_release(data, SETTINGS, (genesis, held), KEY_SET) == release


@SEEDED
@given(UINT32, st.booleans(), st.integers(0, 7), st.integers(0, 8))
def test_the_shortest_coding_of_a_release_round_trips(seed, is_binary, known_bases, changed_count):
    genesis, held, levels = draw_levels(seed)
    levels = draw_mask(levels) if is_binary else levels
    held_release = draw_mask(held)[:changed_count] + levels[changed_count:]
    known = [base if known_bases >> i & 1 else None for i, base in enumerate((genesis, held, held_release))]
    release = certify_release(Release(1, Publication(levels, 1, 0.5)), KEY_SET)
    data = updates.encode_shortest_release(release, SETTINGS, tuple(known[:2]), known[2])
    assert updates.decode_release(data, SETTINGS, (genesis, held), KEY_SET, held_release) == release
    assert len(data) <= len(updates.encode_release(release, SETTINGS, (known[0], None)))
    assert known[2] or not updates.is_release_delta(data)


@pytest.mark.parametrize("kind", ["version", "release"])
def test_no_altered_or_truncated_update_verifies_with_other_content(kind):
    *bases, levels = draw_levels(1)
    if kind == "version":
        certified = certify_version(Version(3, 1, 1800, Publication(levels, 3, 0.5), True), KEY_SET)
        encode, decode, is_valid = updates.encode_version, updates.decode_version, is_certificate_valid
    else:
        certified = certify_release(Release(3, Publication(draw_mask(levels), 3, 0.5), b"novelty"), KEY_SET)
        encode, decode, is_valid = (
            updates.encode_release,
            updates.decode_release,
            is_release_certificate_valid,
        )
    data = encode(certified, SETTINGS, tuple(bases))
    assert is_valid(ANCHOR, decode(data, SETTINGS, tuple(bases), KEY_SET))
    for index in range(len(data)):
        changes = [data[:index] + bytes([data[index] ^ mask]) + data[index + 1 :] for mask in (1, 4, 0x80)]
        for altered in (data[:index], *changes):
            with contextlib.suppress(ValueError):
                decoded = decode(altered, SETTINGS, tuple(bases), KEY_SET)
                assert decoded == certified or not is_valid(ANCHOR, decoded)


def test_key_sets_round_trip():
    assert updates.decode_key_set(updates.encode_key_set(KEY_SET)) == KEY_SET


def test_codes_are_near_the_entropy_of_the_voted_weights_and_of_the_mask():
    network = replace(SETTINGS, channel_counts=(64, 32, 32, 32), hidden_count=32, voted_layers=(0, 2, 5))
    genesis, _, levels = draw_levels(2, network)
    assert (
        len(model_codec.encode_version_levels(network, levels, genesis))
        < 1.02 * 3 * network.vote_bit_count / 8
    )
    mask, probabilities = draw_mask(genesis), np.frombuffer(genesis, np.uint8) / 7
    entropy_bytes = (
        -np.log2(np.where(np.frombuffer(mask, np.uint8), probabilities, 1 - probabilities)).sum() / 8
    )
    assert len(model_codec.encode_release_levels(network, mask, genesis)) < 1.03 * entropy_bytes
