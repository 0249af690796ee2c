import random

import numpy as np
import pytest

from maskvote.protocol import review_messages as messages
from maskvote.protocol.votes import append_statistic, decode_statistics, split_payloads


@pytest.mark.parametrize("seed", range(20))
def test_sections_round_trip(seed):
    rng = random.Random(seed)
    first, second = (rng.choice([0, 1, 64, 128, 2**14, 2**32 - 1]) for _ in range(2))
    held = messages.HeldInputs(first, second, rng.random() < 0.5)
    kind = messages.RoundKind(rng.choice([None, first]), rng.random() < 0.5)
    shared = messages.SharedClips(second, rng.randbytes(seed * 50), seed % 3, rng.randbytes(64))
    assert messages.decode_held_inputs(messages.encode_held_inputs(held)) == held
    assert messages.decode_round_kind(messages.encode_round_kind(kind)) == kind
    assert messages.decode_shared_clips(messages.encode_shared_clips(shared)) == shared


def test_defaults_need_no_section():
    assert messages.encode_held_inputs(messages.HeldInputs()) == b""
    assert messages.encode_round_kind(messages.RoundKind()) == b""


def test_a_vote_without_a_statistic_has_nan():
    bits, statistics = split_payloads([append_statistic(b"ab", -1.5), append_statistic(b"cd", None)], 2)
    assert bits.tobytes() == b"abcd" and statistics[:2] == b"\xbe\x00"
    np.testing.assert_array_equal(decode_statistics(statistics), [-1.5, np.nan])
