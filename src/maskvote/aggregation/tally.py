"""A district's Beta pseudo-counts, as its gateway sends them in the second pass."""

from collections.abc import Callable
from dataclasses import replace

import msgspec
import numpy as np

from maskvote.aggregation.pseudo_counts import PseudoCounts
from maskvote.aggregation.quantization import QuantizedVector, quantize_vector
from maskvote.aggregation.rule import DistrictVotes, PartialTally
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.training.cohort import STRATUM_COUNT, Indexes
from maskvote.training.vote import MAX_VALUE, decode_votes

FULL_TRUST = 255
CHUNK_ROW_COUNT = 32  # keeps the decoded votes in the L2 cache


class DistrictTally(msgspec.Struct, frozen=True, array_like=True):
    """`mean_vote` is (alpha - beta) / (alpha + beta), so a weight's vote probability is (1 + mean_vote) / 2.

    The cloud derives alpha + beta from the voters' `trust` uint8[n], in units of 1 / FULL_TRUST.
    `late_payloads` are the votes to reveal that the first pass did not have.
    """

    mean_vote: QuantizedVector
    trust: bytes
    late_payloads: bytes = b""


_DECODER = msgspec.msgpack.Decoder(DistrictTally)


def decode_tally(data: bytes) -> DistrictTally:
    try:
        return _DECODER.decode(data)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ValueError(f"the tally is malformed: {error}") from error


def validate_tally(settings: TrainingSettings, data: bytes, voter_count: int, late_count: int) -> None:
    """Raise ValueError unless `data` has the sizes for these counts, and a mean in the range of a vote."""
    tally = decode_tally(data)
    for name, field, expected_size in (
        ("mean_vote", tally.mean_vote.values, settings.vote_bit_count),
        ("trust", tally.trust, voter_count),
        ("late_payloads", tally.late_payloads, late_count * settings.vote_size_bytes),
    ):
        if len(field) != expected_size:
            raise ValueError(f"tally {name} has {len(field)} bytes, expected {expected_size}")
    if not 0 <= tally.mean_vote.step <= MAX_VALUE / 127:
        raise ValueError(f"tally mean_vote step {tally.mean_vote.step} is outside [0, {MAX_VALUE / 127}]")


def build_tally(
    settings: TrainingSettings,
    votes: DistrictVotes,
    stratum_weights: Floats,
    get_trust: Callable[[Indexes, Floats], Floats],
    late_payloads: bytes = b"",
) -> bytes:
    """Count `votes`. `get_trust` maps k of their positions, and those decoded rows [k, V], to float32[k].

    A chunk's sum of integer trust times a vote is exact in float32, so the order of counting has no effect.
    """
    trust, is_new = np.zeros(len(votes.strata), np.uint8), np.ones(len(votes.strata), np.bool_)
    sums, partial = np.zeros((STRATUM_COUNT, settings.vote_bit_count)), votes.partial_tally or PartialTally()
    if partial.votes is not None:
        is_counted = np.isin(votes.sensor_indexes, partial.votes.sensor_indexes, assume_unique=True)
        if np.array_equal(votes.payloads[is_counted], partial.votes.payloads):
            trust[is_counted], is_new, sums = partial.trust, ~is_counted, partial.sums
    positions, strata = np.flatnonzero(is_new), np.arange(STRATUM_COUNT)[:, None]
    for start in range(0, len(positions), CHUNK_ROW_COUNT):
        chunk = positions[start : start + CHUNK_ROW_COUNT]
        rows = decode_votes(settings, votes.round_number, votes.sensor_indexes[chunk], votes.payloads[chunk])
        trust[chunk] = np.rint(FULL_TRUST * get_trust(chunk, rows))
        sums += np.multiply(votes.strata[chunk] == strata, trust[chunk], dtype=np.float32) @ rows
    partial.votes, partial.trust, partial.sums = replace(votes, partial_tally=None), trust, sums
    weights = stratum_weights.astype(np.float64) / FULL_TRUST
    counts = PseudoCounts((weights @ sums).astype(np.float32), float(weights[votes.strata] @ trust))
    tally = DistrictTally(quantize_vector(counts.compute_mean_vote()), trust.tobytes(), late_payloads)
    return msgspec.msgpack.encode(tally)
