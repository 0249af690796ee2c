"""A district's Beta pseudo-counts, as its gateway sends them in the second pass."""

from collections.abc import Callable

import msgspec
import numpy as np

from maskvote.aggregation.pseudo_counts import PseudoCounts, count_votes
from maskvote.aggregation.quantization import QuantizedVector, quantize_vector
from maskvote.aggregation.rule import DistrictVotes
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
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
    get_trust: Callable[[slice, Floats], Floats],
    late_payloads: bytes = b"",
) -> bytes:
    """Count `votes`. `get_trust` maps a slice of them and its decoded rows [k, V] to float32[k]."""
    counts = PseudoCounts(np.zeros(settings.vote_bit_count, np.float32), 0.0)
    weights = stratum_weights[votes.strata] / np.float32(FULL_TRUST)
    trust = np.empty(len(weights), np.uint8)
    for start in range(0, len(weights), CHUNK_ROW_COUNT):
        chunk = slice(start, start + CHUNK_ROW_COUNT)
        rows = decode_votes(settings, votes.round_number, votes.sensor_indexes[chunk], votes.payloads[chunk])
        trust[chunk] = np.rint(FULL_TRUST * get_trust(chunk, rows))
        counts += count_votes(rows, weights[chunk] * trust[chunk])
    tally = DistrictTally(quantize_vector(counts.compute_mean_vote()), trust.tobytes(), late_payloads)
    return msgspec.msgpack.encode(tally)
