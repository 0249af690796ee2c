import functools
import itertools
import re
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.protocol.mask_codec import MAX_WEIGHT_COUNT, _encode_in_mode, decode_levels, encode_levels

DOCUMENT = Path(__file__).parents[2] / "docs" / "reference" / "mask-codec.md"


def decode_like_firmware(data, base, weight_count):
    """The decoder of docs/reference/mask-codec.md; checks that every value fits 32 bits."""
    top, levels = (2 << (data[0] & 7)) - 1, list(base if data[0] & 8 else bytes(weight_count))
    stream = itertools.chain(data[1:], itertools.repeat(0))
    code, span = int.from_bytes(bytes(next(stream) for _ in range(4))), 0xFFFFFFFF

    def read_symbol(frequencies):
        nonlocal code, span
        unit, symbol = span // sum(frequencies), 0
        while code >= unit * frequencies[symbol]:
            code -= unit * frequencies[symbol]
            symbol += 1
        span = unit * frequencies[symbol]
        while span < 1 << 24:
            code, span = code << 8 | next(stream), span << 8
        assert 0 <= code < span < 1 << 32
        return symbol

    def read_plane(indexes):
        """Return those of `indexes` whose bit is 1."""
        k, selected = read_symbol([1] * 32) if indexes else None, []
        for start in range(0, len(indexes), 8):
            group = indexes[start : start + 8]
            symbol = read_symbol(list_frequencies(k, len(group)))
            selected += [index for bit, index in enumerate(group) if symbol >> bit & 1]
        return selected

    raised = read_plane([index for index, level in enumerate(levels) if level == 0])
    lowered = read_plane([index for index, level in enumerate(levels) if level == top])
    interior = read_plane([index for index, level in enumerate(levels) if 0 < level < top])
    directions = dict.fromkeys(lowered + interior, -1) | dict.fromkeys(raised + read_plane(interior), 1)
    moving = sorted(directions)
    while moving:
        for index in moving:
            levels[index] += directions[index]
        moving = read_plane([index for index in moving if 0 < levels[index] < top])
    return bytes(levels)


@functools.cache
def list_frequencies(k, width):
    one, zero, frequencies = (2 * k + 1) ** 2, (63 - 2 * k) ** 2, []
    for symbol in range(1 << width):
        frequency = 65536
        for bit in sorted(f"{symbol:0{width}b}", reverse=True):
            frequency *= one if bit == "1" else zero
            assert frequency < 1 << 32
            frequency //= one + zero
        frequencies.append(max(1, frequency))
    return frequencies


@st.composite
def draw_level_pair(draw):
    rng = np.random.default_rng(draw(st.integers(0, 2**32)))
    top, weight_count = draw(st.sampled_from([0, 1, 5, 7, 15, 255])), draw(st.integers(0, 300))
    base = rng.integers(0, top + 1, weight_count)
    levels = np.clip(
        np.rint(base + rng.normal(0, draw(st.sampled_from([0, 0.3, 1, 50])), weight_count)), 0, top
    )
    return levels.astype(np.uint8).tobytes(), base.astype(np.uint8).tobytes()


@settings(derandomize=True, deadline=None, max_examples=150)
@given(draw_level_pair())
def test_round_trip_and_no_delta_is_longer_than_the_snapshot(pair):
    levels, base = pair
    snapshot, delta = encode_levels(levels, None), encode_levels(levels, base)
    assert len(delta) <= len(snapshot)
    assert decode_levels(snapshot, None, len(levels)) == levels
    for data in (snapshot, delta):
        assert decode_levels(data, base, len(levels)) == levels
        assert decode_like_firmware(data, base, len(levels)) == levels


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.sampled_from([0x20, 0x22, 0x2A, 0x2B]) | st.integers(0, 255),
    st.binary(max_size=12),
    st.binary(max_size=20),
)
def test_arbitrary_bytes_decode_or_raise_value_error(header, code, base):
    base = bytes(level & 7 for level in base)
    try:
        levels = decode_levels(bytes([header]) + code, base, len(base))
    except ValueError:
        return
    assert levels == decode_like_firmware(bytes([header]) + code, base, len(base))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(draw_level_pair(), st.integers(0, 10**6), st.integers(1, 255))
def test_each_mode_has_one_encoding(pair, position, flipped_bits):
    levels, base = pair
    for mode_base in (None, base):
        encoded = _encode_in_mode(levels, mode_base)
        damaged = bytearray(encoded)
        damaged[position % len(damaged)] ^= flipped_bits
        for data in (bytes(damaged), encoded + bytes([flipped_bits]), encoded[:-1]):
            try:
                decoded = decode_levels(data, base, len(base))
            except ValueError:
                continue
            assert _encode_in_mode(decoded, base if data[0] & 8 else None) == data


def test_delta_is_within_two_percent_of_the_conditional_entropy():
    rng = np.random.default_rng(0)
    base = rng.integers(0, 8, 3600)
    levels = np.clip(np.rint(base + rng.normal(0, 0.6, len(base))), 0, 7).astype(int)
    joint = np.bincount(8 * base + levels)
    entropy_bytes = np.log2(np.bincount(base)[base] / joint[8 * base + levels]).sum() / 8
    assert len(encode_levels(bytes(levels.tolist()), bytes(base.tolist()))) < 1.02 * entropy_bytes


def test_malformed_input_is_refused():
    base = bytes(range(8)) * 20
    delta = encode_levels(b"\1" + base[1:], base)
    for data, other_base in (
        (b"", base),
        (b"\x12", base),
        (delta, None),
        (delta, base[1:]),
        (delta + b"\0", base),
        (b"\x22\xff\xff\xff\xff", None),
    ):
        with pytest.raises(ValueError, match=r"encoded levels|needs a base"):
            decode_levels(data, other_base, len(base))
    with pytest.raises(ValueError, match="weight_count"):
        decode_levels(b"\x22", None, MAX_WEIGHT_COUNT + 1)


def test_vectors_in_the_document():
    rows = re.findall(
        r"^\| (`[0-7]+`|none) \| `([0-7]+)` \| `([0-9a-f]+)` \|$", DOCUMENT.read_text(), re.MULTILINE
    )
    assert len(rows) >= 4
    for base, levels, encoded in rows:
        base_levels = None if base == "none" else bytes(map(int, base.strip("`")))
        assert encode_levels(bytes(map(int, levels)), base_levels).hex() == encoded
