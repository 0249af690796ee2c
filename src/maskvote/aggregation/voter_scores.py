"""What one round adds to the sensor history, in the compact form that its log entry carries."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.history import PROBE_COUNT

TRUST_LEVEL_COUNT = 255


class VoterScores(msgspec.Struct, frozen=True):
    """`voters` is a bitmap by sensor index, least significant bit first. `scores` int8[n, PROBE_COUNT] and
    `trust` uint8[n], in units of 1 / TRUST_LEVEL_COUNT, are in ascending order of sensor index."""

    voters: bytes = b""
    scores: bytes = b""
    trust: bytes = b""

    def list_voters(self) -> NDArray[np.int64]:
        bits = np.unpackbits(np.frombuffer(self.voters, np.uint8), bitorder="little")
        return np.flatnonzero(bits.view(np.bool_))


def encode_voter_scores(
    sensor_indexes: NDArray[np.int64], scores: NDArray[np.int8], trust: NDArray[np.float32]
) -> VoterScores:
    """`sensor_indexes` [n] are distinct, in any order."""
    is_voter = np.zeros(sensor_indexes.max(initial=-1) + 1, np.bool_)
    is_voter[sensor_indexes] = True
    rows = np.empty(len(is_voter), np.int32)
    rows[sensor_indexes] = np.arange(len(sensor_indexes), dtype=np.int32)
    order = rows.take(np.flatnonzero(is_voter))  # A counting sort.
    return VoterScores(
        np.packbits(is_voter, bitorder="little").tobytes(),
        scores.take(order, axis=0).tobytes(),
        np.rint(TRUST_LEVEL_COUNT * trust).astype(np.uint8).take(order).tobytes(),
    )


def decode_voter_scores(
    encoded: VoterScores,
) -> tuple[NDArray[np.int64], NDArray[np.int8], NDArray[np.float32]]:
    """Return (sensor indexes [n], scores [n, PROBE_COUNT], trust [n])."""
    scores = np.frombuffer(encoded.scores, np.int8).reshape(-1, PROBE_COUNT)
    trust = np.divide(np.frombuffer(encoded.trust, np.uint8), TRUST_LEVEL_COUNT, dtype=np.float32)
    return encoded.list_voters(), scores, trust
