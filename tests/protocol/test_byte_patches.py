"""A patch reproduces its target, and its size follows the change."""

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.protocol import byte_patches
from maskvote.protocol.byte_patches import Patch, apply_patch, compose_patches, create_patch

encode = msgspec.msgpack.encode
RANDOM = np.random.default_rng(0).bytes(2**20)

# Hypothesis draws short strings, and each branch of the comparison needs long ones.
BLOCKS = st.one_of(
    st.binary(max_size=8),
    st.integers(0, 700).map(bytes),
    st.builds(lambda start, size: RANDOM[start : start + size], st.integers(0, 999), st.integers(0, 700)),
)
STRINGS = st.lists(BLOCKS, max_size=4).map(b"".join)
VALUES = st.recursive(
    STRINGS | st.integers(0, 2**40),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.sampled_from([0, 300, "a", "b"]), inner),
    max_leaves=6,
)
EDITS = st.lists(st.tuples(st.floats(0, 1), st.integers(0, 40), BLOCKS), max_size=5)


def apply_edits(data, edits):
    for position, deleted_count, inserted in edits:
        offset = int(position * len(data))
        data = data[:offset] + inserted + data[offset + deleted_count :]
    return data


@settings(max_examples=300, deadline=None)
@given(STRINGS | VALUES.map(encode), st.lists(EDITS | VALUES.map(encode), min_size=1, max_size=4))
def test_patches_and_their_composition_reproduce_each_target(base, steps):
    current, total = base, [(0, len(base))]
    for step in steps:
        target = step if isinstance(step, bytes) else apply_edits(current, step)
        patch = msgspec.msgpack.decode(encode(create_patch(current, target)), type=Patch)
        total = compose_patches(total, patch)
        assert apply_patch(current, patch) == apply_patch(base, total) == target
        assert sum(len(piece) for piece in total if isinstance(piece, bytes)) <= len(target)
        current = target


@given(st.lists(st.tuples(st.floats(0, 1), st.integers(0, 3000), st.binary(max_size=40)), max_size=20))
@settings(max_examples=30, deadline=None)
def test_edits_of_random_bytes_cost_their_size(edits):
    patch = create_patch(RANDOM, apply_edits(RANDOM, edits))
    assert len(encode(patch)) <= byte_patches.SUFFICIENT_SIZE_BYTES + 80 * len(edits)


@pytest.mark.parametrize("added_count", [0, 1, 100])
def test_columns_of_mostly_zeros_stay_aligned_when_rows_are_appended(added_count):
    flags = np.random.default_rng(1).random(500_000) < 0.01
    columns = {"epoch": 127, "districts": RANDOM, "revoked": flags.tobytes(), "generations": bytes(10**6)}
    flags[[7, 250_000]] ^= True
    added = bytes(added_count)
    changed = {"epoch": 128, "districts": RANDOM + added, "revoked": flags.tobytes() + added}
    base, target = encode(columns), encode(changed | {"generations": bytes(10**6) + added})
    patch = create_patch(base, target)
    assert apply_patch(base, patch) == target and len(encode(patch)) < 150 + 3 * added_count


def test_differences_beyond_the_search_limit_become_literals(monkeypatch):
    monkeypatch.setattr(byte_patches, "MAX_SEARCH_COUNT", 3)
    target = b"+".join(RANDOM[start : start + 1024] for start in range(0, len(RANDOM), 1024))
    patch = create_patch(RANDOM, target)
    assert apply_patch(RANDOM, patch) == target and len(patch) < 12


def test_column_that_grows_by_zeros_costs_only_its_other_bytes():
    base, target = (encode([RANDOM, column]) for column in (b"", (bytes(10**5) + b"\2") * 10))
    patch = create_patch(base, target)
    assert apply_patch(base, patch) == target and len(encode(patch)) < 150


@pytest.mark.parametrize("patch", [[-1], [2**40], [(5, 1)], [(0, 2**62)]])
def test_patch_with_an_invalid_length_is_refused(patch):
    with pytest.raises(ValueError, match="negative length"):
        apply_patch(b"base", msgspec.msgpack.decode(encode(patch), type=Patch))
