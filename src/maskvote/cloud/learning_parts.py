"""The learning state as three parts of the log, so that a round's entry need not carry the sensor history.

`learning` is the state without that history. `sensor_table` has the per-sensor rows as they were before the
last round, and `voter_scores` what that round adds to them. The leader merges the two after it has published
the version, and replicates the result ahead of the next deadline (journal/state-as-parts.md).
"""

from collections.abc import Callable

import msgspec

from maskvote.aggregation.rounds import LearningState, VoterScores, record_voters

LEARNING_PARTS = ("learning", "sensor_table", "voter_scores")

PartReader = Callable[[str], bytes]


class SensorTable(msgspec.Struct, frozen=True):
    """`history` is LearningState.sensor_history."""

    history: bytes


def build_learning_parts(
    learning: LearningState, encoded_table: bytes, voter_scores: VoterScores
) -> dict[str, object]:
    return {
        "learning": msgspec.structs.replace(learning, sensor_history=b""),
        "sensor_table": encoded_table,
        "voter_scores": voter_scores,
    }


def encode_sensor_table(learning: LearningState) -> bytes:
    return msgspec.msgpack.encode(SensorTable(learning.sensor_history))


def decode_learning(get_part: PartReader) -> LearningState:
    learning = msgspec.msgpack.decode(get_part("learning"), type=LearningState)
    history = msgspec.msgpack.decode(get_part("sensor_table"), type=SensorTable).history
    learning = msgspec.structs.replace(learning, sensor_history=history)
    voter_scores = msgspec.msgpack.decode(get_part("voter_scores"), type=VoterScores)
    return record_voters(learning, voter_scores) if voter_scores.voters else learning
